package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A starved or paused leader can go on taking commands long after the first that it has yet to log. */
class EntryStampsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(longs = {51, 1_200})
    void aFillIsNotStampedWithTheTimeOfAnOlderCommand(long stalledMillis) {
        long order = shard.restOnA();
        stall(stalledMillis);

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));

        assertThat(shard.order(order).fills().get(0).atMicros()).isEqualTo(shard.time.wallMicros());
        assertThat(shard.order(order)).isEqualTo(shard.leader.ahead().orders().byNumber(order));
    }

    @Test
    void aNewOrderAndItsFirstChildHaveTheTimeOfTheirArrival() {
        shard.a.asks(5_000, 100);
        stall(200);

        Order order = shard.order(shard.buy(TimeInForce.IOC));

        assertThat(order.createdAtMicros()).isEqualTo(shard.time.wallMicros());
        assertThat(order.children().get(0).createdAtMicros()).isEqualTo(shard.time.wallMicros());
    }

    @Test
    void anOrderThatExpiredDuringTheStallIsRefused() {
        Terms terms =
                new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTD, shard.time.wallMicros() + 100_000);
        stall(200);

        assertThatThrownBy(() -> shard.submit(terms)).hasMessageContaining("expireAt is in the past");
    }

    @Test
    void commandsThatComeCloseTogetherShareATime() {
        long order = shard.restOnA();
        long firstMicros = shard.time.wallMicros();
        stall(3);

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));

        assertThat(shard.order(order).fills().get(0).atMicros()).isEqualTo(firstMicros);
    }

    private void stall(long millis) {
        assertThat(shard.leader.propose(new ShardCommand.Alert("B", "B is slow")))
                .isTrue();
        shard.time.advance(millis, () -> {});
    }
}
