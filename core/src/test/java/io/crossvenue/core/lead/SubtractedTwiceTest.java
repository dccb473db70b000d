package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void aBidWhoseExpiryIsNeverReportedHidesNothing() {
        ownBidRestsUntilItsExpiry(1_000, 900);
        feedShows(65);
        long order = sell();
        shard.waitMillis(5);
        assertThat(a.queried).containsExactly(firstChild());

        a.answers(ChildState.CANCELLED, 0);

        assertGoesToA(order);
    }

    /** The level could still hold the bid, so only the time says that it has gone. */
    @Test
    void norDoesASmallOneWhoseExpiryIsReportedLate() {
        ownBidRestsUntilItsExpiry(60, 900);
        long at = a.now();
        feedShows(65);
        long order = sell();
        shard.waitMillis(5);

        a.says(new VenueReport.Found(
                firstChild(), at, 0, at, ChildState.CANCELLED, 0, List.of(), VenueReport.Trouble.NONE, ""));

        assertAllGoesToA(order, 65);
    }

    @Test
    void norDoesOneWhoseFillIsNotReported() {
        ownBidRests(1_000);
        feedShows(0);
        feedShows(65);
        long order = sell();
        shard.waitMillis(5);
        assertThat(a.queried).containsExactly(firstChild());

        a.answers(ChildState.FILLED, 1_000, new Execution("late", 4_300, 1_000_00, 0));

        assertGoesToA(order);
    }

    @Test
    void anOrderGoesOnOnceTheVenueSaysThatTheBidIsWhole() {
        ownBidRests(1_000);
        feedShows(65);
        sell();
        shard.waitMillis(5);

        a.answersEveryQuery();
        shard.waitMillis(5);

        assertThat(shard.b.orders).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {40, 65, 70})
    void aRefillInTheSameUpdateAsTheTakeIsTaken(long refill) {
        earlierTakerLeaves(65);
        feedShows(refill);
        long order = sell(40);
        earlierTakerReports();

        assertAllGoesToA(order, 40);
    }

    @Test
    void aChangeFromBeforeTheTakerLeftPutsNothingInDoubt() {
        earlierTakerLeaves(65);
        a.shows(true, 4_300, 60);
        shard.market.feed("A").caughtUp(a.now() - 15_000);
        a.feedCatchesUp();

        assertThat(shard.order(sell()).children()).extracting(Child::venue).containsExactly("B");
    }

    @Test
    void sizeThatComesWhileTheDesksBidIsOnItsWayIsTaken() {
        ownBid(50);
        shard.waitMillis(5);
        feedShows(65);
        long order = sell();

        a.tells(firstChild(), ChildState.REJECTED);

        assertAllGoesToA(order, 65);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "50, true", "65, false", "65, true"})
    void soIsSizeThatComesWhileItIsLeaving(long size, boolean inOneUpdate) {
        shard.cancel(ownBidRests(size));
        shard.waitMillis(5);
        if (!inOneUpdate) {
            feedShows(0);
        }
        feedShows(65);
        long order = sell();

        a.tells(firstChild(), ChildState.CANCELLED);

        assertAllGoesToA(order, 65);
    }

    /** The feed says nothing, just as if the earlier taker were still on its way. */
    @Test
    void aRefillThatTheFeedNeverMentionsIsTakenOnceTheClaimHasLapsed() {
        earlierTakerLeaves(65);
        shard.waitMillis(300);
        a.feedCatchesUp();

        assertGoesToA(sell());
    }

    private long ownBid(long size) {
        return shard.submit(on("A", terms(Side.BUY, size, 4_300, TimeInForce.GTC)));
    }

    private long ownBidRests(long size) {
        long order = ownBid(size);
        a.reports(ChildState.WORKING, 0);
        feedShows(size);
        shard.waitMillis(10);
        return order;
    }

    private String firstChild() {
        return a.orders.get(0).childId();
    }

    private void ownBidExpiresBeforeItsOrder(long millis) {
        ownBidRestsUntilItsExpiry(1_000, millis);
        a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(30);
        feedShows(65);
    }

    /** A keeps expiries in whole seconds, so the child ends at 2 s. */
    private void ownBidRestsUntilItsExpiry(long size, long millis) {
        a.guarantees = Guarantees.ALL.withExpiry(1_000_000);
        feedShows(65);
        long expireAt = ManualTime.START_MICROS + (2_000 + millis) * 1_000;
        shard.submit(on("A", new Terms(Side.BUY, Outcome.YES, Sizes.of(size), 4_300, TimeInForce.GTD, expireAt)));
        a.reports(ChildState.WORKING, 0);
        feedShows(size + 65);
        shard.waitMillis(2_000);
    }

    private void earlierTakerLeaves(long shown) {
        for (int trip = 0; trip < 20; trip++) {
            feedShows(65);
            sell();
            shard.waitMillis(200);
            a.reports(ChildState.FILLED, 65, ScriptedVenue.fill("trip" + trip, 65));
        }
        feedShows(shown);
        sell();
        shard.waitMillis(10);
    }

    private void levelIsTakenAndRefilled(long shown) {
        earlierTakerLeaves(shown);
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
        return sell(65);
    }

    private long sell(long size) {
        shard.b.shows(true, 4_200, 500);
        return shard.submit(terms(Side.SELL, size, 4_000, TimeInForce.IOC));
    }

    private void assertGoesToA(long order) {
        assertAllGoesToA(order, 65);
        assertThat(shard.order(order).children()).hasSize(1);
    }

    /** The order may first wait for a doubt to be settled. */
    private void assertAllGoesToA(long order, long size) {
        shard.waitMillis(50);
        a.feedCatchesUp();
        shard.waitMillis(10);

        List<Child> children = shard.order(order).children();
        assertThat(children).extracting(Child::venue).containsOnly("A");
        assertThat(children.stream().mapToLong(Child::atRisk).sum()).isEqualTo(Sizes.of(size));
    }
}
