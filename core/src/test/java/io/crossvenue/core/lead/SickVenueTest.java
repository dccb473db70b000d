package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A is a cent cheaper than B, and has been answering in 2 ms. */
class SickVenueTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void tradeForAWhile() {
        shard.a.asks(5_000, 1_000_000);
        shard.b.asks(5_100, 1_000_000);
        for (int i = 0; i < 64; i++) {
            fillOnA(TimeInForce.IOC, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {OrderOptions.UNSET, 0, 60_000})
    void aVenueThatHasTurnedSlowKeepsItsOrders(int workForMillis) {
        leaveUnanswered(10);
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.IOC, 0);

        long order = shard.submit(terms.with(terms.options().withWorkForMillis(workForMillis)));

        assertThat(venuesOf(order)).containsExactly("A");
    }

    @Test
    void anAnswerThatWasHeldUpFromBeforeDoesNotEndItsSilence() {
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(20);
        String child = shard.a.child().childId();
        long heldUp = shard.a.queries.get(shard.a.queries.size() - 2);
        shard.a.answers(ChildState.FILLED, 100, fill("asked", 100));
        leaveUnanswered(30);
        shard.waitMillis(200);
        long order = shard.buy(TimeInForce.IOC);

        shard.a.doesNotFind(child, heldUp, 0);
        shard.waitMillis(5);

        assertThat(venuesOf(order)).isEmpty();
    }

    @Test
    void aVenueThatHasStoppedAnsweringIsWaitedFor() {
        leaveUnanswered(30);
        shard.waitMillis(200);
        long order = shard.buy(TimeInForce.IOC);
        shard.waitMillis(1_000);
        assertThat(venuesOf(order)).isEmpty();

        shard.a.reports(ChildState.FILLED, 100, fill("late", 100));
        shard.waitMillis(5);

        assertThat(venuesOf(order)).containsExactly("A");
    }

