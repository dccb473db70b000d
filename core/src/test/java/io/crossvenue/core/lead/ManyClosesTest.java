package io.crossvenue.core.lead;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Each decision for a close walks all of its trader's orders, so waking many closes holds the shard's thread. */
class ManyClosesTest {
    private static final int CLOSES = 100;
    private static final Terms CLOSE =
            new Terms(Side.SELL, Outcome.YES, 1_00, 7_000, TimeInForce.GTC, 0, OrderOptions.NONE.withReduceOnly(true));

    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    @ExpectedToFail(
            value = "YieldingCloses.changed wakes every close at each change of any of its trader's orders",
            withExceptions = MultipleFailuresError.class)
    void aBidThatChangesNothingForItsTradersClosesDoesNotWakeThemAll() {
        Adjustment held = new Adjustment("held", "T", "C", "A", Sizes.of(CLOSES), 5_000, 0, "", "ops", 0);
        shard.change(new DeskChange.Adjust(List.of(held)));
        for (int close = 0; close < CLOSES; close++) {
            shard.submit(CLOSE.with(CLOSE.options().withVenues(List.of("A"))));
            shard.a.reports(ChildState.WORKING, 0);
        }
        shard.entriesWanted = 0;

        shard.buy(TimeInForce.GTC);

        assertSoftly(promise ->
                promise.assertThat(shard.entriesWanted).as("orders woken").isLessThan(CLOSES));
    }
}
