package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Order L expires at 1 s, and its one child fills on birch. */
class ExpiryCheckTest {
    @TempDir
    Path folder;

    static Stream<Named<RunRecords>> late() {
        return Stream.of(
                named("at rest, on a venue of exact expiries", rests(1_001).terms("birch", "ordered", "exact")),
                named("at rest, on a venue of whole seconds", rests(1_900).terms("birch", "ordered", "seconds")),
                named("on arrival, on a venue of deadlines", takes(22, 1_001).terms("birch", "deadline", "none")),
                named(
                        "on arrival, on a venue of exact expiries",
                        takes(22, 1_001).terms("birch", "ordered", "exact")),
                named(
                        "after its time to work, on a venue of deadlines",
                        filled(
                                        oneGoodOrder()
                                                .submit(20, "L", 5, "'timeInForce':'ioc','workForMs':500")
                                                .ack(21, "L", "L")
                                                .child(22, "birch", "L-1", 5),
                                        522)
                                .terms("birch", "deadline", "none")),
                named(
                        "though clocks were slow at another time",
                        rests(1_500)
                                .terms("birch", "ordered", "exact")
                                .simulated()
                                .fault(9_000, "slowClocks", "'shard':0,'from':8000000")),
                named(
                        "though the clocks of another shard were slow",
                        rests(1_500)
                                .terms("birch", "ordered", "exact")
                                .simulated()
                                .fault(900, "slowClocks", "'shard':1,'from':0")),
                named(
                        "though one clock was slow and another was down",
                        rests(1_500)
                                .terms("birch", "ordered", "exact")
                                .simulated()
                                .fault(900, "slowClocks", "'shard':0,'from':0")),
                named("with no cancel, long after slow clocks were put right", sentBySlowClocks(6_000)),
                named("on arrival, while another shard's wire was stalled", wireStalled(1)),
                named("at rest, after commits had gone on", cancelHeld("commitsHeld", 0, 1_200)),
                named("at rest, while another shard could not commit", cancelHeld("commitsHeld", 1, 1_400)),
                named("at rest, after a lost packet had been sent again", cancelHeld("ordersHeld", 0, 1_200)),
                named("on arrival, while another shard's orders were held", ordersHeld("birch", 1)),
                named("on arrival, while another venue's orders were held", ordersHeld("alder", 0)),
                named("on arrival, having left late from a router that was paused", heldUp(2_999)),
                named(
                        "on arrival, at a time of leaving that is unknown",
                        takes(3_000, 3_001).simulated().fault(3_000, "heldUp", "'venue':'birch','from':10000")),
                named(
                        "with no cancel, while its shard served a venue that had just come back",
                        rests(5_100).simulated().away("birch", 800, 2_000).serving("birch", 2_000, 5_000)),
                named(
                        "while a quiet shard sent the venue an order in each of three seconds",
                        rests(5_100)
                                .serving("birch", 2_000, 2_001)
                                .serving("birch", 3_000, 3_001)
                                .serving("birch", 4_000, 4_001)),
                named(
                        "after a short stall of the wire thread",
                        rests(1_500).simulated().fault(1_400, "wireStalled", "'shard':0,'from':800000")),
                named(
                        "late in a long stall of the wire thread, though a peer could have taken over",
                        rests(2_700).simulated().fault(2_800, "wireStalled", "'shard':0,'from':800000,'soundPeers':2")),
                named(
                        "later in such a stall than any failover takes",
                        rests(4_500).simulated().fault(9_000, "wireStalled", "'shard':0,'from':800000")),
                named("with no cancel and no fault", rests(1_002).simulated()),
                named("though a fault was long over", rests(3_200).simulated().fault(100, "fault", "'version':1")),
                named(
                        "long after a refused cancel that was not sent again",
                        cancelled(rests(2_500).simulated(), 950, 951)),
                named("long after it overtook its cancel, on a venue of deadlines", overtaken("deadline")),
                named("long after it overtook its cancel, on a venue without finality", overtaken("none")),
                named("though the venue refused messages over its usual limit", refusedAtALimitOf(100)),
                named("with a cancel that came late", cancelled(rests(1_200).simulated(), 1_190, 1_201)),
                named(
                        "while its shard served the venue for a second",
                        rests(2_100).serving("birch", 1_000, 2_000)),
                named(
                        "long after a refused cancel, while its shard served the venue",
                        cancelled(rests(4_000), 950, 951).serving("birch", 2_000, 4_000)),
                named(
                        "though a fault began, while its shard served the venue",
                        rests(2_100)
                                .simulated()
                                .fault(900, "fault", "'version':1")
                                .serving("birch", 1_000, 2_000)),
                named(
                        "on arrival, having left late by the record of the venue",
                        takes(1_500, 1_501).simulated().venue(900, "birch", "query", "L-1", "")));
    }

