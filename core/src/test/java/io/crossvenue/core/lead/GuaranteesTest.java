package io.crossvenue.core.lead;

import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The router relies on no more than a venue's adapter guarantees. */
class GuaranteesTest {

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "DEADLINE"})
    void notFoundFreesNothingUnlessTheAdapterKeepsTheDesksFinality(Finality finality) {
        TestShard shard = new TestShard(finality);
        shard.a.guarantees = Guarantees.NONE;
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);
        shard.waitMillis(2_000);

        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);
        assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
        shard.a.guarantees = Guarantees.ALL;
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);

        assertThat(shard.order(order).children().get(0).state()).isEqualTo(ChildState.LOST);
    }

    @Test
    void aFenceIsCommittedWithItsChildAndReachesTheNextLeader() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.fence = "group-1";
        shard.a.asks(5_000, 100);
        long order = shard.buy(IOC);
        shard.a.fence = "group-2";

        shard.newLeader();

        assertThat(shard.a.child().fence()).isEqualTo("group-1");
        assertThat(VenueOrder.of(
                        shard.leader.ahead().orders().byNumber(order).terms(),
                        shard.leader.ahead().orders().byNumber(order).children().get(0)))
                .isEqualTo(shard.a.child());
    }
}
