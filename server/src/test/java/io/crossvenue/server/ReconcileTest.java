package io.crossvenue.server;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Records that are wrong in one way each, against a fixed export. {@link DeskCommandsTest} uses a real one. */
@Tag("slow")
class ReconcileTest {
    /** The desk bought YES where alder lists NO, and heard of it 13 s late. Two fills were corrected since. */
    private static final String EXPORT = """
            time,venueAt,kind,execId,price,size,fee,childId,venue,symbol,outcome,side,venueOutcome,contract
            2030-01-31T00:00:12Z,2030-01-30T23:59:59Z,fill,e1,0.70,5,0.10,K-1,alder,'-DRY,yes,buy,no,RAIN
            2030-01-31T00:00:12Z,2030-01-31T00:00:01Z,late-fill,e2,0.70,8,0.20,K-1,alder,'-DRY,yes,buy,no,RAIN
            2030-01-31T00:00:12Z,2030-01-31T00:00:02Z,bust,e1,0.70,-5,-0.10,K-1,alder,'-DRY,yes,buy,no,RAIN
            2030-01-31T00:00:12Z,2030-01-31T00:00:03Z,price,e2,0.70,-8,-0.20,K-1,alder,'-DRY,yes,buy,no,RAIN
            2030-01-31T00:00:12Z,2030-01-31T00:00:03Z,price,e2,0.69,8,0.21,K-1,alder,'-DRY,yes,buy,no,RAIN
            2030-02-01T00:00:00Z,,fill,b1,0.50,1,0.00,L-1,birch,WET,yes,buy,yes,RAIN
            """;

    private static final String RECORD = """
            {"t":1896047998000000,"event":"order","id":"K-1","contract":"-DRY","side":"sell"}
            {"t":1896047999000000,"event":"fill","id":"K-1","execId":"e1","price":"0.30","size":5,"fee":"0.10"}
            {"t":1896048001000000,"event":"fill","id":"K-1","execId":"e2","price":"0.30","size":8,"fee":"0.20"}
            {"t":1896048002000000,"event":"bust","id":"K-1","execId":"e1"}
            {"t":1896048003000000,"event":"correct","id":"K-1","execId":"e2","price":"0.31","size":8,"fee":"0.21"}
            """;

    private static final String SHEET = """
            t,event,id,execId,contract,side,price,size,fee
            1896047999000000,,K-1,e1,-DRY,sell,0.30,5,0.10
            1896048001000000,,K-1,e2,-DRY,sell,0.30,8,0.20
            1896048002000000,bust,K-1,e1,-DRY,sell,,,
            1896048003000000,correct,K-1,e2,-DRY,sell,0.31,8,0.21
            """;

    @TempDir
    Path folder;

    @AutoClose
    private final StubRouter router = new StubRouter(EXPORT);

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
        router.export = """
                time,venueAt,kind,execId,price,size,fee,childId,venue,symbol,outcome,side,venueOutcome,byHand
                2030-01-31T00:20:00Z,,fill,mine,0.70,9,0.20,K-1,alder,'-DRY,yes,buy,no,true
                2030-01-31T00:30:00Z,2030-01-31T00:00:01Z,late-fill,e2,0.70,4,0.10,K-1,alder,'-DRY,yes,buy,no,true
                2030-01-31T00:30:00Z,2030-01-31T00:00:02Z,bust,mine,0.70,-5,-0.10,K-1,alder,'-DRY,yes,buy,no,true
                """;
        String record = RECORD.replaceAll(".*correct.*\n", "");

        CommandRun right = reconcile(record, "--to 2030-02-01");
        CommandRun wrong = reconcile(record.replace("\"size\":8", "\"size\":7"), "--to 2030-02-01");

        assertThat(right.out()).contains("1 agree, 0 differ");
        assertThat(right.exit()).isZero();
        assertThat(wrong.out()).contains("(total)", "8 at 0.30, fee 0.20", "7 at 0.30, fee 0.20");
        assertThat(wrong.exit()).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("savedDifferently")
    void aSheetThatIsOnlySavedDifferentlyReadsLikeACleanOne(byte[] sheet) throws IOException {
        CommandRun run = router.reconcile("--to 2030-02-01", Files.write(folder.resolve("alder.csv"), sheet));

        assertThat(run.out() + run.err()).contains("4 agree, 0 differ").doesNotContain("not checked");
    }

