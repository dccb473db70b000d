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

    private static RunRecords busted() {
        return RunRecords.oneGoodOrder().venue(2_000, "alder", "bust", "K-1", "'execId':'e13','size':100");
    }

    /** An operator books 60, and the venue fills 70 afterwards. */
    private static RunRecords settled() {
        RunRecords records = RunRecords.oneGoodOrder().order(20, "S", 100).child(22, "alder", "S-1", 100);
        return told(records, 500, "cancelled", 60, 0, 0, true).fill(800, "alder", "S-1", 70, "0.50", "0");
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
