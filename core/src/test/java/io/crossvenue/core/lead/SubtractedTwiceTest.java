package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import org.junit.jupiter.api.Test;

/** A's feed already shows that a child of the desk's has gone. Other firms bid 0.43 there, and B bids only 0.42. */
class SubtractedTwiceTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final ScriptedVenue a = shard.a;

    @Test
    void aBidThatExpiredLongBeforeItsOrderHidesNothing() {
        ownBidExpiresBeforeItsOrder(500);

        assertGoesToA(sell());
    }

    @Test
    void aBidThatExpiredJustBeforeItsOrderHidesNothing() {
        ownBidExpiresBeforeItsOrder(50);

        assertGoesToA(sell());
    }

    @Test
    void aRefillIsTakenOnceTheEarlierTakerHasReported() {
        levelIsTakenAndRefilled(65);
        earlierTakerReports();

        assertGoesToA(sell());
    }

    @Test
    void aRefillIsTakenThoughTheEarlierTakersReportIsLate() {
        levelIsTakenAndRefilled(65);
        long order = sell();
        earlierTakerReports();

        assertGoesToA(order);
    }

    @Test
    void soIsTheRefillOfALevelThatWasOnlyPartlyTaken() {
        levelIsTakenAndRefilled(80);
        long order = sell();
        earlierTakerReports();
        shard.waitMillis(60);

        assertThat(shard.order(order).children()).extracting(Child::venue).containsOnly("A");
    }

    /** A keeps expiries in whole seconds, so the child ends at 2 s. */
    private void ownBidExpiresBeforeItsOrder(long millis) {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        feedShows(65);
        long expireAt = ManualTime.START_MICROS + (2_000 + millis) * 1_000;
        shard.submit(on("A", new Terms(Side.BUY, Outcome.YES, 1_000_00, 4_300, TimeInForce.GTD, expireAt)));
        a.reports(ChildState.WORKING, 0);
        feedShows(1_065);
        shard.waitMillis(2_000);
        a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(30);
        feedShows(65);
    }

    private void levelIsTakenAndRefilled(long shown) {
        for (int trip = 0; trip < 20; trip++) {
            feedShows(65);
            sell();
            shard.waitMillis(200);
            a.reports(ChildState.FILLED, 65, ScriptedVenue.fill("trip" + trip, 65));
        }
        feedShows(shown);
        sell();
        shard.waitMillis(10);
        feedShows(shown - 65);
        shard.waitMillis(20);
        feedShows(shown);
        shard.waitMillis(120);
        a.feedCatchesUp();
    }

    /** It followed the 20 children that taught the leader A's round trip. */
    private void earlierTakerReports() {
        a.tells(a.orders.get(20).childId(), ChildState.FILLED, 65, ScriptedVenue.fill("late", 65));
        a.feedCatchesUp();
    }

    private void feedShows(long size) {
        a.shows(true, 4_300, size);
        a.feedCatchesUp();
    }

    private long sell() {
        shard.b.shows(true, 4_200, 500);
        return shard.submit(terms(Side.SELL, 65, 4_000, TimeInForce.IOC));
    }

    /** The order may first wait for a doubt to be settled. */
    private void assertGoesToA(long order) {
        shard.waitMillis(50);
        a.feedCatchesUp();
        shard.waitMillis(10);

        assertThat(shard.order(order).children()).extracting(Child::venue).containsExactly("A");
    }
}
