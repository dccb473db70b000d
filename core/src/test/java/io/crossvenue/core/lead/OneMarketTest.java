package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Neither the desk's orders nor its customers' pass for the market, whoever leads. Venue A tells accounts apart. Stops sell at 0.45. */
class OneMarketTest {
    private final TestShard shard = new TestShard(
            new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE).with(SelfTradeScope.ACCOUNT), Outcome.YES);
    private final ScriptedVenue a = shard.a;
    private final ScriptedVenue b = shard.b;

    @BeforeEach
    void start() {
        a.guarantees = Guarantees.ALL.withAccountsApart(true);
        shard.change(new DeskChange.PutTraders(List.of(new Trader("acme", Role.BROKER, List.of(), Limits.UNSET))));
        runFeeds(2_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewLeaderDoesNotTakeAnotherFirmsBidForAChildThatHasYetToShow(boolean acknowledged) {
        bid(a, 5_000, 100);
        bid(a, 4_000, 1_000);
        long stop = shard.submit(stop(3_000));
        colleagueBids(5_000);
        if (acknowledged) {
            shard.waitMillis(1);
            a.reports(ChildState.WORKING, 0);
        }

        shard.newLeader();
        if (acknowledged) {
            shard.waitMillis(1_500);
        } else {
            runFeeds(1_500);
            a.reports(ChildState.WORKING, 0);
        }
        bid(a, 5_000, 200);
        assertWaits(stop);

        bid(a, 5_000, 0);
        assertTriggers(stop, 4_000);
    }

    @Test
    void norForOneWhoseCancelHasHadNoAnswer() {
        bid(a, 4_000, 1_000);
        long colleague = colleagueRests(5_000);
        bid(a, 5_000, 200);
        long stop = shard.submit(stop(3_000));
        shard.cancel(colleague);
        bid(a, 5_000, 100);

        shard.newLeader();

        assertWaits(stop);
    }

    @Test
    void aNewLeaderDoesNotTakeAChildThatHasJustLeftForAnotherFirmsBid() {
        long colleague = colleagueRests(4_000);
        long stop = shard.submit(stop(3_000));
        shard.cancel(colleague);
        shard.waitMillis(1);
        a.reports(ChildState.CANCELLED, 0);

        shard.newLeader();
        shard.waitMillis(1_500);
        bid(a, 4_000, 0);
        assertWaits(stop);

        bid(a, 3_900, 10);
        assertTriggers(stop, 3_900);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFeedWhoseTimeRunsAheadOfItsUpdatesTriggersNothingOnTheDesksOwnBid(boolean partlyFilled) {
        long colleague = colleagueRests(4_000);
        long stop = shard.submit(stop(3_000));

        if (partlyFilled) {
            a.reports(ChildState.WORKING, 30, new Execution("x", 4_000, 30_00, 0));
        } else {
            shard.cancel(colleague);
            a.reports(ChildState.CANCELLED, 0);
        }

        assertWaits(stop);
    }

    @Test
    void norDoesItHideAnotherFirmsBidBehindANewChild() {
        bid(a, 5_000, 100);
        bid(a, 4_000, 1_000);
        long stop = shard.submit(stop(3_000));

        colleagueBids(5_000);
        a.reports(ChildState.WORKING, 0);

        assertWaits(stop);
    }

    @Test
    @ExpectedToFail(value = "a settled child leaves the desk's books at once", withExceptions = AssertionError.class)
    void aChildThatWasSettledByHandAndLivesOnTriggersNothing() {
        long colleague = colleagueBids(4_000);
        long stop = shard.submit(stop(3_000));
        runFeeds(11_000);
        List<Optional<Refusal>> outcome = shard.settle(colleague, false);
        runFeeds(12_000);
        outcome.get(0).ifPresent(refusal -> {
            throw refusal;
        });

        bid(a, 4_000, 100);

        assertWaits(stop);
    }

    @Test
    void aBidThatOnlyLooksLikeAChildThatHasLeftHoldsAStopBackForTwoSecondsAtMost() {
        long colleague = colleagueRests(4_000);
        long stop = shard.submit(stop(3_000));
        shard.cancel(colleague);
        a.reports(ChildState.CANCELLED, 0);

        runFeeds(2_000);

        assertTriggers(stop, 4_000);
    }

    /** The desk's bid of 100 is behind another firm's 100, and the level falls to 100. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void aLevelThatFallsToTheDesksSizeIsTheDesksOnlyOnceItsVenueSaysSo(boolean leaderChanges, boolean customer) {
        bid(a, 5_000, 100);
        bid(a, 4_000, 1_000);
        long stop = shard.submit(stop(3_000));
        if (customer) {
            customerSends(Side.BUY, 5_000, 100);
        } else {
            colleagueBids(5_000);
        }
        a.reports(ChildState.WORKING, 0);
        bid(a, 5_000, 200);
        runFeeds(3_000);
        a.answersEveryQuery();
        a.drop();
        runFeeds(10);

        bid(a, 5_000, 100);
        if (leaderChanges) {
            shard.takeOver();
        }
        runFeeds(3_000);
        assertWaits(stop);

        a.logOn();
        runFeeds(100);
        a.answersEveryQuery();
        assertTriggers(stop, 4_000);
    }

    @Test
    void aStopThatOnlyTheDesksBidHoldsBackHasItAskedAboutAtOnce() {
        bid(a, 5_000, 100);
        bid(a, 4_000, 1_000);
        long stop = shard.submit(stop(3_000));
        colleagueBids(5_000);
        a.reports(ChildState.WORKING, 0);
        bid(a, 5_000, 200);
        runFeeds(3_000);
        a.answersEveryQuery();
        runFeeds(10);

        bid(a, 5_000, 100);
        runFeeds(10);
        a.answersEveryQuery();

        assertTriggers(stop, 4_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"never", "before", "after"})
    void aChildThatItsVenueDoesNotHaveHoldsNoStopBack(String cancelled) {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.NONE, 100, 3_000, 0, Fees.FREE))));
        bid(a, 4_600, 100);
        bid(a, 4_400, 100);
        long order = colleagueBids(5_000);
        String lost = a.child().childId();
        colleagueRests(5_000);
        String resting = a.child().childId();
        long stop = shard.submit(stop(3_000));
        runFeeds(6_000);

        if (cancelled.equals("before")) {
            shard.cancel(order);
        }
        a.doesNotFind(lost, a.queries.get(a.queried.lastIndexOf(lost)), 0);
        if (cancelled.equals("after")) {
            shard.cancel(order);
        }
        bid(a, 5_000, 150);
        bid(a, 5_000, 100);
        bid(a, 4_600, 0);
        runFeeds(10);
        long query = a.queries.get(a.queried.lastIndexOf(resting));
        a.says(new VenueReport.Found(
                resting, a.now(), query, a.now(), ChildState.WORKING, 0, List.of(), Trouble.NONE, ""));

        assertTriggers(stop, 4_400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVenueCountsAgainAsSoonAsItsFeedSaysThatItsHaltHasEnded(boolean refusalComesLate) {
        bid(a, 5_000, 100);
        bid(a, 4_400, 100);
        bid(b, 4_700, 100);
        bid(b, 4_000, 100);
        long stop = shard.submit(stop(3_000));
        haltBriefly(refusalComesLate);

        bid(b, 4_700, 0);
        assertWaits(stop);

        bid(a, 5_000, 0);
        assertTriggers(stop, 4_400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aBookHoldsAStopBackWhileItsFeedIsStillDescribingOthers(boolean seenBefore) {
        List<Contract> others = IntStream.range(0, 5)
                .mapToObj(number -> new Contract("D" + number, "", List.of()))
                .toList();
        shard.change(new DeskChange.PutContracts(others));
        if (seenBefore) {
            shard.market.follow(shard.ledger.desk());
            bid(a, 5_000, 100);
        }
        long stop = shard.submit(stop(2_500));
        if (seenBefore) {
            shard.market.feed("A").broke();
        } else {
            shard.market = new Market(0, 1);
            shard.standby = new Leader(shard.ledger, shard.market, 1, shard.time, Tactics.STANDARD, shard);
            shard.market.follow(shard.ledger.desk());
            shard.market.feed("B").reset(0, Book.State.OPEN);
            shard.newLeader();
        }
        bid(b, 3_000, 100);

        for (int key = 1; key <= others.size(); key++) {
            shard.market.feed("A").reset(key, Book.State.OPEN);
            runFeeds(3_000);
            assertWaits(stop);
        }

        runFeeds(6_000);
        assertTriggers(stop, 3_000);
    }

    @Test
    void aHaltOfWhichOnlyARefusalTellsTakesNoBookOutOfTheMarket() {
        bid(a, 5_000, 100);
        bid(b, 4_000, 100);
        long stop = shard.submit(stop(3_000));

        takeOnA();
        refuseAsHalted();

        assertWaits(stop);
    }

    @Test
    void slicesGoOnAsSoonAsTheFeedSaysThatAHaltHasEnded() {
        OrderOptions sliced = OrderOptions.NONE.with(ExtraTerms.NONE.withSliceMillis(1_000));
        long expiry = shard.time.wallMicros() + 10_000_000;
        b.drop();
        shard.market.feed("B").reset(0, Book.State.UNLISTED);
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 1_000_00, 1_000, TimeInForce.GTD, expiry, sliced));
        a.reports(ChildState.WORKING, 0);
        haltBriefly(false);
        long before = shard.order(order).releasedSize();

        runFeeds(1_500);

        assertThat(shard.order(order).releasedSize()).isGreaterThan(before);
    }

    @Test
    void aCustomersBidBarsNoListing() {
        bid(a, 4_400, 100);
        bid(b, 4_500, 100);
        b.asks(5_000, 1_000);
        runFeeds(2_500);

        customerRests(Side.BUY, 8_000);
        runFeeds(10_000);

        assertThat(shard.leader.crossedListings()).isEmpty();
        assertThat(shard.ledger.alerts()).noneMatch(note -> note.text().contains("crossed"));
    }

    @Test
    void aCustomersOfferIsNotWhereDistanceOrTheArrivalPriceIsMeasuredFrom() {
        bid(a, 2_000, 100);
        a.asks(6_000, 100);
        customerRests(Side.SELL, 2_700);
        limitDistance();

        long order = shard.submit(buy(6_500));

        assertThat(shard.order(order).arrival().bestOfEachVenue())
                .extracting(level -> level.price())
                .containsExactly(6_000);
    }

    @Test
    void norDoesItLiftTheLimitOnDistance() {
        bid(a, 2_000, 100);
        customerRests(Side.SELL, 9_500);
        limitDistance();

        assertThatThrownBy(() -> shard.submit(buy(8_000))).hasMessageContaining("from the market at 0.20");
    }

    @Test
    void aStopsDistanceIsMeasuredFromThePriceThatTriggeredIt() {
        limitDistance();
        bid(a, 5_000, 100);
        bid(a, 4_500, 100);
        bid(b, 5_000, 100);
        long stop = shard.submit(stop(3_800));
        shard.market.feed("B").broke();
        shard.waitMillis(3_000);

        bid(a, 5_000, 0);
        shard.waitMillis(50);

        assertThat(shard.order(stop).stop()).isNull();
        assertThat(a.child().sizeHundredths()).isEqualTo(100_00);
    }

    /** A rejects a child that left before its feed told of the halt. */
    private void haltBriefly(boolean refusalComesLate) {
        takeOnA();
        shard.market.feed("A").halt(true);
        if (!refusalComesLate) {
            refuseAsHalted();
        }
        runFeeds(50);
        shard.market.feed("A").halt(false);
        if (refusalComesLate) {
            refuseAsHalted();
        }
        runFeeds(300);
    }

    private void takeOnA() {
        a.asks(6_000, 100);
        shard.submit(TestOrders.on("A", new Terms(Side.BUY, Outcome.YES, 1_00, 6_000, TimeInForce.IOC, 0)));
    }

    private void refuseAsHalted() {
        a.says(new VenueReport.Found(
                a.child().childId(), a.now(), 0, a.now(), ChildState.REJECTED, 0, List.of(), Trouble.HALTED, "halted"));
    }

    private long colleagueBids(int price) {
        long order = shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 100, price, TimeInForce.GTC)));
        assertThat(a.child().price()).isEqualTo(price);
        return order;
    }

    private long colleagueRests(int price) {
        long order = colleagueBids(price);
        a.reports(ChildState.WORKING, 0);
        bid(a, price, 100);
        runFeeds(100);
        return order;
    }

    private void customerSends(Side side, int price, long size) {
        OrderOptions ann = OrderOptions.NONE.withAccount("ann").withVenues(List.of("A"));
        shard.leader.submit(
                new OrderKey("acme", "C", "ann"),
                new Terms(side, Outcome.YES, size * 100, price, TimeInForce.GTC, 0, ann),
                TestShard.NEW);
        shard.commit();
        assertThat(a.child().price()).isEqualTo(price);
    }

    private void customerRests(Side side, int price) {
        customerSends(side, price, 1);
        a.reports(ChildState.WORKING, 0);
        a.shows(side == Side.BUY, price, 1);
        runFeeds(100);
    }

    private void limitDistance() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 1_000, 0, 2_000, 500)));
    }

    private void assertWaits(long stop) {
        runFeeds(1_500);
        assertThat(shard.order(stop).awaitsTrigger()).isTrue();
    }

    private void assertTriggers(long stop, int price) {
        runFeeds(50);
        assertThat(shard.order(stop).awaitsTrigger()).isFalse();
        assertThat(shard.order(stop).released().triggerPrice()).isEqualTo(price);
    }

    private void runFeeds(long millis) {
        for (long left = millis; left > 0; left -= 10) {
            shard.waitMillis(10);
            a.feedCatchesUp();
            b.feedCatchesUp();
        }
    }

    private static void bid(ScriptedVenue venue, int price, long size) {
        venue.shows(true, price, size);
        venue.feedCatchesUp();
    }

    private static Terms buy(int limit) {
        return new Terms(Side.BUY, Outcome.YES, 10_00, limit, TimeInForce.IOC, 0);
    }

    private static Terms stop(int limit) {
        OrderOptions at = OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(4_500));
        return new Terms(Side.SELL, Outcome.YES, 100_00, limit, TimeInForce.GTC, 0, at);
    }
}
