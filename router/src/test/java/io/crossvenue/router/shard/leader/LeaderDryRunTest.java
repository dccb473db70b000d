package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import java.util.Collection;
import org.junit.jupiter.api.Test;

class LeaderDryRunTest {
    /** If its orders were refused or held, the run would quietly leave the leader's code cold. */
    @Test
    void itsOrdersAreSplitRoutedAgainRestedAndCancelled() {
        int orders = LeaderDryRun.TERMS * LeaderDryRun.ORDERS_PER_TERM;

        Collection<Order> finished = LeaderDryRun.run().orders().finished();

        assertThat(finished.stream()
                        .filter(order -> order.status() == Status.FILLED
                                && order.children().size() > 2))
                .hasSizeGreaterThan(orders / 2);
        assertThat(finished.stream().filter(order -> !order.terms().immediate()))
                .hasSizeGreaterThan(orders / 5)
                .allMatch(order ->
                        order.status() == Status.CANCELLED && !order.children().isEmpty());
    }
}