    @ParameterizedTest
    @CsvSource({"200, A", "1900, A", "2100, B"})
    void aVenueThatHasDroppedItsSessionIsWaitedForAsLongAsABrokenFeed(int awayMillis, String venue) {
        shard.a.drop();
        long order = shard.buy(TimeInForce.IOC);
        shard.waitMillis(awayMillis);

        shard.a.logOn();
        shard.waitMillis(5);

        assertThat(venuesOf(order)).containsExactly(venue);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1_900})
    void soIsItsSizeBehindAColleague(int awayMillis) {
        shard.submit(TestOrders.on("A", TestOrders.terms(Side.SELL, 1, 4_900, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.drop();
        long order = shard.submit(TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.IOC));
        shard.waitMillis(awayMillis);

        shard.a.logOn();
        shard.waitMillis(5);
        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(venuesOf(order)).containsExactly("A");
    }

    @Test
    void aShortOrderDoesNotSpendItsTimeOnAVenueThatHasDroppedItsSession() {
        shard.a.drop();
        shard.waitMillis(200);
        Terms terms = TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.IOC);

        long order = shard.submit(terms.with(terms.options().withWorkForMillis(2_000)));

        assertThat(venuesOf(order)).containsExactly("B");
    }

    @ParameterizedTest
    @CsvSource({"stall, 5000", "feed, 2000", "rate, 5000"})
    void aCrowdStopsWaitingInTimeForTheOtherVenuesMessageLimit(String trouble, int workForMillis) {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("B", Finality.ORDERED, 100, 100, 0, Fees.FREE))));
        shard.a.feedCatchesUp();
        if (trouble.equals("stall")) {
            leaveUnanswered(30);
            shard.waitMillis(200);
        } else if (trouble.equals("feed")) {
            shard.market.feed("A").broke();
        } else {
            refuseForRate();
        }
        Terms terms = TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.IOC);
        for (int i = 0; i < 150; i++) {
            shard.submit(terms.with(terms.options().withWorkForMillis(workForMillis)));
        }

        for (int millis = 0, told = 0; millis < workForMillis; millis += 2) {
            if (trouble.equals("rate")) {
                refuseForRate();
            }
            for (; told < shard.b.orders.size(); told++) {
                shard.b.says(new VenueReport.Found(
                        shard.b.orders.get(told).childId(),
                        shard.b.now(),
                        0,
                        shard.b.now(),
                        ChildState.FILLED,
                        100_00,
                        List.of(fill("b" + told, 100)),
                        Trouble.NONE,
                        ""));
            }
            shard.waitMillis(2);
        }

        assertThat(shard.b.orders).hasSize(150);
    }

    @Test
    void noWaitIsGivenUpForAVenueWhoseFeePutsItPastTheLimit() {
        FeeSchedule fiveCents = new FeeSchedule(new FeeRates(0, 0, 50_000), FeeRates.FREE, 10, Rounding.UP);
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("B", Finality.ORDERED, 100, 50, 0, fiveCents))));
        shard.a.feedCatchesUp();
        shard.market.feed("A").broke();
        List<Long> orders = Stream.generate(() -> shard.submit(TestOrders.terms(Side.BUY, 1, 5_200, TimeInForce.IOC)))
                .limit(190)
                .toList();

        shard.waitMillis(1_000);

        assertThat(orders).noneMatch(order -> shard.order(order).isFinal());
    }

    @Test
    void aVenueThatStaysSilentIsOutOfReach() {
        leaveUnanswered(30);
        shard.waitMillis(5_000);

        assertThat(venuesOf(shard.buy(TimeInForce.IOC))).containsExactly("B");
    }

    @Test
    void aVenueThatRejectsMostChildrenKeepsANarrowLead() {
        shard.b.asks(5_100, 0);
        for (int i = 0; i < 20; i++) {
            shard.buy(TimeInForce.IOC);
            for (int tries = 0; tries < 3; tries++) {
                shard.waitMillis(2);
                shard.a.reports(ChildState.REJECTED, 0);
            }
        }
        shard.b.asks(5_100, 1_000_000);

        assertThat(venuesOf(shard.buy(TimeInForce.IOC))).containsExactly("A");
    }

    @Test
    void eachRoundOfRefusalsCutsTheMessageRateWhichThenGrowsBack() {
        shard.b.drop();
        for (int round = 0; round < 2; round++) {
            for (int refusal = 0; refusal < 3; refusal++) {
                shard.a.says(new VenueReport.Unclear("none", shard.a.now(), About.CANCEL, Trouble.RATE_LIMIT));
            }
            shard.waitMillis(3);
        }

        // The rate fell to 100 and then to 50. That gives 12 messages in this time, of which 11 are kept from children.
        shard.waitMillis(240);
        assertThat(childrenSentOf(50)).isEqualTo(1);

        shard.waitMillis(8_000);
        shard.a.logOn();
        assertThat(childrenSentOf(500)).isEqualTo(500);
    }

    @Test
    void refusalsThatAreReportedLateDoNotKeepOrdersFromAVenueThatHasRecovered() {
        long refusedMicros = shard.a.now();
        refuseForRate();
        shard.waitMillis(2_000);

        for (int late = 0; late < 10; late++) {
            shard.waitMillis(50);
            shard.a.says(new VenueReport.Unclear("none", refusedMicros, About.CANCEL, Trouble.RATE_LIMIT));
        }

        assertThat(childrenSentOf(50)).isEqualTo(50);
    }

    @Test
    void aCancelThatIsRefusedForItsRateGoesAgainAsSoonAsThereIsRoom() {
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 100, 4_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.cancel(order);

        shard.a.says(
                new VenueReport.Unclear(shard.a.child().childId(), shard.a.now(), About.CANCEL, Trouble.RATE_LIMIT));
        assertThat(shard.a.cancels).hasSize(1);
        shard.waitMillis(20);

        assertThat(shard.a.cancels).hasSize(2);
    }

    @Test
    void queriesDoNotPileUpAtAVenueThatHasStoppedReading() {
        childrenSentOf(200);
        shard.waitMillis(200);
        int before = shard.a.queries.size();

        shard.waitMillis(3_000);

        assertThat(shard.a.queries.size() - before).isBetween(55, 65);
    }

    @Test
    void queriesDoNotPileUpAtAVenueThatAnswersFarBehind() {
        childrenSentOf(200);
        for (int answered = 0; answered < 40; answered++) {
            shard.waitMillis(50);
            shard.a.doesNotFind("none", shard.a.queries.get(answered), 0);
        }

        // It may have 1,164 unread, has answered 40, and has had a trickle of about 60 at most.
        assertThat(shard.a.queries).hasSizeBetween(1_204, 1_265);
    }

    private void refuseForRate() {
        shard.a.says(new VenueReport.Unclear("none", shard.a.now(), About.CANCEL, Trouble.RATE_LIMIT));
    }

    private void fillOnA(TimeInForce timeInForce, long afterMillis) {
        assertThat(venuesOf(shard.buy(timeInForce))).containsExactly("A");
        shard.waitMillis(afterMillis);
        shard.a.reports(ChildState.FILLED, 100, fill("x" + shard.a.orders.size(), 100));
    }

    private void leaveUnanswered(int children) {
        childrenSentOf(children);
        shard.waitMillis(30);
    }

    private int childrenSentOf(int orders) {
        int before = shard.a.orders.size();
        for (int i = 0; i < orders; i++) {
            shard.buy(TimeInForce.IOC);
        }
        return shard.a.orders.size() - before;
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
