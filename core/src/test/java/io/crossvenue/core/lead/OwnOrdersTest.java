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
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.plan.TakingLimits;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The desk's own orders neither hide a venue nor cross each other. */
class OwnOrdersTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    /** A colleague sells 1 at 0.54 on A, in front of 10,000 at 0.55. B has 10 at 0.55 and plenty at 0.62. */
    private long colleagueInFront() {
        shard.a.asks(5_500, 10_000);
        shard.b.asks(5_500, 10);
        shard.b.asks(6_200, 10_000);
        long colleague = shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_400, 1);
        shard.a.feedCatchesUp();
        return colleague;
    }

    @Test
    void aColleaguesOneLotStepsAsideAndRestsAgain() {
        long colleague = colleagueInFront();
        VenueOrder resting = shard.a.child();
        int childrenMax = shard.order(colleague).childrenMax();

        Quote quote = shard.leader.quote("T", "C", terms(BUY, 5_000, 7_500, IOC));
        long buy = shard.submit(terms(BUY, 5_000, 7_500, IOC));
        assertThat(shard.a.cancels).containsExactly(resting);
        assertThat(shard.a.orders).containsExactly(resting);

        shard.b.reports(FILLED, 10, new Execution("b", 5_500, 10_00, 0));
        tell(shard.a, resting, CANCELLED, "");
        shard.waitMillis(20);
        shard.a.reports(FILLED, 4_990, new Execution("a", 5_500, 4_990_00, 0));
        shard.waitMillis(5);

        assertThat(shard.order(buy).averageNetMicros()).isEqualTo(550_000);
        assertThat(shard.order(buy).filled()).isEqualTo(5_000_00);
        assertThat(shard.a.orders)
                .extracting(VenueOrder::side, VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(tuple(SELL, 5_400, 1_00L), tuple(BUY, 5_500, 4_990_00L), tuple(SELL, 5_400, 1_00L));
        assertThat(shard.order(colleague).childrenMax()).isEqualTo(childrenMax + 1);
        assertThat(quote.legs()).extracting(Quote.Leg::price).containsOnly(5_500);
        assertThat(shard.order(buy).notes())
                .extracting(Note::text)
                .containsExactly("asked 1 of the desk's resting orders on A to step aside, to save 349.30");
    }

    @Test
    void aLaterOrderGetsTheSizeThatATakerLeavesWhileItWaitsForAColleague() {
        shard.a.asks(5_500, 10_000);
        shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_400, 1);
        shard.a.feedCatchesUp();
        long first = shard.submit(terms(BUY, 10_000, 7_500, IOC));
        long second = shard.submit(terms(BUY, 100, 7_500, IOC));
        shard.waitMillis(10);

        shard.cancel(first);
        shard.waitMillis(10);
        shard.a.reports(CANCELLED, 0);
        shard.waitMillis(10);

        assertThat(shard.order(second).children())
                .extracting(child -> child.intent().price())
                .containsExactly(5_500);
    }

    @ParameterizedTest
    @CsvSource({"48, 5500", "937, 6200"})
    void aTakerPassesALostChildWhoseLevelIsTooSmallToHoldIt(int shown, int price) {
        loseASellOf(937, Guarantees.ALL, 5_000);

        assertThat(pricesTakenBeside(shown, 400)).containsExactly(price);
    }

    /** A status that lags by 5 s says nothing of the child. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, 5000, 5500",
        "0, 0, 0, 5500",
        "0, 5000, 5000, 5500",
        "0, 5000, 0, 5500",
        "1, 5000, 5000, 6200",
        "500, 5000, 5000, 6200",
        "1, 0, 5000, 5500",
        "500, 0, 5000, 5500",
        "500, 0, 0, 5500"
    })
    void aTakerPassesALostChildOnlyIfTheBookOrTheVenueShowsThatItIsNotThere(
            int shown, int statusLagMillis, int workForMillis, int price) {
        loseASellOf(1, Guarantees.ALL, statusLagMillis);

        assertThat(pricesTakenBeside(shown, workForMillis)).containsExactly(price);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLostChildHidesNoSizeThatAnotherFirmShowsAtItsPrice(boolean amended) {
        long lost = loseASellOf(1_000, Guarantees.ALL, 0);
        if (amended) {
            shard.amend(lost, new Amendment("bolder", 1_000_00, 5_300));
        }

        assertThat(pricesTakenBeside(1_000, 5_000)).containsExactly(5_400);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aLostChildHidesNothingWhenItsTraderSendsTheOrderAgain(int statusLagMillis) {
        long lost = loseASellOf(1, Guarantees.ALL, statusLagMillis);
        shard.cancel(lost);
        shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        VenueOrder again = shard.a.child();

        assertThat(pricesTakenBeside(1, 5_000)).isEmpty();
        shard.waitMillis(2);
        tell(shard.a, again, CANCELLED, "");
        shard.waitMillis(5);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::side, VenueOrder::price)
                .contains(tuple(BUY, 5_500));
    }

    @Test
    void aLostChildThatArrivesIsTheDesksOwnAgain() {
        loseASellOf(1_000, Guarantees.ALL, 0);
        shard.a.reports(WORKING, 0);

        assertThat(pricesTakenBeside(1_000, 0)).containsExactly(6_200);
        assertThat(shard.leader.liquidity.own(shard.market.books("C").get(0)).othersSize(SELL, 5_400, 1_000_00))
                .isZero();
    }

    @Test
    void noTakerPassesALostChildWhereTheTwoCouldTrade() {
        loseASellOf(1, Guarantees.NONE, 0);

        assertThat(pricesTakenBeside(500, 5_000)).containsExactly(6_200);
    }

    private long loseASellOf(long size, Guarantees guarantees, int statusLagMillis) {
        shard = new TestShard(Finality.NONE);
        shard.a.guarantees = guarantees;
        long order = shard.submit(on("A", terms(SELL, size, 5_400, GTC)));
        for (int look = 0; look < 50; look++) {
            shard.waitMillis(100);
            shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), statusLagMillis);
        }
        return order;
    }

    private List<Integer> pricesTakenBeside(int shown, int workForMillis) {
        shard.a.asks(5_400, shown);
        shard.a.asks(5_500, 1_000);
        shard.b.asks(6_200, 1_000);
        shard.a.feedCatchesUp();

        Terms terms = terms(BUY, 1_000, 7_500, IOC);
        long buy = shard.submit(terms.with(terms.options().withWorkForMillis(workForMillis)));
        return shard.order(buy).children().stream()
                .map(child -> child.intent().price())
                .toList();
    }

    /** Planning runs on the shard's thread. Each split copies the levels that it takes, so allocation counts the work. */
    @Test
    void theWorkOfSteppingAsideGrowsInLineWithTheBooksDepth() {
        assertThat(bytesToQuoteBehindAColleague(4_000)).isLessThan(30 * bytesToQuoteBehindAColleague(400));
    }

    private long bytesToQuoteBehindAColleague(int levels) {
        shard = new TestShard(Finality.ORDERED);
        shard.submit(on("A", terms(SELL, 1, 1_000, GTC)));
        shard.a.reports(WORKING, 0);
        IntStream.range(0, levels).forEach(level -> shard.a.asks(1_001 + level, 3));
        shard.a.feedCatchesUp();
        return Work.bytes(() -> assertThat(shard.leader
                        .quote("T", "C", terms(BUY, 3L * levels, 9_900, IOC))
                        .legs())
                .extracting(Quote.Leg::size)
                .containsExactly(Sizes.of(3L * levels)));
    }

    @Test
    void aCrowdInTheWayIsNotPricedAgainForEachPlan() {
        assertThat(bytesToQuoteAgainBehind(1_000)).isLessThan(2 * bytesToQuoteAgainBehind(10));
    }

    /** The colleagues have others' size behind them, so they lose more than the taker would gain. */
    private long bytesToQuoteAgainBehind(int colleagues) {
        shard = new TestShard(Finality.ORDERED);
        for (int i = 0; i < colleagues; i++) {
            shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
            shard.a.reports(WORKING, 0);
        }
        shard.a.asks(5_400, 1_000_000);
        shard.a.feedCatchesUp();
        shard.b.asks(5_500, 1_000_000);
        Terms terms = terms(BUY, 11L * colleagues, 7_500, IOC);
        shard.leader.quote("T", "C", terms);
        return Work.bytes(() -> shard.leader.quote("T", "C", terms));
    }

    @Test
    void aWholeCrowdReturnsAtOnceAfterEachTaker() {
        shard.a.asks(5_500, 10_000);
        for (int i = 0; i < 10; i++) {
            shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
        }

        assertThat(returnedAfterATaker()).isEqualTo(10);
        assertThat(returnedAfterATaker()).isEqualTo(10);
    }

    private int returnedAfterATaker() {
        List<VenueOrder> resting =
                List.copyOf(shard.a.orders.subList(shard.a.orders.size() - 10, shard.a.orders.size()));
        resting.forEach(child -> tell(shard.a, child, WORKING, ""));
        shard.submit(terms(BUY, 1_000, 7_500, IOC));
        resting.forEach(child -> tell(shard.a, child, CANCELLED, ""));
        int sent = shard.a.orders.size();
        shard.a.reports(FILLED, 1_000, new Execution("x" + sent, 5_500, 1_000_00, 0));
        shard.waitMillis(5);
        return shard.a.orders.size() - sent;
    }

    @Test
    void manyColleaguesStepAsideTogether() {
        shard.a.asks(5_500, 10_000);
        for (int i = 0; i < 200; i++) {
            shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
            shard.a.reports(WORKING, 0);
        }
        shard.a.asks(5_400, 200);
        shard.a.feedCatchesUp();

        long buy = shard.submit(terms(BUY, 5_000, 7_500, IOC));
        List.copyOf(shard.a.cancels).forEach(child -> tell(shard.a, child, CANCELLED, ""));

        assertThat(shard.a.cancels).hasSize(200);
        assertThat(List.<Object>of(shard.a.child().price(), shard.a.child().sizeHundredths()))
                .containsExactly(5_500, 5_000_00L);
        assertThat(shard.order(buy).arrival().bestOfEachVenue())
                .extracting(Level::price)
                .containsExactly(5_500);
    }

    @ParameterizedTest
    @CsvSource({"20, 20", "499, 499", "500, 0"})
    void aCrowdOfAnySizeStepsAsideIfTheGainExceedsItsLoss(int colleagues, int steppingAside) {
        shard.a.asks(5_500, 10_000);
        shard.b.asks(5_600, 10_000);
        for (int i = 0; i < colleagues; i++) {
            shard.submit(on("A", terms(SELL, 1, 5_400, GTC)));
            shard.a.reports(WORKING, 0);
        }

        shard.submit(terms(BUY, 1_000, 7_500, IOC));

        assertThat(shard.a.cancels).hasSize(steppingAside);
    }

    @Test
    void aLaterRoundReachesBehindAColleagueToo() {
        shard.b.asks(5_000, 5_000);
        colleagueInFront();
        shard.submit(terms(BUY, 5_000, 7_500, IOC));

        shard.b.reports(CANCELLED, 0);

        assertThat(shard.a.cancels).hasSize(1);
        assertThat(shard.b.orders).extracting(VenueOrder::price).containsExactly(5_000, 5_500);
    }

    @Test
    void aVenueThatCancelsTheRestingOrderSavesTheRoundTrip() {
        shard = new TestShard(
                new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE).with(SelfTrade.CANCEL_RESTING),
                Outcome.YES);
        long colleague = colleagueInFront();
        VenueOrder resting = shard.a.child();

        shard.submit(on("A", terms(BUY, 5_000, 7_500, IOC)));
        VenueOrder taker = shard.a.child();
        tell(shard.a, resting, CANCELLED, "self-trade");
        assertThat(shard.a.orders).containsExactly(resting, taker);
        shard.a.reports(FILLED, 5_000, new Execution("a", 5_500, 5_000_00, 0));
        shard.waitMillis(5);

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(colleague).children())
                .extracting(child -> child.intent().price())
                .containsExactly(5_400, 5_400);
    }

    @Test
    void aTakerGoesElsewhereIfTheCancelIsNeverConfirmed() {
        colleagueInFront();

        shard.submit(terms(BUY, 100, 7_500, IOC));
        shard.b.reports(FILLED, 10, new Execution("b", 5_500, 10_00, 0));
        shard.waitMillis(2_200);

        assertThat(shard.a.orders).hasSize(1);
        assertThat(List.<Object>of(shard.b.child().price(), shard.b.child().sizeHundredths()))
                .containsExactly(6_200, 90_00L);
    }

    @Test
    void aTakerThatWaitedInVainAsksAgainOnceTheVenueHasAnswered() {
        colleagueInFront();
        VenueOrder resting = shard.a.child();
        Terms terms = on("A", terms(BUY, 10, 7_500, IOC));
        shard.submit(terms.with(terms.options().withWorkForMillis(15_000)));
        shard.waitMillis(3_000);

        tell(shard.a, resting, CANCELLED, "");
        shard.waitMillis(5);

        assertThat(shard.a.orders)
                .extracting(VenueOrder::side, VenueOrder::price)
                .contains(tuple(BUY, 5_500));
    }

    @Test
    void aTakerWithNowhereElseToGoWaitsForASlowCancel() {
        colleagueInFront();
        VenueOrder resting = shard.a.child();
        shard.submit(on("A", terms(BUY, 10, 7_500, IOC)));
        shard.waitMillis(1_500);

        tell(shard.a, resting, CANCELLED, "");

        assertThat(List.<Object>of(shard.a.child().price(), shard.a.child().sizeHundredths()))
                .containsExactly(5_500, 10_00L);
    }

    @Test
    void aColleaguesPriceIsNotTheMarketForTheLimitOnDistance() {
        shard.a.asks(5_500, 1_000);
        shard.submit(on("A", terms(SELL, 1, 3_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(3_000, 1);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 0, 0)));

        shard.submit(terms(BUY, 500, 5_600, IOC));

        assertThat(shard.a.cancels).hasSize(1);
        assertThatThrownBy(() -> shard.submit(terms(BUY, 500, 6_100, IOC)))
                .hasMessageEndingWith("from the market at 0.55");
    }

    @Test
    void aRemainderThatCouldNotRestAgainStaysForASmallGain() {
        shard.a.asks(5_500, 1_000);
        shard.b.asks(5_600, 1_000);
        shard.submit(on("A", terms(SELL, 10, 5_400, GTC)));
        shard.a.reports(WORKING, 7, new Execution("x", 5_400, 7_00, 0));
        shard.market.feed("A").publish(0, new ListingTerms(100, 5_00, null));

        shard.submit(terms(BUY, 100, 7_500, IOC));

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.b.child().price()).isEqualTo(5_600);
    }

    @Test
    void aLargeOrderKeepsItsPlaceInTheQueueAgainstASmallGain() {
        shard.b.asks(5_600, 100);
        shard.submit(on("A", terms(SELL, 10_000, 5_500, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_500, 20_000);

        long buy = shard.submit(terms(BUY, 10, 7_500, IOC));

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.b.child().price()).isEqualTo(5_600);
        assertThat(shard.order(buy).arrival().passedOver())
                .containsExactly(new PassedOver("A", 5_500, 10_000_00, PassedOver.Why.OWN_ORDER_AHEAD));
    }

    @Test
    void theDesksOwnSizeIsNoReasonToStepAside() {
        shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_400, 100);
        shard.a.feedCatchesUp();

        long buy = shard.submit(terms(BUY, 100, 7_500, IOC));

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(buy).stop()).isEqualTo(Stop.OWN_ORDER_AHEAD);
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void theSecondOfTwoCrossingOrdersRestsShortOfTheFirstAndNothingChurns(Side first) {
        shard.submit(on("A", terms(first, 100, first == BUY ? 6_000 : 4_000, GTC)));
        shard.submit(on("B", terms(first.opposite(), 100, first == BUY ? 4_000 : 6_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.b.reports(WORKING, 0);
        shard.a.shows(first == BUY, shard.a.child().price(), 100);
        shard.b.shows(first != BUY, shard.b.child().price(), 100);
        shard.waitMillis(1_500);

        assertThat(shard.b.orders).extracting(VenueOrder::price).containsExactly(first == BUY ? 6_100 : 3_900);
        assertThat(List.of(shard.a.cancels, shard.b.cancels)).allMatch(List::isEmpty);
    }

    @Test
    void anOrderThatRestsShortStillTakesOutsideSizeOnItsOwnVenue() {
        crossingPair();
        shard.b.shows(true, 5_000, 100);
        shard.waitMillis(5);
        shard.b.reports(CANCELLED, 0);

        assertThat(shard.b.orders)
                .extracting(VenueOrder::price, VenueOrder::immediate)
                .containsExactly(tuple(6_100, false), tuple(5_000, true));
    }

    @Test
    void anOrderThatRestsShortMovesToItsLimitOnceTheOtherSideHasEnded() {
        long bid = crossingPair();
        shard.cancel(bid);
        shard.waitMillis(900);
        assertThat(shard.b.cancels).isEmpty();

        shard.a.reports(CANCELLED, 0);
        shard.waitMillis(300);
        shard.b.reports(CANCELLED, 0);

        assertThat(shard.b.orders).extracting(VenueOrder::price).containsExactly(6_100, 4_000);
    }

    @Test
    void aPriceStaysReservedWhileItsOrderIsAside() {
        colleagueInFront();
        VenueOrder resting = shard.a.child();
        shard.submit(on("A", terms(BUY, 5_000, 7_500, IOC)));
        tell(shard.a, resting, CANCELLED, "");
        shard.b.asks(5_500, 0);

        shard.submit(on("B", terms(BUY, 100, 6_000, GTC)));

        assertThat(shard.b.child().price()).isEqualTo(5_300);
    }

    @Test
    void aNewLeaderKnowsWhatRests() {
        shard.submit(on("A", terms(BUY, 100, 6_000, GTC)));
        shard.newLeader();

        shard.submit(on("B", terms(SELL, 100, 4_000, GTC)));

        assertThat(shard.b.child().price()).isEqualTo(6_100);
    }

    @ParameterizedTest
    @CsvSource({"40, false", "40, true", "400, false", "400, true"})
    void theMergedBookCallsNoOtherFirmsSizeTheDesksOwn(long others, boolean acknowledged) {
        shard.a.asks(5_400, others);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);
        shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
        assertThat(shard.a.child().price()).isEqualTo(5_400);
        shard.waitMillis(4);
        if (acknowledged) {
            shard.a.reports(WORKING, 0);
        }
        assertThat(othersOnTheBestOffer()).containsOnly(Sizes.of(others));

        shard.a.asks(5_400, others + 100);
        shard.market.feed("A").caughtUp(shard.a.now() - 2_000);
        assertThat(othersOnTheBestOffer()).containsOnly(Sizes.of(others));

        shard.a.reports(WORKING, 0);
        shard.a.feedCatchesUp();
        assertThat(othersOnTheBestOffer()).containsOnly(Sizes.of(others));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, -45_000_000})
    void aChildOnItsWayIsNoPartOfALevelThatCouldNotHoldIt(long clockOffsetMicros) {
        shard.a.clockOffsetMicros = clockOffsetMicros;
        shard.a.asks(5_400, 40);
        shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
        shard.waitMillis(2);
        shard.a.feedCatchesUp();
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);

        shard.waitMillis(2);
        shard.a.reports(WORKING, 0);
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);

        shard.a.asks(5_400, 140);
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);
    }

    @Test
    void aChildThatIsNotYetSavedIsNoPartOfTheBook() {
        shard.a.asks(5_400, 400);
        shard.logStalled = true;
        shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
        shard.waitMillis(10);
        shard.a.feedCatchesUp();

        assertThat(othersOnTheBestOffer()).containsOnly(400_00L);
    }

    @Test
    void aChildThatCameAndWentAheadOfTheFeedIsNoPartOfTheBook() {
        shard.a.asks(5_400, 400);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);
        long order = shard.submit(on("A", terms(SELL, 100, 5_400, GTC)));
        shard.a.reports(WORKING, 0);
        shard.cancel(order);
        shard.a.reports(CANCELLED, 0);

        assertThat(othersOnTheBestOffer()).containsOnly(400_00L);
    }

    @ParameterizedTest
    @CsvSource({"WORKING, 30, 70", "CANCELLED, 30, 0", "FILLED, 100, 0"})
    void eachFillIsTheDesksOwnUntilTheFeedHasShownIt(ChildState state, long filled, long left) {
        long order = shard.submit(on("A", terms(SELL, 100, 5_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.a.asks(5_000, 140);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);

        long tradedMicros = shard.a.now();
        shard.waitMillis(5);
        Execution first = ScriptedVenue.fill("x", 10);
        shard.a.reports(
                WORKING, 10, new Execution("x", 5_000, 10_00, 0, tradedMicros, first.liquidity(), first.restatement()));
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);
        shard.market.feed("A").caughtUp(tradedMicros); // Some adapters can only estimate this time.
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);
        shard.a.asks(5_000, 130);
        shard.market.feed("A").caughtUp(tradedMicros);
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);

        shard.waitMillis(10);
        if (state == CANCELLED) {
            shard.cancel(order);
        }
        shard.a.reports(state, filled, ScriptedVenue.fill("y", filled - 10));
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);
        shard.a.asks(5_000, 40 + left);
        shard.a.feedCatchesUp();
        assertThat(othersOnTheBestOffer()).containsOnly(40_00L);
    }

    /** By the leader, and by a standby. */
    private List<Long> othersOnTheBestOffer() {
        long now = shard.time.wallMicros();
        return Stream.of(shard.leader, shard.standby)
                .map(each -> each.copyBooks("C", now)
                        .merged(Outcome.YES, MergedBook.WHOLE, new TakingLimits())
                        .asks()
                        .get(0))
                .map(row -> row.level().size() - row.own())
                .toList();
    }

    /** Returns the bid, which rests at 0.60 on A. The offer's limit is 0.40, and it rests on B. */
    private long crossingPair() {
        long bid = shard.submit(on("A", terms(BUY, 100, 6_000, GTC)));
        shard.a.reports(WORKING, 0);
        shard.submit(on("B", terms(SELL, 100, 4_000, GTC)));
        shard.b.reports(WORKING, 0);
        return bid;
    }
}