    @ParameterizedTest
    @MethodSource("late")
    void aLateFillIsCaught(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).containsExactly("fill-after-expiry");
    }

    static Stream<Named<RunRecords>> excused() {
        return Stream.of(
                named("at the very expiry", rests(1_000).terms("birch", "ordered", "exact")),
                named("most clocks were slow when it was sent", sentBySlowClocks(1_500)),
                named(
                        "the venue had read its cancel in time",
                        cancelled(rests(1_200).simulated(), 950, 1_201)),
                named(
                        "it arrived between two cancels, on a venue without finality",
                        cancelled(
                                cancelled(rests(1_800).simulated().terms("birch", "none", "none"), 22, 22), 950, 950)),
                named("the venue had lowered its limit, and refused messages", refusedAtALimitOf(5)),
                named("the venue was away", rests(6_000).simulated().away("birch", 800, 5_900)),
                named(
                        "its cancel waited for a stalled wire thread",
                        rests(1_300).simulated().fault(1_400, "wireStalled", "'shard':0,'from':800000")),
                named("a router had just failed", rests(2_000).simulated().fault(800, "fault", "'version':1")),
                named(
                        "the shard had no majority",
                        rests(6_000).simulated().fault(5_900, "noMajority", "'shard':0,'from':800000")),
                named("a real shard reached only other venues", rests(6_000).serving("elm", 1_000, 6_000)),
                named(
                        "the venue held it, and keeps no deadline",
                        takes(22, 3_000).simulated().terms("birch", "ordered", "seconds")),
                named("a lost packet held it", ordersHeld("birch", 0)),
                named("a stalled wire held it", wireStalled(0)),
                named("lost packets held its cancel's commit", cancelHeld("commitsHeld", 0, 1_400)),
                named("a lost packet held its cancel", cancelHeld("ordersHeld", 0, 1_400)),
                named("a cut link held it", heldUp(22)));
    }

    @ParameterizedTest
    @MethodSource("excused")
    void aFillThatNothingCouldStopPasses(RunRecords records) {
        assertThat(records.kinds(folder, Audit.Options.STRICT)).isEmpty();
    }

    private static RunRecords rests(long fillMs) {
        return filled(
                submitted()
                        .venue(
                                22,
                                "birch",
                                "order",
                                "L-1",
                                "'contract':'C0','side':'buy','size':5,'price':'0.50','timeInForce':'gtc'")
                        .venue(23, "birch", "rest", "L-1", ""),
                fillMs);
    }

    private static RunRecords sentBySlowClocks(long fillMs) {
        return rests(fillMs)
                .terms("birch", "ordered", "exact")
                .simulated()
                .fault(0, "mostWereSlow", "'version':1")
                .fault(900, "slowClocks", "'shard':0,'from':0");
    }

    private static RunRecords heldUp(long sentMs) {
        return arrivesLate(sentMs).fault(3_000, "heldUp", "'venue':'birch','from':10000");
    }

    private static RunRecords ordersHeld(String venue, int shard) {
        return arrivesLate(22)
                .fault(3_000, "ordersHeld", "'venue':'%s','shard':%d,'from':10000".formatted(venue, shard));
    }

    private static RunRecords wireStalled(int shard) {
        return arrivesLate(22).fault(3_000, "wireStalled", "'shard':%d,'from':10000".formatted(shard));
    }

    private static RunRecords cancelHeld(String event, int shard, long untilMs) {
        return rests(1_300)
                .simulated()
                .fault(untilMs, event, "'venue':'birch','shard':%d,'from':800000".formatted(shard));
    }

    private static RunRecords arrivesLate(long sentMs) {
        String terms = "'contract':'C0','side':'buy','size':5,'price':'0.50','timeInForce':'ioc','sent':";
        return filled(submitted().venue(3_000, "birch", "order", "L-1", terms + sentMs * 1_000), 3_001)
                .simulated();
    }

    private static RunRecords overtaken(String finality) {
        return cancelled(rests(2_500).simulated().terms("birch", finality, "none"), 22, 22);
    }

    private static RunRecords refusedAtALimitOf(int perSec) {
        String state = "'finality':'ordered','expiry':'none','limitPerSec':";
        return rests(2_000)
                .simulated()
                .line("venues/birch.jsonl", 0, "state", state + 100)
                .line("venues/birch.jsonl", 500, "state", state + perSec)
                .venue(900, "birch", "query", "list1", "'reason':'rate-limit'");
    }

    private static RunRecords takes(long readMs, long fillMs) {
        return filled(submitted().child(readMs, "birch", "L-1", 5), fillMs);
    }

    private static RunRecords submitted() {
        return oneGoodOrder()
                .submit(20, "L", 5, "'timeInForce':'gtd','expireAt':1000000")
                .ack(21, "L", "L");
    }

    private static RunRecords filled(RunRecords records, long ms) {
        return records.fill(ms, "birch", "L-1", 5, "0.50", "0")
                .done(ms, "birch", "L-1", "filled")
                .report(ms + 1, "L", "filled", 5);
    }

    private static RunRecords cancelled(RunRecords records, long readMs, long refusedMs) {
        return records.venue(readMs, "birch", "cancelRead", "L-1", "")
                .venue(refusedMs, "birch", "cancel", "L-1", "'reason':'unknown-order'");
    }
}
