package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A colleague sells 1 at 0.50 on B, and the order wants what is behind it only once it has stopped waiting for better. */
class LateSteppingAsideTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private VenueOrder colleague;

    @BeforeEach
    void rest() {
        shard.submit(on("B", terms(Side.SELL, 1, 5_000, TimeInForce.GTC)));
        colleague = shard.b.child();
        shard.waitMillis(4);
        shard.b.reports(ChildState.WORKING, 0);
        shard.b.asks(5_000, 1);
        shard.b.feedCatchesUp();
    }

    @ParameterizedTest
    @ValueSource(ints = {600, 1_000, 1_500})
    void anOrderThatWaitedForAFeedInVainStillGetsPast(int workForMillis) {
        shard.b.asks(5_200, 1_000);
        breakACheaperFeed();

        shard.submit(working(1_000, workForMillis));
        confirmCancelsFor(workForMillis);

        assertThat(takersOn(shard.b)).containsExactly(1_000_00L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sizeThatComesNearTheOrdersEndIsReached(boolean immediate) {
        long expiry = shard.time.wallMicros() + 6_000_000;
        shard.submit(
                immediate
                        ? working(1_000, 6_000)
                        : on("B", new Terms(Side.BUY, Outcome.YES, 1_000_00, 6_000, TimeInForce.GTD, expiry)));
        if (!immediate) {
            shard.b.reports(ChildState.WORKING, 0);
        }
        restFor(immediate ? 5_600 : 4_200);

        shard.b.asks(5_200, 1_000);
        confirmCancelsFor(400);

        assertThat(takersOn(shard.b)).containsExactly(1_000_00L);
    }

    @Test
    void ifTheCancelIsNotConfirmedTimeIsLeftForADearerVenue() {
        shard.submit(working(1_000, 6_000));
        restFor(5_600);
        shard.b.asks(5_200, 1_000);
        shard.a.asks(5_900, 1_000);

        shard.waitMillis(220);

        assertThat(shard.b.cancels).contains(colleague);
        assertThat(takersOn(shard.a)).containsExactly(1_000_00L);
    }

    @Test
    void soItIsForAnOrderThatExpiresSoon() {
        shard.b.asks(5_200, 1_000);
        shard.a.asks(5_900, 1_000);

        shard.submit(
                new Terms(Side.BUY, Outcome.YES, 1_000_00, 6_000, TimeInForce.GTD, shard.time.wallMicros() + 600_000));
        shard.waitMillis(320);

        assertThat(shard.b.cancels).contains(colleague);
        assertThat(takersOn(shard.a)).containsExactly(1_000_00L);
    }

    @ParameterizedTest
    @ValueSource(ints = {5_900, 9_000})
    void sizeBehindTheColleagueIsAwaitedWhileItsFeedIsBroken(int otherPrice) {
        shard.b.asks(5_200, 1_000);
        shard.a.asks(otherPrice, 1_000);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();

        shard.submit(terms(Side.BUY, 1_000, 6_000, TimeInForce.IOC));
        restFor(500);
        shard.market.feed("B").reset(0, Book.State.OPEN);
        shard.b.asks(5_000, 1);
        shard.b.asks(5_200, 1_000);
        shard.b.feedCatchesUp();
        confirmCancelsFor(100);

        assertThat(takersOn(shard.a)).isEmpty();
        assertThat(takersOn(shard.b)).containsExactly(1_000_00L);
    }

    @Test
    void aCrowdStopsWaitingInTimeForAVenueWhoseSizeIsBehindTheColleague() {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("B", Finality.ORDERED, 100, 50, 0, Fees.FREE))));
        shard.b.asks(5_200, 400_000);
        breakACheaperFeed();

        for (int order = 0; order < 60; order++) {
            shard.submit(working(100, 1_500));
        }
        confirmCancelsFor(300);

        assertThat(takersOn(shard.b)).isNotEmpty();
    }

    private void breakACheaperFeed() {
        shard.a.asks(4_900, 400_000);
        shard.a.feedCatchesUp();
        shard.market.feed("A").broke();
    }

    private void restFor(int millis) {
        for (int waited = 0; waited < millis; waited += 4) {
            shard.waitMillis(4);
            shard.b.answersEveryQuery();
        }
    }

    private void confirmCancelsFor(int millis) {
        for (int waited = 0, told = 0; waited < millis; waited += 2) {
            shard.waitMillis(2);
            for (; told < shard.b.cancels.size(); told++) {
                tell(shard.b, shard.b.cancels.get(told), ChildState.CANCELLED, "requested");
            }
        }
    }

    private static Terms working(long size, int millis) {
        Terms terms = terms(Side.BUY, size, 6_000, TimeInForce.IOC);
        return terms.with(terms.options().withWorkForMillis(millis));
    }

    private static List<Long> takersOn(ScriptedVenue venue) {
        return venue.orders.stream()
                .filter(VenueOrder::immediate)
                .map(VenueOrder::sizeHundredths)
                .toList();
    }
}
