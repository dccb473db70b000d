package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.legacy.TombstoneReplay;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import org.junit.jupiter.api.Test;

class TombstoneReplayTest {
    private static final long MINUTE = 60_000_000;

    private final Ledger ledger = new Ledger(new OrderIds("K", 0), order -> {});

    @Test
    void anOldLogMovesTheClockAsItDidAndLeavesNothingBehind() {
        set("a", 3 * MINUTE, 0);
        set("a", 2 * MINUTE, 0);
        set("b", 5 * MINUTE, 4 * MINUTE - 1);
        assertThat(ledger.clockMicros()).isZero();

        set("c", 6 * MINUTE, 4 * MINUTE);
        assertThat(ledger.clockMicros()).isEqualTo(3 * MINUTE + 1);
        assertThat(ledger.smallParts().tombstones()).hasSize(2);

        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 4 * MINUTE);
        assertThat(ledger.smallParts().tombstones()).isEmpty();
    }

    private void set(String id, long staleAtMicros, long atMicros) {
        ledger.apply(
                new TombstoneCommand.SetTombstone(
                        new TombstoneReplay.Tombstone(new OrderKey("T", "C", id), staleAtMicros)),
                atMicros);
    }
}
