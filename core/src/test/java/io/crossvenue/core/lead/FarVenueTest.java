package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTD;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.ListedChild;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A's round trip is 400 ms, and it is cheaper than B. */
class FarVenueTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @CsvSource({
        "DEADLINE, false, 390, B", "DEADLINE, false, 410, A",
        "ORDERED, true, 390, B", "ORDERED, true, 410, A",
        "ORDERED, false, 190, B", "ORDERED, false, 210, A"
    })
    void anOrderAndItsQuoteCountOnlyAVenueThatAChildWouldReachInTime(
            Finality finality, boolean keepsExpiry, int millis, String venue) {
        shard = new TestShard(finality);
        shard.a.guarantees = keepsExpiry ? Guarantees.ALL.withExpiry(1).withImmediateExpiry(true) : Guarantees.ALL;
        learnTheTrip();
        shard.b.asks(5_100, 1_000_000);

        for (Terms terms : List.of(workingFor(millis), expiringIn(millis))) {
            assertThat(shard.leader.quote("T", "C", terms).legs())
                    .extracting(Quote.Leg::venue)
                    .containsExactly(venue);
            assertThat(venuesOf(shard.submit(terms))).containsExactly(venue);
        }
    }

    @Test
    void anOrderStopsWaitingForABrokenFeedInTimeToReachAFarVenue() {
        shard = new TestShard(Finality.DEADLINE);
        learnTheTrip();
        shard.b.asks(4_900, 1_000_000);
        shard.b.feedCatchesUp();
        shard.market.feed("B").broke();

        long order = shard.submit(workingFor(700));
        shard.waitMillis(700);

        assertThat(venuesOf(order)).containsExactly("A");
    }

    @Test
    void noChildRestsWhereItWouldArriveAfterTheExpiry() {
        learnTheTrip();

        long order = shard.submit(TestOrders.on("A", expiringIn(150)));
        shard.waitMillis(200);

        assertThat(venuesOf(order)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"90, 1", "110, 0"})
    void aLateCommitSendsNothingThatWouldArriveAfterTheExpiry(long commitMillis, int sent) {
        learnTheTrip();
        shard.a.orders.clear();
        shard.logStalled = true;
        shard.submit(TestOrders.on("A", expiringIn(300)));
        shard.waitMillis(commitMillis);

        shard.logStalled = false;
        shard.commit();

        assertThat(shard.a.orders).hasSize(sent);
    }

    @ParameterizedTest
    @CsvSource({"A, 0, 275, 200", "B, 0, 100, 99", "A, 1, 275, "})
    void aChildThatItsVenueWillNotEndIsCancelledInTimeForItsOwnTrip(
            String name, long expiryStepMicros, int restsUntilMillis, Integer cancelledByMillis) {
        ScriptedVenue venue = name.equals("A") ? shard.a : shard.b;
        venue.guarantees = Guarantees.ALL.withExpiry(expiryStepMicros);
        learnTheTrip();
        shard.a.asks(5_000, 0);
        venue.orders.clear();
        shard.submit(TestOrders.on(name, expiringIn(2_000)));
        venue.reports(ChildState.WORKING, 0);

        shard.waitMillis(2_000 - restsUntilMillis - 1);
        assertThat(venue.cancels).isEmpty();
        shard.waitMillis(restsUntilMillis + 1 - (cancelledByMillis == null ? 0 : cancelledByMillis));
        assertThat(venue.cancels).hasSize(cancelledByMillis == null ? 0 : 1);

        venue.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(1_000);
        assertThat(venue.orders).hasSize(1);
    }

    @Test
    void aVenueThatOnlyShortOrdersWantIsTriedAgainAfterAMinute() {
        learnTheTrip();
        shard.b.asks(5_100, 1_000_000);
        shard.waitMillis(60_000);

        assertThat(venuesOf(shard.submit(workingFor(150)))).containsExactly("A");
    }

    @ParameterizedTest
    @CsvSource({"5, A", "290, A", "310, B", "2000, B"})
    void aQuietVenueThatWasSlowIsMeasuredAgainWithinSeconds(long tripMillis, String venue) {
        learnTheTrip();
        shard.b.asks(5_100, 1_000_000);
        shard.a.onQuery = (queryId, afterSize) -> shard.time.after(
                tripMillis * 1_000_000,
                () -> shard.a.says(new VenueReport.Found(
                        shard.a.child().childId(),
                        shard.a.now(),
                        queryId,
                        shard.a.now(),
                        ChildState.FILLED,
                        100_00,
                        List.of(),
                        VenueReport.Trouble.NONE,
                        "")));
        shard.waitMillis(1_500);

        assertThat(venuesOf(shard.submit(workingFor(150)))).containsExactly(venue);
    }

    @Test
    void aQuietVenueIsAskedForAMinuteAtMost() {
        learnTheTrip();
        shard.waitMillis(60_000);
        shard.a.queries.clear();

        shard.waitMillis(60_000);

        assertThat(shard.a.queries).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeadersFirstReplyIsEnoughToCancelInTime(boolean isList) {
        shard.a.guarantees = Guarantees.ALL.withExpiry(0);
        for (int i = 0; i < 3; i++) {
            shard.submit(TestOrders.on("A", expiringIn(2_000)));
            if (isList) {
                shard.a.reports(ChildState.WORKING, 0);
            }
        }
        if (isList) {
            shard.newLeader();
            shard.waitMillis(400);
            shard.a.lists(
                    shard.a.orders.stream()
                            .map(child -> new ListedChild(child.childId(), "C.A", BUY, true, false, 0))
                            .toList(),
                    0,
                    0);
        } else {
            shard.waitMillis(400);
            shard.a.orders.forEach(child -> shard.a.tells(child.childId(), ChildState.WORKING));
        }

        shard.waitMillis(1_300);
        assertThat(shard.a.cancels).isEmpty();
        shard.waitMillis(100);
        assertThat(shard.a.cancels).hasSize(3);
    }

    private void learnTheTrip() {
        shard.a.asks(5_000, 1_000_000);
        for (int i = 0; i < 8; i++) {
            shard.buy(IOC);
            shard.waitMillis(400);
            shard.a.reports(ChildState.FILLED, 100, fill("x" + i, 100));
        }
    }

    private static Terms workingFor(int millis) {
        Terms terms = terms(BUY, 100, 5_200, IOC);
        return terms.with(terms.options().withWorkForMillis(millis));
    }

    private Terms expiringIn(int millis) {
        return new Terms(BUY, Outcome.YES, 100_00, 5_200, GTD, shard.time.wallMicros() + millis * 1_000L);
    }

    private List<String> venuesOf(long order) {
        return shard.order(order).children().stream().map(Child::venue).toList();
    }
}
