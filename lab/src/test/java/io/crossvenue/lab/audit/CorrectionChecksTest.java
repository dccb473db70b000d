package io.crossvenue.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CorrectionChecksTest {
    @TempDir
    Path folder;

    @Test
    void aBustMustReachItsTraderOnceAndNoSooner() {
        assertThat(violations(told(busted(), 3_000, "filled", 100, 1, -100, false)))
                .isEmpty();
        assertThat(violations(busted())).singleElement().asString().contains("correction-missed");
        assertThat(violations(told(busted(), 3_000, "filled", 100, 2, -200, false)))
                .singleElement()
                .asString()
                .contains("correction-invented");
        assertThat(violations(told(busted(), 1_000, "filled", 100, 1, -100, false)))
                .singleElement()
                .asString()
                .contains("correction-invented");
    }

    @Test
    void aSettledChildMustEndAndItsExcessMustBeALateFill() {
        RunRecords right = told(settled().done(900, "alder", "S-1", "cancelled"), 950, "cancelled", 60, 1, 10, true);

        assertThat(violations(right)).isEmpty();
        assertThat(violations(settled().done(900, "alder", "S-1", "cancelled")))
                .singleElement()
                .asString()
                .contains("final-total", "shows 60", "venues have 70");
        assertThat(violations(told(settled(), 950, "cancelled", 60, 1, 10, true)))
                .singleElement()
                .asString()
                .contains("open-child");
    }

    @Test
    void aSettledOrderMayNotRunAheadOrInventALateFill() {
        assertThat(violations(told(corrected(), 300, "working", 60, 0, 0, true)))
                .singleElement()
                .asString()
                .contains("ahead-of-venues");
        assertThat(violations(told(corrected(), 600, "cancelled", 60, 1, 10, true)))
                .singleElement()
                .asString()
                .contains("correction-invented");
    }

    @Test
    void onlyTakingBackAnOperatorsFillExcusesASecondCorrectionForOneOfTheVenues() {
        assertThat(violations(replaced(3, 1))).isEmpty();
        assertThat(violations(replaced(5, 3))).singleElement().asString().contains("correction-invented");
        assertThat(violations(replaced(3, 0))).singleElement().asString().contains("correction-invented");
    }

    /** An operator books 60 as one fill. The venue had two, and the trader hears of these corrections. */
    private static RunRecords replaced(int corrections, int unconfirmed) {
        return RunRecords.oneGoodOrder()
                .order(20, "S", 100)
                .child(22, "alder", "S-1", 100)
                .fill(400, "alder", "S-1", 40, "0.49", "0")
                .fill(401, "alder", "S-1", 20, "0.50", "0")
                .done(402, "alder", "S-1", "cancelled")
                .client(
                        900,
                        "report",
                        "'orderId':'S','status':'cancelled','filled':60,'byHand':true,'corrections':%d,'unconfirmed':%d"
                                .formatted(corrections, unconfirmed));
    }

    @Test
    void aRecentFillExcusesOnlyItself() {
        RunRecords recent = corrected().child(23, "alder", "S-2", 30).fill(15_000, "alder", "S-2", 30, "0.50", "0");
        assertThat(violations(recent)).isEmpty();
        assertThat(violations(settled()
                        .fill(15_000, "alder", "S-1", 5, "0.50", "0")
                        .done(15_001, "alder", "S-1", "cancelled")))
                .singleElement()
                .asString()
                .contains("final-total", "shows 60");
    }

    @Test
    void anOrderThatWasSettledLateIsStillChecked() {
        RunRecords records = RunRecords.oneGoodOrder()
                .order(20, "S", 100)
                .child(22, "alder", "S-1", 100)
                .fill(400, "alder", "S-1", 60, "0.50", "0");
        assertThat(violations(told(records, 15_000, "cancelled", 0, 0, 0, true)))
                .asString()
                .contains("final-total", "open-child");
    }

    @Test
    void aSettledChildCrossesTheDeskUnlessAVenueWithNoFinalityDeniedItFirst() {
        assertThat(violations(crossed(true))).singleElement().asString().contains("desk-crossed");
        assertThat(violations(denied(crossed(false))))
                .singleElement()
                .asString()
                .contains("desk-crossed");
        assertThat(violations(denied(crossed(true)))).isEmpty();
    }

    @Test
    void aSlowAnswerDoesNotTakeBackAPauseThatWasStreamedSince() {
        assertThat(violations(paused().read(20, 600, "P", "working", 0))).isEmpty();
        assertThat(violations(paused().read(550, 600, "P", "working", 0)))
                .singleElement()
                .asString()
                .contains("not-final");
    }

    private static RunRecords paused() {
        return withFinality(true)
                .order(20, "P", 100)
                .venue(400, "alder", "query", "P-1", "")
                .report(500, "P", "paused", 0);
    }

    private static RunRecords withFinality(boolean none) {
        return RunRecords.oneGoodOrder().client(0, "run", "'timedFrom':0,'timedUntil':10000000,'mayPause':" + none);
    }

    /** The settled bid S-1 and the offer O-1 rest at one price. */
    private static RunRecords crossed(boolean noFinality) {
        String child = "'contract':'C0','side':'%s','price':'0.50','size':100,'timeInForce':'gtc'";
        RunRecords records = withFinality(noFinality)
                .order(20, "S", 100)
                .client(
                        20,
                        "submit",
                        "'key':'O','side':'sell','contract':'C0','size':100,'limit':'0.40','timeInForce':'gtc'")
                .ack(21, "O", "O")
                .venue(22, "alder", "order", "S-1", child.formatted("buy"))
                .venue(600, "birch", "order", "O-1", child.formatted("sell"))
                .venue(601, "birch", "rest", "O-1", "'size':100")
                .venue(700, "alder", "rest", "S-1", "'size':100")
                .done(800, "alder", "S-1", "cancelled")
                .done(800, "birch", "O-1", "cancelled")
                .report(900, "O", "cancelled", 0);
        return told(records, 500, "cancelled", 0, 0, 0, true);
    }

    private static RunRecords denied(RunRecords records) {
        return records.venue(510, "alder", "cancel", "S-1", "'reason':'unknown-order'")
                .venue(520, "alder", "query", "S-1", "'reason':''");
    }

    private static RunRecords busted() {
        return RunRecords.oneGoodOrder().venue(2_000, "alder", "bust", "K-1", "'execId':'e13','size':100");
    }

    /** The venue fills 60, an operator books them, and the venue fills 10 more. */
    private static RunRecords settled() {
        RunRecords records = RunRecords.oneGoodOrder()
                .order(20, "S", 100)
                .child(22, "alder", "S-1", 100)
                .fill(400, "alder", "S-1", 60, "0.50", "0");
        return told(records, 500, "cancelled", 60, 0, 0, true).fill(800, "alder", "S-1", 10, "0.50", "0");
    }

    private static RunRecords corrected() {
        return told(settled().done(900, "alder", "S-1", "cancelled"), 950, "cancelled", 60, 1, 10, true);
    }

    private static RunRecords told(
            RunRecords records, long ms, String status, long filled, int corrections, long change, boolean byHand) {
        return records.client(
                ms,
                "report",
                "'orderId':'%s','status':'%s','filled':%d,'corrections':%d,'sizeChange':%d,'byHand':%b"
                        .formatted(byHand ? "S" : "K", status, filled, corrections, change, byHand));
    }

    private List<?> violations(RunRecords records) {
        return Audit.of(records.client(20_000, "end", "'version':1").writeTo(folder))
                .violations();
    }
}
