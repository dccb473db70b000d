package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Closes that must rest, since nobody bids their price. */
class RestingClosesTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final List<ModelVenue> venues =
            List.of(new ModelVenue(shard.a, shard, new Random(1), 0), new ModelVenue(shard.b, shard, new Random(1), 0));

    @BeforeEach
    void quote() {
        shard.a.shows(true, 4_900, 10);
        venues.forEach(venue -> venue.asks.put(5_100, 100L));
        runASecond();
    }

    @Test
    void anotherOrderOfItsTradersRestsWhereTheCloseNeedNotLeave() {
        hold(100, 100);
        long close = close(100);

        long other = shard.submit(TestOrders.terms(Side.SELL, 100, 5_200, TimeInForce.GTC));
        runASecond();

        assertThat(children(close)).containsExactly("A 100");
        assertThat(children(other)).containsExactly("B 100");
    }

    @Test
    void aPartThatIsTooSmallForItsVenueKeepsNoOtherPartFromResting() {
        shard.market.feed("A").publish(0, new ListingTerms(100, 20_00, Fees.FREE));
        hold(10, 8);

        long close = close(18);

        assertThat(children(close)).containsExactly("B 8");
        assertThat(shard.order(close).hold()).isEqualTo(Hold.BELOW_MIN_SIZE);
    }

    @Test
    void oneThatItsCapOnChildrenPausesSaysSo() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 1)));
        hold(100, -1);

        long close = close(200);

        assertThat(shard.order(close).status()).isEqualTo(Status.PAUSED);
        assertThat(shard.order(close).hold()).isEqualTo(Hold.CHILD_CAP);
    }

    private void hold(long onA, long onB) {
        shard.change(new DeskChange.Adjust(List.of(
                new Adjustment("a", "T", "C", "A", Sizes.of(onA), 5_000, 0, "", "ops", 0),
                new Adjustment("b", "T", "C", "B", Sizes.of(onB), 5_000, 0, "", "ops", 0))));
    }

    private long close(long size) {
        long close = shard.submit(
                TestOrders.terms(Side.SELL, size, 5_200, TimeInForce.GTC).with(OrderOptions.NONE.withReduceOnly(true)));
        runASecond();
        return close;
    }

    private void runASecond() {
        for (int ms = 0; ms < 1_000; ms++) {
            venues.forEach(ModelVenue::tick);
            shard.waitMillis(1);
        }
    }

    private List<String> children(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.venue() + " " + Sizes.text(child.intent().size()))
                .toList();
    }
}