    static Stream<byte[]> savedDifferently() {
        String headings = SHEET.lines().findFirst().orElseThrow();
        return Stream.concat(
                Stream.of(
                                SHEET,
                                "Fills of \"alder\", January\n\n" + SHEET,
                                SHEET.replace(headings, headings.toUpperCase(Locale.ROOT)),
                                SHEET.replace("execId", "Exec ID"),
                                "\uFEFF" + SHEET.replace("\n", "\r\n"),
                                "sep=;\n" + SHEET.replace(',', ';').replace('.', ','),
                                SHEET.replace(",", " , "),
                                SHEET.replace("0.", "$0."),
                                SHEET.replace("\n", ",,\n") + ",,,\n")
                        .map(text -> text.getBytes(UTF_8)),
                Stream.<byte[]>of(SHEET.replace(',', '\t').getBytes(UTF_16)));
    }

    @ParameterizedTest
    @MethodSource("noRecords")
    void aFileThatWasNotReallyReadNeverAgrees(String name, String text, String complaint) throws IOException {
        CommandRun run = router.reconcile("--to 2030-01-01", Files.writeString(folder.resolve(name), text));

        assertThat(run.err()).contains(complaint);
        assertThat(run.exit()).isEqualTo(2);
    }

    static Stream<Arguments> noRecords() {
        String[] parts = SHEET.split("\n", 2);
        return Stream.of(
                arguments("alder.csv", "Your report could not be generated\n", "must name the columns"),
                arguments("alder.csv", "event,reason\nerror,timeout\n", "must name the columns"),
                arguments("alder.csv", parts[1] + parts[0], "must name the columns"),
                arguments("alder.csv", SHEET.replace("side", "Size"), "two columns 'size'"),
                arguments("alder.csv", SHEET.replaceAll("\\d{16}", "1.89605E+15"), "rounded"),
                arguments("alder.csv", SHEET.replaceAll("\\d{16}", "1896050000000000"), "rounded"),
                arguments("alder.jsonl", RECORD.replaceAll("\\d{16}", "1.89605e15"), "rounded"),
                arguments("alder.jsonl", "{\"event\":\"error\"}", "has no fill"),
                arguments(
                        "alder.jsonl", RECORD + "{\"event\":\"trade\",\"ExecID\":\"e3\"}", "an event with an execId"));
    }

    @ParameterizedTest
    @CsvSource({"130, 0", "30, 1"})
    void aStatedPositionMustCoverSizeThatAnUpgradeCarriedOver(int stated, int exit) throws IOException {
        router.positions = "{'contract':'RAIN','size':130,'carried':100,'byVenue':{'alder':30}}";
        String position = "{\"event\":\"position\",\"contract\":\"RAIN\",\"size\":" + stated + "}";

        assertThat(reconcile(RECORD + position, "--to 2030-02-01").exit()).isEqualTo(exit);
    }

    @ParameterizedTest
    @CsvSource({"0, 100, -100, 0", "0, 100, 0, 1", "100, 0, 0, 0", "100, 100, 0, 1"})
    void carriedSizeThatNetsToNothingOrIsPaidOutIsATotalOfZero(int carried, int alder, int birch, int exit)
            throws IOException {
        router.positions = "{'contract':'RAIN','size':0,'carried':" + carried + ",'byVenue':{}}";
        String position = "{\"event\":\"position\",\"contract\":\"RAIN\",\"size\":%d}";

        CommandRun run = router.reconcile(
                "--to 2030-02-01",
                Files.writeString(folder.resolve("alder.jsonl"), RECORD + position.formatted(alder)),
                Files.writeString(folder.resolve("birch.jsonl"), position.formatted(birch)));

        assertThat(run.exit()).as(run.toString()).isEqualTo(exit);
    }

    /** Alder's -DRY was RAIN's NO, so the desk's 8 are a short position there. */
    @ParameterizedTest
    @CsvSource({"-8, 0", "8, 1", "0, 1"})
    void aPositionIsComparedAfterItsListingWasRemoved(int stated, int exit) throws IOException {
        router.contracts = "{'name':'RAIN','listings':[{'venue':'birch','symbol':'WET'}]}";
        router.positions = "{'contract':'RAIN','size':8,'byVenue':{'alder':8}}";
        String position = "{\"event\":\"position\",\"contract\":\"-DRY\",\"size\":" + stated + "}";

        CommandRun run = reconcile(RECORD + position, "--to 2030-02-01");

        assertThat(run.exit()).as(run.toString()).isEqualTo(exit);
    }

