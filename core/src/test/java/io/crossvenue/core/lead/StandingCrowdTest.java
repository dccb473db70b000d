package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.Side.SELL;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.venue.VenueOrder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The messages that a standing book costs each second have a bound, so the rest of the leader's time is left to new orders. */
@Tag("slow")
class StandingCrowdTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);

    private int cancels;

    /** Each taker would save $200 by passing the crowd. If each did, 20,000 or 160,000 children would move. */
    @ParameterizedTest
    @ValueSource(ints = {100, 800})
    void aStreamOfTakersMovesOnlySoManyColleagues(int colleagues) {
        restInFrontOfTheBestOffer(colleagues);

        takeForTenSeconds();

        assertThat(cancels).isBetween(2_500, 4_500);
    }

    @Test
    void aCrowdStepsAsideCheaplyAgainOnceTheTakersHaveStopped() {
        restInFrontOfTheBestOffer(100);
        takeForTenSeconds();
        assertThat(cancelsFor(300)).isZero();

        for (int i = 0; i < 200; i++) {
            pass(50);
        }

        assertThat(cancelsFor(300)).isEqualTo(100);
    }

    @Test
    void anOrderThatHasMovedRestsAgainAndLeavesTheCrumbs() {
        long order = shard.restOnA();
        shard.b.asks(5_000, 20);
        shard.waitMillis(1);
        shard.a.reports(CANCELLED, 0);

        shard.b.asks(5_100, 3);
        shard.waitMillis(1);
        shard.b.reports(FILLED, 20, ScriptedVenue.fill("x", 20));

        assertThat(shard.order(order).children())
                .extracting(child -> child.intent().size())
                .containsExactly(100_00L, 20_00L, 80_00L);
    }

    @Test
    void whileManyOrdersAreMovingSmallSizeIsLeftToGather() {
        for (int i = 0; i < 20; i++) {
            shard.restOnA();
        }
        shard.waitMillis(1_010);
        shard.b.asks(5_000, 810);
        shard.waitMillis(30);
        assertThat(shard.a.cancels).hasSize(8);

        shard.b.asks(5_000, 850);
        shard.waitMillis(30);
        assertThat(shard.a.cancels).hasSize(9);
    }

    private void restInFrontOfTheBestOffer(int colleagues) {
        shard.a.asks(5_500, 10_000_000);
        shard.b.asks(5_600, 10_000_000);
        for (int i = 0; i < colleagues; i++) {
            shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        }
        pass(1);
    }

    private void takeForTenSeconds() {
        for (int i = 0; i < 200; i++) {
            cancelsFor(20_000);
        }
    }

    private int cancelsFor(long size) {
        int before = cancels;
        long taker = shard.submit(terms(BUY, size, 6_000, IOC));
        pass(50);
        assertThat(shard.order(taker).filled()).isEqualTo(Sizes.of(size));
        return cancels - before;
    }

    private void pass(long millis) {
        answerAll(shard.a);
        answerAll(shard.b);
        shard.waitMillis(millis);
        shard.a.feedCatchesUp();
        shard.b.feedCatchesUp();
    }

    private void answerAll(ScriptedVenue venue) {
        venue.answersEveryQuery();
        while (!venue.cancels.isEmpty() || !venue.orders.isEmpty()) {
            if (!venue.cancels.isEmpty()) {
                cancels++;
                tell(venue, venue.cancels.remove(0), CANCELLED, "");
                continue;
            }
            int last = venue.orders.size() - 1;
            VenueOrder child = venue.child();
            if (child.immediate()) {
                long size = child.sizeHundredths();
                venue.reports(FILLED, size / Sizes.ONE, new Execution(child.childId(), child.price(), size, 0));
            } else {
                venue.reports(WORKING, 0);
            }
            venue.orders.remove(last);
        }
    }
}
