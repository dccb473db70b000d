package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;
import java.util.List;
import org.junit.jupiter.api.Test;

class TombstonesTest {
    private static final long MINUTE = 60_000_000;

    private final Tombstones tombstones = new Tombstones(List.of());

    @Test
    void aFullTableRefusesUntilItsTombstonesHaveLapsed() {
        for (int i = 0; i < Tombstones.TOMBSTONES_MAX; i++) {
            assertThat(tombstones.set(tombstone("old" + i, 2 * MINUTE), 0)).isZero();
        }
        Tombstones.Tombstone next = tombstone("new", 5 * MINUTE);

        assertThatThrownBy(() -> tombstones.set(next, 3 * MINUTE - 1)).isInstanceOf(Refusal.class);
        assertThat(tombstones.all()).hasSize(Tombstones.TOMBSTONES_MAX);
        assertThat(tombstones.set(next, 3 * MINUTE)).isEqualTo(2 * MINUTE + 1);
        assertThat(tombstones.all()).containsExactly(next);
    }

    @Test
    void aTombstoneNeverMovesBack() {
        tombstones.set(tombstone("a", 3 * MINUTE), 0);
        tombstones.set(tombstone("a", 2 * MINUTE), 0);

        assertThat(tombstones.all()).containsExactly(tombstone("a", 3 * MINUTE));
    }

    private static Tombstones.Tombstone tombstone(String id, long staleAtMicros) {
        return new Tombstones.Tombstone(new OrderKey("T", "C", id), staleAtMicros);
    }
}
