package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A is a {@code deadline} venue that has been answering in 2 ms, and is far cheaper than B. */
class LateChildrenTest {
    private final TestShard shard = new TestShard(Finality.DEADLINE);

    @BeforeEach
    void tradeForAWhile() {
        shard.a.asks(5_000, 1_000_000);
        shard.b.asks(7_000, 1_000_000);
        for (int i = 0; i < 40; i++) {
            shard.buy(IOC);
            shard.waitMillis(2);
            shard.a.reports(ChildState.FILLED, 100, fill("x" + i, 100));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "GTC"})
    void anOrderStaysWithTheVenueUntilItsNewDelayIsLearned(TimeInForce timeInForce) {
        long order = shard.submit(terms(BUY, 100, 8_000, timeInForce));

        refuseAfter(300, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "A");
        assertThat(shard.a.child().lastEntryMicros()).isGreaterThan(shard.a.now() + 300_000);
    }

    @Test
    void aVenueThatEveryChildReachesTooLateIsLeftInTheEnd() {
        long order = shard.submit(terms(BUY, 100, 8_000, IOC));

        refuseAfter(100, 3);
        refuseAfter(500, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "A", "A", "A", "B");
    }

    @Test
    void childrenThatAreRejectedInTimeAreTheVenuesFailures() {
        long order = shard.submit(terms(BUY, 100, 8_000, IOC));

        refuseAfter(1, 3);

        assertThat(venuesOf(order)).containsExactly("A", "A", "A", "B");
    }

    private void refuseAfter(long millis, int children) {
        for (int i = 0; i < children; i++) {
            shard.waitMillis(millis);
            shard.a.reports(ChildState.REJECTED, 0);
        }
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
