package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every clock is right, and every message takes a while. */
class SlowLinksTest {
    private static final long DELAY_MICROS = 200_000;

    private final Routers routers = Routers.trading(1);

    @Test
    void anOrderThatIsLateByLessThanTheDelayDoesNotEnter() {
        Conditions calm = Conditions.CALM;
        for (long delay = 10_000; delay <= DELAY_MICROS; delay += 10_000) {
            routers.world.setConditions(
                    new Conditions(Delay.micros(delay, delay + 50), calm.handoff(), calm.worker(), calm.sync(), 0));
            routers.runFor(1_000);
        }
        long enterBy = routers.world.wallMicros() - DELAY_MICROS / 2;
        Terms late = Routers.buy(1).with(OrderOptions.NONE.withEnterByMicros(enterBy));

        CompletableFuture<Front.Accepted> answer = routers.leader().send(front -> front.submit(key("late"), late));
        boolean entered = routers.result(answer.handle((accepted, refusal) -> accepted != null));

        assertThat(entered).isFalse();
    }
}
