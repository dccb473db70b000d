package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.Test;

class DeskBehindTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void anOpenOrderSendsNoChildUntilTheDeskHasCaughtUp() {
        shard.deskCaughtUp = false;
        shard.a.asks(5_000, 100);
        long order = shard.buy(TimeInForce.GTC);
        shard.waitMillis(1_000);
        assertThat(shard.order(order).children()).isEmpty();

        shard.deskCaughtUp = true;
        shard.waitMillis(100);

        assertThat(shard.order(order).children()).hasSize(1);
    }
}
