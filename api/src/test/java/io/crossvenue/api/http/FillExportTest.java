package io.crossvenue.api.http;

import static io.crossvenue.api.http.ScriptedFront.ALICE;
import static io.crossvenue.api.http.ScriptedFront.OPERATOR;
import static io.crossvenue.api.http.ScriptedFront.order;
import static io.crossvenue.api.http.ScriptedFront.page;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.End;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
@Tag("slow")
class FillExportTest {
    @AutoClose
    private final TestServer server = new TestServer();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            =1+1      | '=1+1
            @SUM(A1)  | '@SUM(A1)
            ` -2`     | `' -2`
            a;=1+1    | a;'=1+1
            'quoted   | ''quoted
            a,"b"-c   | a,"b"-c
            """)
    void aTradersTextStaysTextInASpreadsheet(String id, String cell) throws IOException {
        server.front.onPage = from -> page(null, order(1, id, 1));

        CSVRecord row = rows("/v1/fills", ALICE).get(0);

        assertThat(row.get("clientOrderId")).isEqualTo(cell);
        assertThat(FillRows.original(cell)).isEqualTo(id);
        assertThat(row.get("fee")).as("a rebate stays a number").isEqualTo("-0.01");
    }

    @Test
    void anOrderThatIsMetTwiceGivesEachFillOnce() throws IOException {
        server.front.onOpenPage = from -> page(null, order(1, "a", 2));
        server.front.onPage = from -> page(null, order(1, "a", 3));

        assertThat(rows("/v1/admin/fills", OPERATOR))
                .extracting(row -> row.get("execId"))
                .containsExactly("e1", "e2", "e3");
    }

    @Test
    void correctionsAreRowsThatSumToWhatStandsAndEachComesOnce() throws IOException {
        Order open = order(1, "a", 2);
        Correction bust = correction(Correction.Kind.BUST, "c1", open.fills().get(0), 5_000, 11);
        Correction price = correction(Correction.Kind.PRICE, "c2", open.fills().get(1), 4_900, 12);
        server.front.onOpenPage = from -> page(null);
        server.front.onPage = from -> page(null, ended(open), ended(open, bust), ended(open, bust, price));

        assertThat(rows("/v1/admin/fills", OPERATOR))
                .extracting(row -> String.join(
                        " ", row.get("kind"), row.get("execId"), row.get("size"), row.get("price"), row.get("fee")))
                .containsExactly(
                        "fill e1 1 0.50 -0.01",
                        "fill e2 1 0.50 -0.01",
                        "bust e1 -1 0.50 0.01",
                        "price e2 -1 0.50 0.01",
                        "price e2 1 0.49 -0.01");
    }

    @Test
    void aNewPriceCostsNoMoreOnAnOrderWithVeryManyFills() throws IOException {
        Order open = order(1, "a", 3_000);
        Correction[] prices = open.fills().stream()
                .limit(300)
                .map(fill -> correction(Correction.Kind.PRICE, "c" + fill.execId(), fill, 4_900, 11))
                .toArray(Correction[]::new);

        assertThat(bytesToExport(ended(open, prices))).isLessThan(3 * bytesToExport(ended(open)));
    }

    @Test
    void aSecondNewPriceTakesBackTheFirstEvenIfThatIsNotExported() throws IOException {
        Order open = order(1, "a", 1);
        Fill fill = open.fills().get(0);
        Order repriced = ended(
                open,
                correction(Correction.Kind.PRICE, "c1", fill, 4_900, 11),
                correction(Correction.Kind.PRICE, "c2", fill, 4_800, 12));
        StringBuilder rows = new StringBuilder();

        FillRows.append(rows, repriced, trade -> trade.version() == 12);

        assertThat(rows.toString().lines())
                .satisfiesExactly(
                        old -> assertThat(old).contains(",0.49,-1,"),
                        now -> assertThat(now).contains(",0.48,1,"));
    }

    /** A busy machine does not change what is allocated. */
    private static long bytesToExport(Order order) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        FillRows.append(new StringBuilder(), order, trade -> true);
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    @Test
    void aCorrectedOrderWhoseEarlierVersionIsNoLongerKeptGivesAllItsRows() throws IOException {
        Order open = order(1, "a", 1);
        Correction bust = correction(Correction.Kind.BUST, "c1", open.fills().get(0), 5_000, 11);
        server.front.onOpenPage = from -> page(null);
        server.front.onPage = from -> page(null, ended(order(2, "b", 1)), ended(open, bust));

        assertThat(rows("/v1/admin/fills", OPERATOR))
                .extracting(row -> row.get("orderId") + " " + row.get("size"))
                .containsExactly("K2 1", "K1 1", "K1 -1");
    }

    @Test
    void aPageWithNoRowIsAnEmptyLineOnlyForWhoeverAsks() {
        server.front.onPage = from -> page(from.equals(Cursor.START) ? Long.valueOf(1) : null, order(1, "a", 0));

        assertThat(server.get("/v1/fills?heartbeat=true", ALICE).body()).isEqualTo(FillRows.HEADER + "\n\n");
        assertThat(server.get("/v1/fills", ALICE).body()).isEqualTo(FillRows.HEADER);
    }

    @Test
    void aSpanGoesByTheVenuesTime() throws IOException {
        Order open = order(1, "a", 1);
        Order busted =
                ended(open, correction(Correction.Kind.BUST, "c1", open.fills().get(0), 5_000, 11));
        server.front.onPage = from -> page(null, busted);

        assertThat(rows("/v1/fills?from=1970-01-01T00:00:11Z&to=1970-01-01T00:00:12Z", ALICE))
                .extracting(row -> row.get("time") + " " + row.get("venueAt") + " " + row.get("liquidity"))
                .containsExactly("1970-01-01T00:00:24.000000Z 1970-01-01T00:00:11.000000Z maker");
    }

    @Test
    void anExportWithNoStartHasAStoredFillThatItsVenueDatedBefore1970() throws IOException {
        Order open = order(1, "a", 1);
        String child = open.fills().get(0).childId();
        Fill early = new Fill(child, "early", "alder", 5_000, 1_00, 0, 1, 11, -1_000_000, LiquidityFlag.MAKER);
        server.front.onPage =
                from -> page(null, ended(open, new Correction(Correction.Kind.LATE_FILL, "early", early)));

        assertThat(rows("/v1/fills", ALICE))
                .extracting(row -> row.get("execId"))
                .contains("early");
    }

    @Test
    void aSpanIncludesItsStartAndNotItsEnd() throws IOException {
        server.front.onPage = from -> page(null, order(1, "a", 4));

        assertThat(rows("/v1/fills?from=1970-01-01T00:00:02Z&to=1970-01-01T01:00:04+01:00", ALICE))
                .extracting(row -> row.get("execId"))
                .containsExactly("e2", "e3");
    }

    @Test
    void theDesksExportAsksOnlyForTheHistoryThatTradedSinceItsStart() throws IOException {
        server.front.onOpenPage = from -> page(null);
        server.front.onPage = from -> page(null);

        rows("/v1/admin/fills?from=1970-01-01T00:10:01Z", OPERATOR);

        assertThat(server.front.askedTradedSinceMicros).isEqualTo(601_000_000L);
    }

    @Test
    void anExportOutlastsAFailover() throws IOException {
        Iterator<CompletableFuture<Front.Page>> answers = List.of(
                        page(1L, order(2, "b", 1)),
                        ScriptedFront.<Front.Page>refuse(Refusal.Kind.UNAVAILABLE),
                        page(null, order(1, "a", 1)))
                .iterator();
        server.front.onPage = from -> answers.next();

        assertThat(rows("/v1/fills", ALICE))
                .extracting(row -> row.get("orderId"))
                .containsExactly("K2", "K1");
    }

    @Test
    void anExportThatCannotFinishDoesNotPassForAWholeFile() {
        server.front.onPage = from ->
                from.equals(Cursor.START) ? page(1L, order(2, "b", 1)) : ScriptedFront.refuse(Refusal.Kind.UNAVAILABLE);

        assertThatThrownBy(() -> server.get("/v1/fills", ALICE))
                .hasCauseInstanceOf(IOException.class)
                .rootCause()
                .hasMessageContaining("EOF");
    }

    @Test
    void anEndlessExportGoesOnlyAsFarAsItsReaderAndEndsWithIt() throws Exception {
        AtomicInteger pages = new AtomicInteger();

        server.front.onPage = from -> page((long) pages.incrementAndGet(), order(pages.get(), "a", 200_000));

        for (int export = 1; export <= 3; export++) {
            try (Socket reader =
                    server.raw("GET /v1/fills HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n")) {
                assertThat(reader.getInputStream().readNBytes(100_000))
                        .asString()
                        .startsWith("HTTP/1.1 200");
                assertThat(pages).hasValue(export);
            }
        }
    }

    @Test
    void http10IsRefusedBecauseItCannotShowThatAnExportWasCutShort() throws IOException {
        try (Socket reader =
                server.raw("GET /v1/fills HTTP/1.0\r\nHost: a\r\nAuthorization: Bearer " + ALICE + "\r\n\r\n")) {
            assertThat(reader.getInputStream().readAllBytes())
                    .asString()
                    .startsWith("HTTP/1.0 400")
                    .contains("use HTTP/1.1");
        }
    }

    @Test
    void anExportByCursorHasEachRowBetweenItsCursorsOnceInTheOrderOfBooking() throws IOException {
        Order first = order(1, "a", 3);
        Correction bust = correction(Correction.Kind.BUST, "c1", first.fills().get(0), 5_000, 11);
        Correction later = correction(Correction.Kind.BUST, "c2", first.fills().get(1), 5_000, 12);
        server.front.booked = Cursor.parse("b");
        server.front.onOpenPage = from -> page(null, ended(first, bust, later));
        server.front.onPage = from -> page(null, first, ended(first, bust));

        assertThat(rows("/v1/admin/fills?after=1", OPERATOR))
                .extracting(row -> row.get("kind") + " " + row.get("execId"))
                .containsExactly("fill e2", "fill e3", "bust e1");
        assertThat(server.get("/v1/fills?after=", ALICE).headers().allValues("Crossvenue-Cursor"))
                .containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource({"after=c,ahead of all", "after=%24,not one that a router gave", "after=&to=1970-01-02T00:00:00Z,either"
    })
    void aCursorThatCannotBeMeantIsRefused(String query, String complaint) {
        server.front.booked = Cursor.parse("b");
        server.front.onPage = from -> page(null);

        HttpResponse<String> answer = server.get("/v1/fills?" + query, ALICE);

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains(complaint);
    }

    @Test
    void aSpanIsExportedOnlyOnceTheVenuesHaveToldOfIt() {
        server.front.onPage = from -> page(null);
        server.front.onCheckHeard =
                () -> CompletableFuture.failedFuture(new Refusal(RefusalCode.SPAN_INCOMPLETE, "alder is away"));

        assertThat(server.get("/v1/fills?to=1970-01-01T00:00:01Z", ALICE).body())
                .contains("503", "span-incomplete");
        assertThat(server.get("/v1/fills", ALICE).body()).isEqualTo(FillRows.HEADER);
    }

    @Test
    void aSpanIsRefusedIfATradeInItHasBeenRemoved() {
        server.front.onPage = from -> CompletableFuture.completedFuture(
                new Front.Page(List.of(), null, new RemovedTrades(9_000_000, 5_000_000, 0)));

        assertThat(server.get("/v1/fills?from=1970-01-01T00:00:05Z", ALICE).body())
                .contains("400", "begin after 1970-01-01T00:00:05Z");
        assertThat(server.get("/v1/fills?from=1970-01-01T00:00:06Z", ALICE).body())
                .isEqualTo(FillRows.HEADER);
        assertThat(server.get("/v1/fills", ALICE).body()).isEqualTo(FillRows.HEADER);
    }

    @Test
    void soIsTheDesksBeforeAnyRowIsSent() {
        server.front.onPage = from -> CompletableFuture.completedFuture(
                new Front.Page(List.of(), null, new RemovedTrades(9_000_000, 5_000_000, 0)));

        assertThat(server.get("/v1/admin/fills?from=1970-01-01T00:00:05Z", ScriptedFront.OPERATOR)
                        .body())
                .contains("400", "begin after 1970-01-01T00:00:05Z");
    }

    private List<CSVRecord> rows(String path, String key) throws IOException {
        return CSVParser.parse(
                        server.get(path, key).body(),
                        CSVFormat.RFC4180.builder().setHeader().get())
                .getRecords();
    }

    /** Made at the second of its version, and heard of 13 s later. */
    private static Correction correction(Correction.Kind kind, String id, Fill of, int price, long version) {
        return new Correction(
                kind,
                id,
                new Fill(
                        of.childId(),
                        of.execId(),
                        of.venue(),
                        price,
                        of.size(),
                        of.feeMicros(),
                        (version + 13) * 1_000_000,
                        version,
                        version * 1_000_000,
                        LiquidityFlag.MAKER));
    }

    /** It ends at version 10, and each correction takes the next. */
    private static Order ended(Order open, Correction... corrections) {
        return new Order(
                open.id(),
                open.number(),
                open.key(),
                open.submitted(),
                open.terms(),
                List.of(),
                null,
                Stop.TRADER,
                false,
                500,
                Status.CANCELLED,
                open.children(),
                open.fills(),
                open.arrival(),
                List.of(),
                1,
                2,
                10L + corrections.length,
                List.of(corrections),
                null,
                corrections.length == 0 ? null : new End(2, 10),
                Timeline.NONE,
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                0,
                false,
                null,
                false,
                null);
    }
}
