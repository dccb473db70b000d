package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Order L is submitted at 20 ms, in a run whose traffic lasts for a minute. */
class EndCheckTest {
    @TempDir
    Path folder;

    static Stream<Named<RunRecords>> stuck() {
        return Stream.of(
                named("with no child at all", paused(ioc())),
                named("for a child lost on an ordered venue", paused(lostOn("birch"))),
                named(
                        "for a child that the venue without finality knows",
                        paused(ioc().child(22, "elm", "L-1", 5)
                                .done(23, "elm", "L-1", "cancelled")
                                .venue(50, "elm", "query", "L-1", ""))),
                named("for a reject that its venue remembers", paused(rejectedOnElm(false, 1_000))),
                named(
                        "for a clear reject that no fault kept from it",
                        paused(rejectedOnElm(true, 1_000).simulated())),
                named("for a query that only crossed a reject", paused(rejectedOnElm(true, 23))),
                named("and not even paused", lostOn("elm").report(1_100, "L", "working", 0)));
    }

    @ParameterizedTest
    @MethodSource("stuck")
    void anOrderThatNeverEndsIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("not-final");
    }

    static Stream<Named<RunRecords>> late() {
        return Stream.of(
                named("an ioc order in the simulator", ends(ioc().simulated(), 8_100)),
                named(
                        "an ioc order on a real shard that serves others",
                        ends(ioc().serving("alder", 5_000, 17_000), 17_000)),
                named(
                        "after its time to work",
                        ends(order("'timeInForce':'ioc','workForMs':100").simulated(), 3_200)),
                named(
                        "after its expiry",
                        ends(order("'timeInForce':'gtd','expireAt':1000000").simulated(), 4_100)),
                named(
                        "after its cancel",
                        ends(order("'timeInForce':'gtc'").simulated().client(1_000, "cancel", "'key':'L'"), 4_100)),
                named(
                        "after it had all filled",
                        order("'timeInForce':'gtc'")
                                .simulated()
                                .child(22, "birch", "L-1", 5)
                                .fill(23, "birch", "L-1", 5, "0.50", "0")
                                .done(23, "birch", "L-1", "filled")
                                .report(3_100, "L", "filled", 5)),
                named(
                        "though a venue that it never used was away",
                        ends(ioc().simulated().away("birch", 10, 20_000), 20_000)),
                named(
                        "though a router had stalled for a moment",
                        ends(ioc().simulated().fault(6_000, "routerStalled", "'from':5600000"), 8_600)),
                named("its cancel came late to a slow venue", ends(cancelled(onSlowVenue(), 13_100, 15_400), 15_500)),
                named(
                        "long after a slow venue had cancelled its child",
                        ends(cancelled(onSlowVenue(), 9_900, 12_254), 17_100)),
                named(
                        "though a slow venue held a needless second cancel",
                        ends(
                                cancelled(onSlowVenue(), 9_900, 12_254)
                                        .venue(14_000, "birch", "cancelRead", "L-1", "")
                                        .venue(17_000, "birch", "cancel", "L-1", "'reason':'unknown-order'"),
                                17_100)),
                named(
                        "a cancel that was lost was repeated late",
                        ends(
                                cancelled(onSlowVenue().venue(9_900, "birch", "cancelRead", "L-1", ""), 13_100, 15_400),
                                15_500)),
                named(
                        "long after one answer was lost",
                        ends(lostOn("birch").simulated().venue(6_000, "birch", "withheld", "L-1", ""), 9_100)));
    }

    @ParameterizedTest
    @MethodSource("late")
    void anOrderThatEndsLateIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("late-final");
    }

    static Stream<Named<RunRecords>> excused() {
        return Stream.of(
                named("paused for a child lost on a venue without finality", paused(lostOn("elm"))),
                named("paused for a reject that its venue has forgotten", paused(rejectedOnElm(true, 1_000))),
                named(
                        "paused for a child that never reached such a venue",
                        paused(ioc().venue(50, "elm", "query", "L-1", ""))),
                named("settled long after such a loss", ends(lostOn("elm").simulated(), 50_000)),
                named(
                        "a router had stalled for as long",
                        ends(ioc().simulated().fault(6_000, "routerStalled", "'from':5600000"), 8_400)),
                named("in time", ends(ioc().simulated(), 8_000)),
                named(
                        "within its time to work",
                        ends(order("'timeInForce':'ioc','workForMs':20000").simulated(), 20_100)),
                named("its venue was away", ends(lostOn("birch").simulated().away("birch", 30, 20_000), 21_000)),
                named(
                        "its venue had no queries to spare",
                        ends(
                                lostOn("birch")
                                        .simulated()
                                        .line(
                                                "venues/birch.jsonl",
                                                30,
                                                "state",
                                                "'finality':'ordered','expiry':'none','limitPerSec':5")
                                        .venue(6_000, "birch", "query", "list1", ""),
                                9_000)),
                named("its venue was slow to act on a cancel", ends(cancelled(onSlowVenue(), 9_900, 12_254), 14_868)),
                named(
                        "its venue held a cancel and its repeat",
                        ends(
                                cancelled(onSlowVenue().venue(9_900, "birch", "cancelRead", "L-1", ""), 13_100, 15_400)
                                        .venue(17_000, "birch", "cancel", "L-1", "'reason':'unknown-order'"),
                                15_500)),
                named(
                        "an answer was lost",
                        ends(lostOn("birch").simulated().venue(6_000, "birch", "withheld", "L-1", ""), 9_000)),
                named(
                        "its shard had no majority",
                        ends(ioc().simulated().fault(20_000, "noMajority", "'shard':0,'from':30000"), 21_000)),
                named("a real shard served nobody", ends(ioc(), 21_000)));
    }

    @ParameterizedTest
    @MethodSource("excused")
    void aDelayThatNoRouterCouldAvoidPasses(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "L, 20000, L, 5100, false",
        "L, 20000, L, 9000, true",
        "L, 20000, another, 5100, true",
        "L, 17000, L, 5100, true",
        "another, 20000, L, 5100, true"
    })
    void aStrandedTraderExcusesOnlyTheTimeAfterItsOrderWasStored(
            String trader, long strandedUntilMs, String order, long storedMs, boolean late) {
        RunRecords records = ioc().simulated()
                .fault(strandedUntilMs, "stranded", "'trader':'" + trader + "','from':30000")
                .fault(storedMs, "stored", "'orderId':'" + order + "'");

        assertThat(ends(records, 21_000).kinds(folder, Audit.Options.STRICT))
                .isEqualTo(late ? List.of("late-final") : List.of());
    }

    private static RunRecords order(String terms) {
        return oneGoodOrder()
                .client(0, "run", "'timedFrom':0,'timedUntil':60000000,'mayPause':true")
                .terms("birch", "ordered", "none")
                .terms("elm", "none", "none")
                .submit(20, "L", 5, terms)
                .ack(21, "L", "L");
    }

    private static RunRecords ioc() {
        return order("'timeInForce':'ioc'");
    }

    private static RunRecords lostOn(String venue) {
        return ioc().child(22, venue, "L-1", 5).done(23, venue, "L-1", "lost").venue(25, venue, "query", "L-1", "");
    }

    /** The order expires at 10 s, and rests on a venue whose stated round trip is 1.8 s. */
    private static RunRecords onSlowVenue() {
        return order("'timeInForce':'gtd','expireAt':10000000")
                .simulated()
                .venue(1, "birch", "state", "", "'finality':'ordered','expiry':'none','roundTripMicros':1800000")
                .child(22, "birch", "L-1", 5)
                .venue(23, "birch", "rest", "L-1", "");
    }

    private static RunRecords cancelled(RunRecords records, long readMs, long takenMs) {
        return records.venue(readMs, "birch", "cancelRead", "L-1", "")
                .venue(takenMs, "birch", "cancel", "L-1", "")
                .done(takenMs, "birch", "L-1", "cancelled");
    }

    private static RunRecords rejectedOnElm(boolean forgets, long askedMs) {
        return ioc().venue(
                        1,
                        "elm",
                        "state",
                        "",
                        "'finality':'none','expiry':'none','roundTripMicros':2000,'forgetsRejects':" + forgets)
                .child(22, "elm", "L-1", 5)
                .done(23, "elm", "L-1", "rejected")
                .venue(askedMs, "elm", "query", "L-1", "");
    }

    private static RunRecords paused(RunRecords records) {
        return records.report(1_100, "L", "paused", 0);
    }

    private static RunRecords ends(RunRecords records, long ms) {
        return records.report(ms, "L", "cancelled", 0);
    }
}
