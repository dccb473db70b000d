package io.crossvenue.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records that are wrong in one way each, against a fixed export. {@link DeskCommandsTest} uses a real one. */
class ReconcileTest {
    /** The desk bought YES where alder lists NO, and heard of it 13 s late. Two fills were corrected since. */
    private static final String EXPORT = """
            time,venueAt,kind,execId,price,size,fee,childId,venue,symbol,outcome,side,venueOutcome
            2030-01-31T00:00:12Z,2030-01-30T23:59:59Z,fill,e1,0.70,5,0.10,K-1,alder,'-DRY,yes,buy,no
            2030-01-31T00:00:12Z,2030-01-31T00:00:01Z,late-fill,e2,0.70,8,0.20,K-1,alder,'-DRY,yes,buy,no
            2030-01-31T00:00:12Z,2030-01-31T00:00:02Z,bust,e1,0.70,-5,-0.10,K-1,alder,'-DRY,yes,buy,no
            2030-01-31T00:00:12Z,2030-01-31T00:00:03Z,price,e2,0.70,-8,-0.20,K-1,alder,'-DRY,yes,buy,no
            2030-01-31T00:00:12Z,2030-01-31T00:00:03Z,price,e2,0.69,8,0.21,K-1,alder,'-DRY,yes,buy,no
            2030-02-01T00:00:00Z,,fill,b1,0.50,1,0.00,L-1,birch,WET,yes,buy,yes
            """;

    private static final String RECORD = """
            {"t":1896047998000000,"event":"order","id":"K-1","contract":"-DRY","side":"sell"}
            {"t":1896047999000000,"event":"fill","id":"K-1","execId":"e1","price":"0.30","size":5,"fee":"0.10"}
            {"t":1896048001000000,"event":"fill","id":"K-1","execId":"e2","price":"0.30","size":8,"fee":"0.20"}
            {"t":1896048002000000,"event":"bust","id":"K-1","execId":"e1"}
            {"t":1896048003000000,"event":"correct","id":"K-1","execId":"e2","price":"0.31","size":8,"fee":"0.21"}
            """;

    @TempDir
    Path folder;

    private HttpServer router;

    @BeforeEach
    void startRouter() throws IOException {
        router = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        serve("/v1/venues", "{\"venues\":[{\"name\":\"alder\"},{\"name\":\"birch\"}]}");
        serve("/v1/admin/fills", EXPORT);
        router.start();
    }

    @AfterEach
    void stopRouter() {
        router.stop(0);
    }

    @Test
    void eachFillAndCorrectionCountsOnceOnTheVenuesDay() throws IOException {
        assertThat(reconcile(RECORD, "--to 2030-01-31").out()).contains("1 agree, 0 differ");
        CommandRun next = reconcile(RECORD, "--from 2030-01-31 --to 2030-02-01");
        assertThat(next.out()).contains("3 agree, 0 differ").doesNotContain("not checked");
        assertThat(next.exit()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "sell"           | "buy"               | 1 | buy -DRY 5 at 0.30
            -DRY             | WET                 | 1 | sell WET 5 at 0.30
            "bust","id":"K-1","execId":"e1" | "note" | 1 | bust: sell -DRY 5 at 0.30
            "bust"           | "busted"            | 2 | line 4: an event with an execId must be
            "0.21"}          | "0.21"              | 2 | line 5 is not one JSON object
            "0.21"}          | "0.21"},            | 2 | line 5 is not one JSON object
            "0.31"           | "0.32"              | 1 | price: sell -DRY 8 at 0.32
            1896047999000000 | 1896044399000000    | 1 | on 2030-01-30T22:59:59
            1896047999000000 | 1896047999000       | 2 | line 2: t must be microseconds
            1896047999000000 | 1896047999000000000 | 2 | line 2: t must be microseconds
            "event":"bust"   | "type":"bust"       | 2 | line 4: event is missing
            "0.21"}          | "0.21"}{}           | 2 | line 5 is not one JSON object
            """)
    void aRecordThatIsWrongNeverPasses(String right, String wrong, int exit, String complaint) throws IOException {
        CommandRun run = reconcile(RECORD.replace(right, wrong), "--to 2030-02-01");

        assertThat(run.out() + run.err()).contains(complaint);
        assertThat(run.exit()).isEqualTo(exit);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "size":8         | "size":0.8e1
            "size":8         | "size":"8.00"
            1896047999000000 | 1896047999000000.0
            1896048001000000 | 1.896048001e+15
            """)
    void aNumberIsReadByItsValue(String plain, String spelt) throws IOException {
        assertThat(reconcile(RECORD.replace(plain, spelt), "--to 2030-02-01").out())
                .contains("4 agree, 0 differ");
    }

    @Test
    void anEventIsReadWithoutItsSpaces() throws IOException {
        assertThat(reconcile(RECORD.replace("\"fill\"", "\"fill \""), "--to 2030-02-01")
                        .exit())
                .isZero();
    }

    @Test
    void anEmptyRecordProvesNothing() throws IOException {
        CommandRun run = reconcile("\n", "--to 2030-01-01");

        assertThat(run.err()).contains("is empty");
        assertThat(run.exit()).isEqualTo(2);
    }

    @Test
    void aVenueWithFillsNeedsARecordUnlessTheCheckIsPartial() throws IOException {
        CommandRun run = reconcile(RECORD, "--to 2030-02-02");

        assertThat(run.out()).contains("4 agree, 0 differ", "for want of a record: birch");
        assertThat(run.exit()).isEqualTo(1);
        assertThat(reconcile(RECORD, "--to 2030-02-02 --partial").exit()).isZero();
    }

    @Test
    void aRecordOfFillsAloneSaysWhatItCouldNotCheck() throws IOException {
        assertThat(reconcile(RECORD.substring(RECORD.indexOf('\n')), "--to 2030-02-01")
                        .out())
                .contains("4 agree", "Side and symbol were not checked for 4");
    }

    @Test
    void aChildThatWasSettledByHandIsComparedByItsTotals() throws IOException {
        router.removeContext("/v1/admin/fills");
        serve("/v1/admin/fills", """
                time,venueAt,kind,execId,price,size,fee,childId,venue,symbol,outcome,side,venueOutcome,byHand
                2030-01-31T00:20:00Z,,fill,mine,0.70,9,0.20,K-1,alder,'-DRY,yes,buy,no,true
                2030-01-31T00:30:00Z,2030-01-31T00:00:01Z,late-fill,e2,0.70,4,0.10,K-1,alder,'-DRY,yes,buy,no,true
                2030-01-31T00:30:00Z,2030-01-31T00:00:02Z,bust,mine,0.70,-5,-0.10,K-1,alder,'-DRY,yes,buy,no,true
                """);
        String record = RECORD.replaceAll(".*correct.*\n", "");

        CommandRun right = reconcile(record, "--to 2030-02-01");
        CommandRun wrong = reconcile(record.replace("\"size\":8", "\"size\":7"), "--to 2030-02-01");

        assertThat(right.out()).contains("1 agree, 0 differ");
        assertThat(right.exit()).isZero();
        assertThat(wrong.out()).contains("(total)", "8 at 0.30, fee 0.20", "7 at 0.30, fee 0.20");
        assertThat(wrong.exit()).isEqualTo(1);
    }

    private CommandRun reconcile(String record, String options) throws IOException {
        return CommandRun.of(
                "admin reconcile --key k --url http://localhost:"
                        + router.getAddress().getPort() + " " + options,
                "alder=" + Files.writeString(folder.resolve("alder.jsonl"), record));
    }

    private void serve(String path, String body) {
        router.createContext(path, exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        });
    }
}
