package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.Test;

class ClockStepTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void anOrderExpiresInTimeAfterSlowClocksAreSetRight() {
        shard.a.shows(true, 4_000, 10);
        shard.b.shows(true, 4_900, 10);
        shard.time.skewMicros = -60_000_000;
        restForTwoSeconds();
        shard.time.skewMicros = 0;
        shard.waitMillis(100);
        long order = restForTwoSeconds();

        shard.waitMillis(2_100);

        assertThat(shard.order(order).stop()).isNotNull();
    }

    private long restForTwoSeconds() {
        long expireAt = shard.time.trueMicros() + 2_000_000;
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTD, expireAt));
        shard.a.reports(ChildState.WORKING, 0);
        return order;
    }
}
