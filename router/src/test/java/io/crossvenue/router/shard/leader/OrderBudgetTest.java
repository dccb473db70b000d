package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OrderBudgetTest {
    private static final long GIB = 1L << 30;

    @Test
    void aShardGetsAFifthOfTheHeapButNoMoreThanItsSnapshotCanHold() {
        assertThat(OrderBudget.of(2 * GIB, 1).bytesMax()).isEqualTo(2 * GIB / 5);
        assertThat(OrderBudget.of(64 * GIB, 1).bytesMax()).isEqualTo(GIB);
    }
}
