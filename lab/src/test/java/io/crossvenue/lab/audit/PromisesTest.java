package io.crossvenue.lab.audit;

import static io.crossvenue.lab.audit.RunRecords.oneGoodOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PromisesTest {
    @TempDir
    Path folder;

    /** Order L is for 100, and its first child, for 60, reaches birch at 21 ms. */
    private static RunRecords withL() {
        return oneGoodOrder().order(20, "L", 100).child(21, "birch", "L-1", 60);
    }

    private static RunRecords withLFilled60() {
        return withL().fill(22, "birch", "L-1", 60, "0.50", "0").done(22, "birch", "L-1", "filled");
    }

    /** L bids 0.50 on birch from 21 to 40 ms, and M offers on elm from that time to 50 ms. */
    private static RunRecords bidAndOffer(long offerMs, String price) {
        String keys = "'contract':'C0','size':5,'timeInForce':'gtc','side':";
        return oneGoodOrder()
                .order(18, "L", 5)
                .venue(20, "birch", "order", "L-1", keys + "'buy','price':'0.50'")
                .venue(21, "birch", "rest", "L-1", "")
                .done(40, "birch", "L-1", "cancelled")
                .report(41, "L", "cancelled", 0)
                .client(18, "submit", "'key':'M','limit':'0.40'," + keys + "'sell'")
                .ack(19, "M", "M")
                .venue(offerMs, "elm", "order", "M-1", keys + "'sell','price':'" + price + "'")
                .venue(offerMs, "elm", "rest", "M-1", "")
                .done(50, "elm", "M-1", "cancelled")
                .report(51, "M", "cancelled", 0);
    }

    @Test
    void anOfferAboveTheBidOrAfterItCrossesNothing() {
        assertThat(Audit.of(bidAndOffer(30, "0.501").writeTo(folder)).violations())
                .isEmpty();
        assertThat(Audit.of(bidAndOffer(40, "0.40").writeTo(folder)).violations())
                .isEmpty();
    }

    @Test
    void aHundredthOfAContractCounts() {
        assertThat(Audit.of(filledInFractions("0.25", "0.52").writeTo(folder)).violations())
                .isEmpty();
        assertThat(kinds(filledInFractions("0.26", "0.52"), Audit.Options.STRICT))
                .containsExactly("final-status", "final-total", "overfill");
    }

    /** Order L is for 1, at 0.53. It fills 0.75 at 0.50, and then this. */
    private static RunRecords filledInFractions(String size, String price) {
        String child = "'contract':'C0','side':'buy','timeInForce':'ioc','size':";
        return oneGoodOrder()
                .order(20, "L", 1)
                .venue(21, "birch", "order", "L-1", child + "0.75")
                .venue(22, "birch", "fill", "L-1", "'execId':'x','size':0.75,'price':'0.50','fee':'0'")
                .done(22, "birch", "L-1", "filled")
                .venue(21, "elm", "order", "L-2", child + size)
                .venue(
                        22,
                        "elm",
                        "fill",
                        "L-2",
                        "'execId':'y','size':" + size + ",'price':'" + price + "','fee':'0.0025'")
                .done(22, "elm", "L-2", "filled")
                .report(23, "L", "filled", 1);
    }

    static Stream<Arguments> brokenRuns() {
        return Stream.of(
                arguments("limit-broken", filledInFractions("0.25", "0.5201")),
                arguments("desk-crossed", bidAndOffer(39, "0.50")),
                arguments("vacuous", new RunRecords().order(1, "L", 5).report(3, "L", "cancelled", 0)),
                arguments(
                        "overfill",
                        withLFilled60()
                                .child(23, "elm", "L-2", 60)
                                .fill(24, "elm", "L-2", 60, "0.50", "0")
                                .report(30, "L", "cancelled", 120)),
                arguments(
                        "duplicate-child",
                        oneGoodOrder().child(14, "elm", "K-1", 1).done(14, "elm", "K-1", "rejected")),
                arguments(
                        "duplicate-child",
                        oneGoodOrder().child(14, "alder", "K-1", 1).done(14, "alder", "K-1", "rejected")),
                arguments(
                        "bad-child-id",
                        oneGoodOrder().child(14, "elm", "K-0", 1).done(14, "elm", "K-0", "rejected")),
                arguments(
                        "limit-broken",
                        withL().fill(22, "birch", "L-1", 60, "0.52", "0.600001").report(30, "L", "cancelled", 60)),
                arguments(
                        "wrong-side-or-contract",
                        oneGoodOrder()
                                .venue(
                                        14,
                                        "elm",
                                        "order",
                                        "K-2",
                                        "'contract':'C0','side':'sell','size':1,'timeInForce':'ioc'")
                                .done(14, "elm", "K-2", "rejected")),
                arguments("ahead-of-venues", oneGoodOrder().report(12, "K", "working", 100)),
                arguments(
                        "filled-decreased",
                        oneGoodOrder().report(13, "K", "working", 100).report(14, "K", "working", 99)),
                arguments(
                        "filled-decreased",
                        oneGoodOrder().report(13, "K", "working", 100).read(14, 14, "K", "working", 0)),
                arguments("final-changed", oneGoodOrder().read(16, 17, "K", "working", 100)),
                arguments("final-changed", oneGoodOrder().report(16, "K", "cancelled", 100)),
                arguments("final-total", withLFilled60().report(30, "L", "cancelled", 59)),
                arguments("final-status", withLFilled60().report(30, "L", "filled", 60)),
                arguments("open-child", withL().report(30, "L", "cancelled", 0)),
                arguments("open-child", withL().report(30, "L", "cancelled", 0).done(31, "birch", "L-1", "cancelled")),
                arguments("not-final", withLFilled60().report(30, "L", "paused", 60)),
                arguments("late-final", withLFilled60().report(40_001, "L", "cancelled", 60)),
                arguments("orphan", oneGoodOrder().child(20, "elm", "M-1", 1)),
                arguments(
                        "orphan",
                        oneGoodOrder()
                                .inDoubt(19, "b", 5)
                                .child(20, "elm", "M-1", 1)
                                .child(20, "elm", "N-1", 1)),
                arguments(
                        "orphan",
                        oneGoodOrder()
                                .submit(19, "b", 5)
                                .client(19, "refused", "'key':'b'")
                                .child(20, "elm", "M-1", 1)),
                arguments("no-outcome", oneGoodOrder().submit(19, "b", 5)),
                arguments(
                        "order-untold",
                        oneGoodOrder()
                                .inDoubt(19, "b", 5)
                                .child(20, "elm", "M-1", 1)
                                .simulated()
                                .client(10_100, "end", "'open':0")),
                arguments("key-has-two-orders", oneGoodOrder().ack(16, "a", "M")),
                arguments(
                        "order-has-two-keys",
                        oneGoodOrder().submit(16, "b", 100).ack(17, "b", "K")),
                arguments("refused-yet-saved", oneGoodOrder().client(16, "refused", "'key':'a'")),
                arguments("order-denied", oneGoodOrder().client(16, "denied", "'orderId':'K','reason':'404'")),
                arguments("bad-record", oneGoodOrder().client(16, "report", "'orderId':")),
                arguments("bad-record", oneGoodOrder().report(16, "K", "asleep", 100)),
                arguments("bad-record", oneGoodOrder().ack(16, "never", "M")),
                arguments("bad-record", oneGoodOrder().submit(16, "a", 99)),
                arguments("bad-record", oneGoodOrder().done(16, "alder", "K-2", "filled")),
                arguments(
                        "bad-record",
                        withL().fill(22, "birch", "L-1", 30, "0.50", "0")
                                .fill(22, "birch", "L-1", 30, "0.50", "0")
                                .report(30, "L", "cancelled", 60)));
    }

    @ParameterizedTest(name = "{index}: {0}")
    @MethodSource("brokenRuns")
    void eachBrokenPromiseIsCaughtAndNothingElseIsBlamed(String kind, RunRecords records) {
        assertThat(kinds(records, Audit.Options.STRICT)).containsExactly(kind);
    }

    @Test
    void aFillAfterTheEndIsCaught() {
        RunRecords records = withL().report(30, "L", "cancelled", 0).fill(31, "birch", "L-1", 60, "0.50", "0");

        assertThat(kinds(records, Audit.Options.STRICT)).containsExactly("fill-after-final", "final-total");
    }

    @Test
    void whatOnlyLooksWrongPasses() {
        RunRecords records = withL().fill(22, "birch", "L-1", 60, "0.52", "0.60") // exactly at the limit
                .read(22, 25, "L", "cancelled", 60)
                .read(21, 26, "L", "working", 0) // asked before the other was heard
                .report(27, "L", "working", 0) // the stream, which the read overtook
                .child(23, "elm", "L-2", 40)
                .done(2_000, "elm", "L-2", "rejected") // late, and never live
                .inDoubt(40, "unanswered", 5)
                .child(41, "elm", "M-1", 5);

        assertThat(kinds(records, Audit.Options.STRICT)).isEmpty();
    }

    @Test
    void anOrphanGivesWayWhenAnotherFitsOnlyItsSubmit() {
        RunRecords records = oneGoodOrder()
                .inDoubt(20, "large", 50)
                .inDoubt(21, "small", 5)
                .child(22, "elm", "M-1", 5)
                .child(23, "elm", "N-1", 50)
                .fill(24, "elm", "N-1", 50, "0.50", "0");

        assertThat(kinds(records, Audit.Options.STRICT)).isEmpty();
    }

    @Test
    void pausedOrdersAndAClockThatIsOffPassOnlyWhenAllowed() {
        RunRecords records = withLFilled60().report(21, "L", "paused", 60);

        assertThat(kinds(records, Audit.Options.STRICT)).containsExactly("ahead-of-venues", "not-final");
        assertThat(kinds(records, new Audit.Options(true, 1000))).isEmpty();
        assertThat(Audit.of(folder, new Audit.Options(true, 1000)).pausedOrders())
                .containsExactly("L");
    }

    private List<String> kinds(RunRecords records, Audit.Options options) {
        return records.kinds(folder, options);
    }
}