    @ParameterizedTest
    @CsvSource({"-8, 0", "8, 1"})
    void soIsOneThatHasNoFillInTheSpan(int stated, int exit) throws IOException {
        router.contracts = "{'name':'RAIN'},{'name':'FOG','listings':[{'venue':'birch','symbol':'MIST'}]}";
        router.removedListings = "{'contract':'FOG','venue':'alder','symbol':'CLEAR','outcome':'no'}";
        router.positions = "{'contract':'FOG','size':8,'byVenue':{'alder':8}}";
        String position = "{\"event\":\"position\",\"contract\":\"CLEAR\",\"size\":" + stated + "}";

        CommandRun run = reconcile(RECORD + position, "--to 2030-02-01");

        assertThat(run.exit()).as(run.toString()).isEqualTo(exit);
        assertThat(run.out()).doesNotContain("symbol CLEAR");
    }

    @Test
    void theSpanEndsByTheRoutersClock() throws IOException {
        assertThat(reconcile(RECORD, "--partial").out()).contains("4 agree, 0 differ");
    }

    @Test
    void aFillThatIsDatedInTheFutureDiffersUnlessItMayBeOnItsWay() throws IOException {
        String fill = "%d000000,,M-1,e9,-DRY,sell,0.30,5,0.10\n";
        long now = Instant.parse("2030-02-02T00:00:00Z").getEpochSecond();

        assertThat(reconcileSheet(SHEET + fill.formatted(now + 3_600)).exit()).isOne();
        assertThat(reconcileSheet(SHEET + fill.formatted(now + 2)).exit()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"510, 0", "10, 1"})
    void aRecordThatIsSortedNewestFirstReadsTheSame(int held, int exit) throws IOException {
        router.positions = "{'contract':'RAIN','size':%d,'byVenue':{'alder':%d}}".formatted(held, held);
        router.export = EXPORT + """
                2030-01-31T00:00:13Z,2030-01-31T00:00:04Z,price,e2,0.69,-8,-0.21,K-1,alder,'-DRY,yes,buy,no
                2030-01-31T00:00:13Z,2030-01-31T00:00:04Z,price,e2,0.68,8,0.21,K-1,alder,'-DRY,yes,buy,no
                """;
        List<String> rows = new ArrayList<>((SHEET + """
                1896048004000000,correct,K-1,e2,-DRY,sell,0.32,8,0.21
                1896048005000000,position,,,RAIN,,,10,
                1896048006000000,position,,,RAIN,,,510,
                """).lines().toList());
        assertThat(reconcileSheet(String.join("\n", rows)).exit()).isEqualTo(exit);

        Collections.reverse(rows.subList(1, rows.size()));
        CommandRun reversed = reconcileSheet(String.join("\n", rows));

        assertThat(reversed.out()).contains("0 differ");
        assertThat(reversed.exit()).isEqualTo(exit);
    }

    @Test
    void twoPositionsOfOneSymbolNeedTimesThatTellWhichIsLater() throws IOException {
        CommandRun run = reconcileSheet(SHEET + ",position,,,RAIN,,,510,\n,position,,,RAIN,,,0,");

        assertThat(run.exit()).isEqualTo(2);
        assertThat(run.toString()).contains("two positions in RAIN");
    }

    @Test
    void aRowsPriceShowsTheDecimalMarkOfItsFee() throws IOException {
        router.export = EXPORT.replace("0.21", "1.428");

        assertThat(reconcileSheet(SHEET.replace("0.21", "1.428").replace(',', ';'))
                        .exit())
                .isZero();
    }

    private CommandRun reconcileSheet(String sheet) throws IOException {
        return router.reconcile("--partial", Files.writeString(folder.resolve("alder.csv"), sheet));
    }

    @Test
    void aSpanIsCheckedThoughTheHourBeforeItIsNoLongerKept() throws IOException {
        router.keptSince = "2030-01-31";

        assertThat(reconcile(RECORD, "--from 2030-01-31 --to 2030-02-01").exit())
                .isZero();
        assertThat(reconcile(RECORD, "--from 2030-01-30 --to 2030-02-01").exit())
                .isEqualTo(2);
    }

    private CommandRun reconcile(String record, String options) throws IOException {
        return router.reconcile(options, Files.writeString(folder.resolve("alder.jsonl"), record));
    }
}
