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
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A colleague sells 5,000 at 0.50 on A, and hides only the size behind it. B has plenty at 0.51. */
class SizeAheadTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void offerElsewhere() {
        shard.b.asks(5_100, 100_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5_000})
    void sizeAheadOfAColleagueIsTakenAndTheColleagueStays(long behind) {
        colleagueJoins(5_000);
        shows(10_000 + behind);

        buy(100);

        assertThat(takersOn(shard.a)).containsExactly(100_00L);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void takersTogetherAskForNoMoreThanIsAhead() {
        colleagueJoins(150);
        shows(10_150);

        buy(100);
        shard.a.reports(FILLED, 100, ScriptedVenue.fill("x", 100));
        long second = buy(100);

        assertThat(takersOn(shard.a)).containsExactly(100_00L, 50_00L);
        assertThat(takersOn(shard.b)).containsExactly(50_00L);
        assertThat(shard.order(second).arrival().passedOver())
                .extracting(PassedOver::why)
                .containsExactly(PassedOver.Why.OWN_ORDER_AHEAD);
    }

    @Test
    void aSlowTakerKeepsItsPartOfWhatIsAheadUntilItHasEnded() {
        colleagueJoins(100);
        shows(10_100);
        buy(100);
        shard.waitMillis(200);
        shard.a.feedCatchesUp();

        buy(100);

        assertThat(takersOn(shard.a)).containsExactly(100_00L);
    }

    @Test
    void sizeThatLeftIsTakenToHaveBeenAhead() {
        colleagueJoins(5_000);
        shows(5_060);
        shows(10_000);

        buy(100);

        assertThat(takersOn(shard.a)).containsExactly(60_00L);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void anotherColleaguesLeavingIsNoFallInTheSizeAhead() {
        colleagueJoins(100);
        long second = colleagueJoins(5_100);
        shows(15_100);
        shard.waitMillis(5);
        shard.cancel(second);
        shard.a.reports(CANCELLED, 0);
        shows(10_100);

        buy(100);

        assertThat(takersOn(shard.a)).containsExactly(100_00L);
    }

    @Test
    void theNextColleagueHasAPlaceOfItsOwn() {
        long first = colleagueJoins(0);
        VenueOrder front = shard.a.child();
        colleagueJoins(5_100);
        shows(15_100);
        shard.waitMillis(5);
        shard.cancel(first);
        tell(shard.a, front, CANCELLED, "");
        shows(10_100);

        buy(100);

        assertThat(takersOn(shard.a)).containsExactly(100_00L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whereATakerMightReachItTheColleagueStepsAsideAndIsChargedForNoPlace(boolean newLeader) {
        shard.a.guarantees = newLeader ? Guarantees.ALL : Guarantees.NONE;
        colleagueJoins(5_000);
        if (newLeader) {
            shard.newLeader();
        }

        buy(100);
        assertThat(takersOn(shard.a)).isEmpty();
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(takersOn(shard.a)).containsExactly(100_00L);
    }

    @Test
    void aTakerThatTheVenueStopsAtTheColleagueDoesNotTryAgain() {
        colleagueJoins(5_000);
        buy(100);

        tell(shard.a, shard.a.child(), CANCELLED, "self-trade");
        shows(10_000);

        assertThat(takersOn(shard.a)).containsExactly(100_00L);
        assertThat(takersOn(shard.b)).containsExactly(100_00L);
    }

    @Test
    void anOrderThatWaitsForAColleagueTakesTheSizeInFrontAtOnce() {
        shard.a.asks(4_900, 39);
        colleagueJoins(0);
        shard.a.asks(5_000, 105_000);

        buy(10_000);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.a.orders)
                .filteredOn(VenueOrder::immediate)
                .extracting(VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(4_900, 39_00L));
    }

    @Test
    void aColleagueStaysAsideWhileTheTakerIsInDoubtAboutTheSizeBehindIt() {
        shard.a.asks(5_000, 100);
        shard.submit(on("A", terms(SELL, 10, 4_900, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(4_900, 10);
        shard.a.feedCatchesUp();
        buy(10);
        shard.waitMillis(200);

        shard.a.answers(CANCELLED, 0);
        shard.waitMillis(20);
        shard.a.asks(4_900, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::side).containsExactly(SELL, BUY);
    }

    /** Returns the colleague's order. */
    private long colleagueJoins(long shown) {
        shows(shown);
        long order = shard.submit(on("A", terms(SELL, 5_000, 5_000, GTC)));
        shard.waitMillis(2);
        shard.a.reports(WORKING, 0);
        shows(shown + 5_000);
        return order;
    }

    private void shows(long size) {
        shard.a.asks(5_000, size);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);
    }

    private long buy(long size) {
        return shard.submit(terms(BUY, size, 5_200, IOC));
    }

    private static List<Long> takersOn(ScriptedVenue venue) {
        return venue.orders.stream()
                .filter(VenueOrder::immediate)
                .map(VenueOrder::sizeHundredths)
                .toList();
    }
}
