package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderBudgetTest {
    private static final long GIB = 1L << 30;
    private final Membership alone = new Membership(0, List.of(new Address("r0", 1)), 1, 1);

    @Test
    void aShardGetsAFifthOfTheHeapButNoMoreThanItsSnapshotCanHold() {
        assertThat(OrderBudget.of(2 * GIB, alone).bytesMax()).isEqualTo(2 * GIB / 5);
        assertThat(OrderBudget.of(64 * GIB, alone).bytesMax()).isEqualTo(GIB);
    }
}
