package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlowVenueTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void aVenueThatHasStoppedReadingGetsNoMoreChildrenAlthoughItStillReportsFills() {
        shard.restOnA();
        String resting = shard.a.child().childId();
        shard.a.asks(5_000, 1_000_000);
        shard.b.asks(5_100, 1_000_000);

        for (int filled = 1; filled <= 50; filled++) {
            shard.buy(TimeInForce.IOC);
            shard.a.says(new VenueReport.Found(
                    resting,
                    shard.a.now(),
                    0,
                    shard.a.now(),
                    ChildState.WORKING,
                    Sizes.of(filled),
                    List.of(fill("x" + filled, 1)),
                    Trouble.NONE,
                    ""));
            shard.waitMillis(10);
        }
        assertThat(shard.a.orders).hasSizeLessThan(25);

        shard.a.reports(ChildState.FILLED, 100, fill("y", 100));
        long newest = shard.buy(TimeInForce.IOC);
        // The orders that have waited for the venue go first.
        assertThat(shard.a.orders).hasSize(1 + 50 + 1);
        assertThat(shard.a.child().childId())
                .isEqualTo(shard.order(newest).children().get(0).id());
    }
}
