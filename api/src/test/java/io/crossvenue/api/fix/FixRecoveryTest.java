package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class FixRecoveryTest {
    private final Bench bench = new Bench();
    private final LedgerFront cluster = bench.cluster;
    private String cursor;

    @BeforeEach
    void missSomeFills() {
        RawTrader alice = bench.logOn("alice");
        alice.send("D", "11=open|" + BUY_100);
        alice.send("D", "11=done|" + BUY_100);
        alice.send("D", "11=quiet|" + BUY_100.replace("RAIN", "SNOW"));
        cluster.fill("open", "alder", 5_000, 10, 0);
        bench.pass(10);
        alice.hangUp();
        cursor = alice.cursor;
        cluster.fill("open", "alder", 5_000, 20, 0);
        cluster.fill("done", "birch", 5_100, 100, 70_000);
    }

    @Test
    void aCursorBringsEveryMissedFillAndNoOther() {
        RawTrader alice = bench.logOn("alice", cursor);

        assertThat(alice.heard(97, 17, 39, 14))
                .containsExactly("97=Y 17=K001-2:e2 39=1 14=30", "97=Y 17=K002-1:e3 39=2 14=100");
        assertThat(bench.logOn("alice", alice.cursor).take()).isEmpty();
    }

    @Test
    void aFirstSessionWhoseStreamNeverWentLiveStillHearsOfItsFills() {
        cluster.stream.shut();
        RawTrader bob = bench.logOn("bob");
        bob.send("D", "11=first|" + BUY_100);
        bench.pass(10);
        bob.hangUp();
        cluster.fill("first", "birch", 5_100, 100, 0);
        cluster.stream.open();

        assertThat(bench.logOn("bob").heard(11, 39)).contains("11=first 39=2");
    }

    @Test
    void afterAResetOpenOrdersAreToldAgainWithThoseThatEndedUnseen() {
        assertThat(bench.logOn("alice").heard(97, 17))
                .containsExactly(
                        "97=Y 17=K003:new",
                        "97=Y 17=K001:new",
                        "97=Y 17=K001-1:e1",
                        "97=Y 17=K001-2:e2",
                        "97=Y 17=K002:new",
                        "97=Y 17=K002-1:e3");
    }

    @Test
    void aLongHistoryIsToldAtItsReadersPaceAndOnlyAnswersAboutOtherOrdersOvertakeIt() {
        int fills = 8_000;
        cluster.enter("long", new Terms(Side.BUY, Outcome.YES, Sizes.of(fills + 1), 5_000, TimeInForce.GTC, 0));
        cluster.route("long", "alder", 5_000, fills + 1);
        for (int i = 0; i < fills; i++) {
            cluster.report("long", ChildState.WORKING, 1, 0);
        }
        RawTrader alice = bench.connect("alice");
        alice.stopReading(true);
        alice.send("A", "98=0|108=30|95=" + cursor.length() + "|96=" + cursor + "|141=Y|554=alice-key-for-tests");

        alice.send("D", "11=fresh|" + BUY_100);
        cluster.fill("open", "alder", 5_000, 5, 0);
        alice.send("H", "11=long|55=RAIN|54=1");
        alice.stopReading(false);
        bench.pass(1);

        List<String> heard = alice.heard(11, 150, 14);
        assertThat(heard)
                .containsSubsequence(
                        "11=long 150=F 14=1",
                        "11=fresh 150=0 14=0",
                        "11=long 150=F 14=" + fills,
                        "11=long 150=I 14=" + fills,
                        "11=open 150=F 14=35")
                .doesNotHaveDuplicates()
                .filteredOn(report -> report.startsWith("11=long 150=F"))
                .hasSize(fills);
        assertThat(bench.logOn("alice", alice.cursor).take()).isEmpty();
    }

    @Test
    void aCursorFromAnotherClusterEndsTheSession() {
        assertThat(bench.logOn("alice", "zzz").heard(35, 58))
                .containsExactly("35=5 58=the cursor in RawData(96) is not from this cluster");
        assertThat(bench.logOn("alice", "1.2.3").heard(35)).containsExactly("35=5");
        assertThat(bench.acceptor.sessions()).isZero();
    }

    @Test
    void aCursorIsReplayedHoweverManyOrdersHaveEndedSince() {
        int orders = TradingSession.OPENING_ORDERS_MAX + 10;
        for (int i = 0; i < orders; i++) {
            cluster.enter("n" + i, new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0));
            cluster.apply(new OrderEdit.StopOrder(4 + i, Stop.EXPIRY, ""));
        }
        bench.pass(120);

        RawTrader alice = bench.logOn("alice", cursor);
        bench.pass(1);

        assertThat(alice.heard(150)).filteredOn("150=C"::equals).hasSize(orders);
        assertThat(alice.closed).isFalse();
    }

    @Test
    void aTradeCaptureRequestListsEveryFill() {
        RawTrader alice = caughtUp();

        alice.send("AD", "568=t|569=0");

        assertThat(alice.heard(35, 568, 750, 748, 17, 11, 32, 31, 30, 12, 912))
                .containsExactly(
                        "35=AQ 568=t 750=0",
                        "35=AE 568=t 17=K002-1:e3 11=done 32=100 31=0.51 30=birch 12=0.07 912=N",
                        "35=AE 568=t 17=K001-1:e1 11=open 32=10 31=0.50 30=alder 12=0.00 912=N",
                        "35=AE 568=t 17=K001-2:e2 11=open 32=20 31=0.50 30=alder 12=0.00 912=Y",
                        "35=AQ 568=t 750=1 748=3");
    }

    @Test
    void aTradeCaptureOfOneLongOrderWaitsForItsReader() {
        // A long TradeRequestID is in every report, so that fewer of them pass the limit of 16 MiB unread.
        int idBytes = AcceptorSession.SETTINGS.fieldBytesMax();
        int fills = (20 << 20) / (idBytes + 250);
        String request = "568=" + "t".repeat(idBytes) + "|569=1|11=long";
        cluster.enter("long", new Terms(Side.BUY, Outcome.YES, Sizes.of(fills + 1), 5_000, TimeInForce.GTC, 0));
        cluster.route("long", "alder", 5_000, fills + 1);
        for (int i = 0; i < fills; i++) {
            cluster.report("long", ChildState.WORKING, 1, 0);
        }
        RawTrader alice = bench.logOn("alice", cursor);
        bench.pass(2);
        alice.take();

        alice.stopReading(true);
        alice.send("AD", request);
        alice.stopReading(false);
        bench.pass(5);

        assertThat(alice.closed).isFalse();
        assertThat(alice.heard(35, 912, 748))
                .hasSize(fills + 2)
                .endsWith("35=AE 912=N", "35=AE 912=Y", "35=AQ 748=" + fills);
    }

    @Test
    void aTradeCaptureRequestCanNameAnOrderAndATime() {
        RawTrader alice = caughtUp();

        alice.send("AD", "568=t|569=1|11=open|580=1|75=20300101|60=20300101-00:00:05");

        assertThat(alice.heard(17, 748)).containsExactly("", "17=K001-2:e2", "748=1");
    }

    @ParameterizedTest
    @CsvSource({
        "580=1|75=20300101, 748=3",
        "580=1|75=20291231, 748=0",
        "580=1|75=20300102, 748=0",
        "580=2|75=20291201|75=20300101, 748=3",
        "580=2|75=20291201|75=20291231, 748=0",
        "580=2|75=20300101|60=20300101-00:00:05|75=20300101, 748=2",
        "580=2|75=20300101|75=20300101|60=20300101-00:00:05, 748=1",
        "580=2|60=20300101-00:00:05|60=20300101-00:01:00, 748=2",
        "580=0, 748=3",
        "580=1|75=20300230, 371=75",
        "580=2|75=20300101, 371=75",
        "75=20300101, 371=75",
        "580=3|75=20300101|75=20300101|75=20300101, 371=580"
    })
    void aTradeCaptureRequestIsNarrowedByItsDatesOrRejected(String dates, String last) {
        RawTrader alice = caughtUp();

        alice.send("AD", "568=t|569=1|" + dates);

        assertThat(alice.heard(748, 371)).last().isEqualTo(last);
    }

    @Test
    void aMassStatusGivesOpenOrdersAndThenRecentOnes() {
        RawTrader alice = caughtUp();

        alice.send("AF", "584=m|585=7");
        assertThat(alice.heard(584, 11, 150, 39, 14, 912))
                .containsExactly(
                        "584=m 11=quiet 150=I 39=0 14=0 912=N",
                        "584=m 11=open 150=I 39=1 14=30 912=N",
                        "584=m 11=done 150=I 39=2 14=100 912=Y");

        bench.pass(25 * 3_600);
        alice.send("AF", "584=m|585=1|55=RAIN");
        alice.send("AF", "584=n|585=1|55=SNOW|54=2");
        assertThat(alice.heard(584, 11, 911, 912)).containsExactly("584=m 11=open 912=Y", "584=n 911=0 912=Y");
    }

    @Test
    void aMisspeltSymbolDoesNotReadAsHavingNoOrdersOrTrades() {
        RawTrader alice = caughtUp();

        alice.send("AF", "584=n|585=1|55=HAIL");
        assertThat(alice.heard(35, 380, 58)).containsExactly("35=j 380=2 58=unknown contract 'HAIL'");
        alice.send("AD", "568=t|569=1|55=HAIL");
        assertThat(alice.heard(749, 750)).containsExactly("749=0 750=0", "749=1 750=2");
    }

    @Test
    void anOrderStampedByASlowClockHidesNoOtherFromAMassStatus() {
        cluster.slowMicros = 25 * 3_600_000_000L;
        cluster.enter("slow", new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0));
        cluster.slowMicros = 0;
        RawTrader alice = caughtUp();

        alice.send("AF", "584=m|585=7");

        assertThat(alice.heard(11)).containsExactly("11=slow", "11=quiet", "11=open", "11=done");
    }

    @Test
    void aTraderCanCancelWhileTheRoutersDoNotKnowTheTime() {
        cluster.slowMicros = 3_600_000_000L;
        cluster.inDoubt = true;
        RawTrader alice = caughtUp();

        alice.send("F", "11=c|41=quiet|55=SNOW|54=1");

        assertThat(alice.take()).singleElement().satisfies(report -> {
            assertThat(report).containsEntry(150, "4");
            assertThat(report.get(52)).startsWith(alice.time(0).substring(0, 11));
        });
    }

    @ParameterizedTest
    @CsvSource({
        "H, 11=long|55=RAIN|54=1, 35=8 150=I",
        "AF, 584=m|585=7, 35=8 150=I",
        "AD, 568=t|569=0|11=long, 35=AE 150=F",
        "F, 11=x|41=long|55=RAIN|54=1, 35=8 150=6",
        "F, 11=x|41=long|37=K004|55=RAIN|54=1, 35=8 150=6",
        "G, 11=x|41=long|55=RAIN|54=1|38=9000|40=2|44=0.5|59=1, 35=8 150=5",
        "G, 11=x|41=long|55=RAIN|54=2|38=9000|40=2|44=0.5|59=1, 35=9",
        "D, 97=Y|11=long|55=RAIN|54=1|38=8001|40=2|44=0.5|59=1, 35=8 150=I"
    })
    void noRequestMakesALongHistoryComeFasterThanItIsRead(String type, String fields, String answer) {
        int fills = 8_000;
        cluster.enter("long", new Terms(Side.BUY, Outcome.YES, Sizes.of(fills + 1), 5_000, TimeInForce.GTC, 0));
        cluster.route("long", "alder", 5_000, fills + 1);
        for (int i = 0; i < fills; i++) {
            cluster.report("long", ChildState.WORKING, 1, 0);
        }
        RawTrader alice = bench.connect("alice");
        alice.stopReading(true);
        if (!type.equals("H")) {
            cluster.stream.shut();
        }
        alice.send("A", "98=0|108=30|95=" + cursor.length() + "|96=" + cursor + "|141=Y|554=alice-key-for-tests");

        alice.send(type, fields.replace("K004", cluster.named("long").id()));
        alice.send("D", "11=fresh|" + BUY_100);
        cluster.stream.open();
        alice.stopReading(false);
        bench.pass(1);

        List<Map<Integer, String>> heard = alice.take();
        List<String> reports = heard.stream()
                .map(report -> RawTrader.show(report, 11, 150, 14))
                .toList();
        int lastFill = reports.indexOf("11=long 150=F 14=" + fills);
        assertThat(reports.subList(0, lastFill)).contains("11=fresh 150=0 14=0");
        assertThat(reports.subList(0, lastFill))
                .filteredOn(report -> report.startsWith("11=long 150=F"))
                .hasSize(fills - 1);
        assertThat(heard.subList(lastFill, heard.size()).stream().map(report -> RawTrader.show(report, 35, 150)))
                .contains(answer);
    }

    @ParameterizedTest
    @CsvSource({
        "H, 11=long|55=RAIN|54=1",
        "G, 11=x|41=long|55=RAIN|54=2|38=9000|40=2|44=0.5|59=1",
        "D, 97=Y|11=long|55=RAIN|54=1|38=8100|40=2|44=0.5|59=1"
    })
    void anAnswerThatWaitsForItsReaderHoldsUpNoLaterChange(String type, String fields) {
        cluster.enter("long", new Terms(Side.BUY, Outcome.YES, 8_100_00, 5_000, TimeInForce.GTC, 0));
        cluster.route("long", "alder", 5_000, 8_100);
        for (int i = 0; i < 8_000; i++) {
            cluster.report("long", ChildState.WORKING, 1, 0);
        }
        RawTrader alice = bench.connect("alice");
        alice.stopReading(true);
        alice.send("A", "98=0|108=30|141=Y|554=alice-key-for-tests");
        alice.send(type, fields);

        alice.send("G", "11=less|41=long|55=RAIN|54=1|38=8010|40=2|44=0.5|59=1");
        alice.send("F", "11=c|41=long|55=RAIN|54=1");

        assertThat(cluster.named("long").amendmentCount()).isEqualTo(1);
        assertThat(cluster.named("long").timeline().cancelId()).isEqualTo("c");
    }

    @Test
    void aLongListWaitsForATraderWhoIsNotReading() {
        for (int i = 0; i < 12_000; i++) {
            cluster.enter("n" + i, new Terms(Side.BUY, Outcome.YES, 1_00, 5_000, TimeInForce.GTC, 0));
        }
        cluster.all().stream()
                .limit(500)
                .forEach(order -> cluster.stop(order.key().clientOrderId(), Stop.EXPIRY));
        RawTrader alice = caughtUp();

        alice.stopReading(true);
        alice.send("AF", "584=m|585=7");
        bench.pass(5);
        cluster.fill("n500", "alder", 5_000, 1, 0);
        alice.stopReading(false);
        bench.pass(5);

        List<Map<Integer, String>> reports = alice.take();
        assertThat(reports).filteredOn(report -> report.containsKey(584)).hasSize(12_003);
        assertThat(reports)
                .filteredOn(report -> report.get(11).equals("n500"))
                .extracting(report -> RawTrader.show(report, 150, 39))
                .containsExactly("150=F 39=2", "150=I 39=2");
    }

    @Test
    void aListThatCannotBeFinishedSaysSo() {
        RawTrader alice = caughtUp();
        bench.failNext(2, Refusal.Kind.UNAVAILABLE, false);

        alice.send("AF", "584=m|585=7");
        alice.send("AD", "568=t|569=0");

        assertThat(alice.heard(35, 379, 750)).containsExactly("35=j 379=m", "35=AQ 750=0", "35=AQ 750=2");
    }

    private RawTrader caughtUp() {
        RawTrader alice = bench.logOn("alice");
        alice.take();
        return alice;
    }
}
