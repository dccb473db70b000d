package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the next leader on a replica does for an order at which earlier ones threw. */
class FailedOrdersTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void itsChildIsCancelledAndItsFillsAreBooked(int failures) {
        long order = restingAfter(failures);

        shard.a.reports(ChildState.CANCELLED, 30, new Execution("e1", 5_200, 30_00, 0));

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).filled()).isEqualTo(30_00);
    }

    @Test
    void ifEvenItsReportsFailItsChildIsLeftToAnOperator() {
        long order = restingAfter(3);

        shard.a.reports(ChildState.CANCELLED, 0);
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.waitMillis(2_000);
        shard.settle(order, false);
        shard.waitMillis(10);
        shard.a.answers(ChildState.CANCELLED, 0);

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    private long restingAfter(int failures) {
        long order = shard.restOnA();
        for (int i = 0; i < failures; i++) {
            shard.failures.ended(catchThrowable(() -> shard.failures.at(shard.order(order), () -> {
                throw new IllegalStateException("a planted bug");
            })));
        }
        shard.restartOnEmptyBooks();
        shard.waitMillis(10);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.ROUTER_ERROR);
        assertThat(shard.a.cancels).isNotEmpty();
        return order;
    }
}
