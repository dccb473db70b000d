package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The feed can show a child's trade before its report has come. */
class SharedLevelTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void sizeThatIsBothGoneAndClaimedIsNotLostToTheNextOrder() {
        shard.a.asks(5_000, 200);
        shard.buy(TimeInForce.IOC);
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);
        assertThat(shard.a.orders).hasSize(1);

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::size).containsExactly(100L, 100L);
    }

    @Test
    void anOrderWhoseChildWasOvertakenGetsTheSizeThatTheOtherLeft() {
        shard.a.asks(5_000, 100);
        shard.a.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        String overtaken = shard.a.child().childId();
        shard.buy(TimeInForce.IOC);
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.tells(overtaken, ChildState.CANCELLED);

        shard.a.asks(5_000, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_000, 5_100, 5_100);
    }

    @Test
    void anOrderDoesNotWaitForALevelThatIsSimplyAllClaimed() {
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);

        assertThat(shard.order(shard.buy(TimeInForce.IOC)).isFinal()).isTrue();
    }

    @Test
    void aChildIsTheDesksOwnUntilTheFeedHasShownItsEnd() {
        long order = shard.restOnA();
        shard.waitMillis(5);
        assertThat(ownBid()).isEqualTo(100);

        shard.cancel(order);
        shard.a.reports(ChildState.CANCELLED, 0);
        assertThat(ownBid()).isEqualTo(100);

        shard.a.feedCatchesUp();
        assertThat(ownBid()).isZero();
    }

    /** A leader and a standby must agree on it. */
    private long ownBid() {
        List<Long> seen = Stream.of(shard.leader, shard.standby)
                .map(each -> each.ownSizes("C", shard.time.wallMicros())
                        .at(shard.market.books("C").get(0), Side.BUY, 5_200))
                .distinct()
                .toList();
        assertThat(seen).hasSize(1);
        return seen.get(0);
    }
}
