package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bids 0.50 and B 0.49, and both bid 0.44 behind that. Most stops sell once the best bid is at 0.45. */
class StopsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void quote() {
        bid(shard.a, 5_000, 100);
        bid(shard.b, 4_900, 100);
        for (ScriptedVenue venue : List.of(shard.a, shard.b)) {
            bid(venue, 4_400, 100);
            venue.asks(5_600, 100);
        }
        shard.waitMillis(2_000);
    }

    @Test
    void itWaitsUntilEveryVenueHasReachedItAndThenTradesWithinItsLimit() {
        long order = shard.submit(stop());

        bid(shard.a, 5_000, 0);
        assertWaits(order);
        assertThat(shard.order(order).status()).isEqualTo(Status.WORKING);

        bid(shard.b, 4_900, 0);
        shard.waitMillis(2);
        assertThat(shard.order(order).released().triggerPrice()).isEqualTo(4_400);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
    }

    @Test
    void oneThatIsAlreadyReachedTriggersInItsOwnEntry() {
        long sell = shard.submit(stop(Side.SELL, Outcome.YES, 5_000, 4_000));
        long buyNo = shard.submit(stop(Side.BUY, Outcome.NO, 5_000, 6_000));
        long buy = shard.submit(stop(Side.BUY, Outcome.YES, 5_700, 6_000));

        assertThat(shard.order(sell).children()).isNotEmpty();
        assertThat(shard.order(buyNo).released().triggerPrice()).isEqualTo(5_000);
        assertWaits(buy);
    }

    @Test
    void anEmptyMarketTriggersNothingUntilItShowsAPrice() {
        long order = shard.submit(stop());
        List.of("A", "B").forEach(venue -> shard.market.feed(venue).reset(0, Book.State.OPEN));
        assertWaits(order);

        bid(shard.a, 4_500, 10);
        shard.waitMillis(2);
        assertThat(shard.order(order).awaitsTrigger()).isFalse();
    }

    @Test
    void aLevelThatIsReplacedWithinOneBatchTriggersNothing() {
        long order = shard.submit(stop());
        bid(shard.b, 4_900, 0);

        shard.a.shows(true, 5_000, 0);
        shard.waitMillis(5);
        bid(shard.a, 5_100, 100);

        assertWaits(order);
    }

    @Test
    void aHaltedVenuesPriceCountsForNothing() {
        long order = shard.submit(stop());
        bid(shard.b, 4_900, 0);

        shard.market.feed("A").halt(true);
        shard.waitMillis(2);

        assertThat(shard.order(order).awaitsTrigger()).isFalse();
    }

    @Test
    void aLostFeedsBetterPriceHoldsItBackForTwoSeconds() {
        long order = shard.submit(stop());
        bid(shard.b, 4_900, 0);

        shard.market.feed("A").broke();
        shard.waitMillis(1_990);
        assertThat(shard.order(order).awaitsTrigger()).isTrue();
        shard.waitMillis(50);
        assertThat(shard.order(order).awaitsTrigger()).isFalse();
    }

    @Test
    void nothingTriggersForTwoSecondsAfterAStart() {
        long order = shard.submit(stop());

        shard.restartOnEmptyBooks();
        bid(shard.a, 4_400, 100);
        shard.waitMillis(1_990);
        assertThat(shard.order(order).awaitsTrigger()).isTrue();
        shard.waitMillis(20);
        assertThat(shard.order(order).awaitsTrigger()).isFalse();
    }

    @Test
    void aRouterThatWasSlowToStartAwaitsTheBooksThatItHasNeverSeen() {
        long order = shard.submit(stop());
        shard.market = new Market(0, 1);
        shard.standby = new Leader(shard.ledger, shard.market, 1, shard.time, Tactics.STANDARD, shard);
        shard.waitMillis(3_000);

        shard.market.follow(shard.ledger.desk());
        shard.market.feed("A").reset(0, Book.State.OPEN);
        bid(shard.a, 4_400, 100);
        shard.newLeader();

        assertWaits(order);
        shard.waitMillis(1_600);
        assertThat(shard.order(order).awaitsTrigger()).isFalse();
    }

    @Test
    void theDesksOwnBidHoldsNoStopBack() {
        long own = shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 30, 5_200, TimeInForce.GTC)));
        long order = shard.submit(stop());
        shard.a.reports(ChildState.WORKING, 0);
        shard.waitMillis(1);
        bid(shard.a, 5_200, 30);

        bid(shard.a, 5_000, 0);
        bid(shard.b, 4_900, 0);
        shard.waitMillis(50);

        assertThat(shard.order(own).reserved()).isEqualTo(30_00);
        assertThat(shard.order(order).released().triggerPrice()).isEqualTo(4_400);
    }

    @Test
    void anotherFirmsBidIsNotTakenForAChildThatHasYetToShow() {
        shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 100, 5_000, TimeInForce.GTC)));
        long order = shard.submit(stop());

        bid(shard.b, 4_900, 0);

        assertWaits(order);
    }

    @Test
    void aNewLeaderWatchesForItAndDoesNotUndoItsTrigger() {
        long order = shard.submit(stop());
        shard.newLeader();
        shard.waitMillis(1);

        fall();
        long triggeredAt = shard.order(order).released().triggeredAtMicros();
        bid(shard.a, 5_000, 100);
        shard.newLeader();
        shard.waitMillis(100);

        assertThat(shard.order(order).released().triggeredAtMicros()).isEqualTo(triggeredAt);
    }

    @Test
    void thoseThatTriggerTogetherGoOldestFirst() {
        List<Long> orders = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            orders.add(shard.submit(stop(Side.SELL, Outcome.YES, 4_500 + i % 3 * 100, 9_000)));
        }
        shard.cancel(orders.remove(7));
        List<Long> triggered = new ArrayList<>();
        shard.onChange = order -> {
            if (order.released() != null && order.children().isEmpty()) {
                triggered.add(order.number());
            }
        };

        fall();
        shard.waitMillis(100);

        assertThat(triggered).isEqualTo(orders);
    }

    @Test
    void aWaitingOneIsNotLookedAtWhenTheBooksChangeShortOfIt() {
        shard.submit(stop());
        shard.waitMillis(1_000);
        int wanted = shard.entriesWanted;
        int alarms = shard.time.alarmsSet;

        for (int i = 0; i < 200; i++) {
            bid(shard.a, 5_100, i % 2 == 0 ? 100 : 0);
            shard.waitMillis(2);
        }

        assertThat(shard.entriesWanted).isEqualTo(wanted);
        assertThat(shard.time.alarmsSet - alarms).isLessThan(10);
    }

    @Test
    void norIsAnythingDecidedForItWhenTheDeskChangesOrAVenueHalts() {
        shard.submit(stop());
        shard.change(new DeskChange.SetLimits("", Limits.DEFAULT));
        shard.waitMillis(1_000);
        int wanted = shard.entriesWanted;

        shard.leader.reconsider();
        shard.market.feed("B").halt(true);
        shard.waitMillis(500);

        assertThat(shard.entriesWanted).isEqualTo(wanted);
    }

    @Test
    void aWaitingOneEndsWithItsContractsResult() {
        long order = shard.submit(stop());

        shard.change(new DeskChange.Resolve(List.of(new Payout("C", Payout.ALL_VENUES, 0, false, 0))));
        shard.waitMillis(10);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.CONTRACT_CLOSED);
    }

    @Test
    void itsDistanceIsMeasuredFromItsStopAtEntryAndFromTheMarketIfThatIsPastIt() {
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 2_000, 500)));
        long near = shard.submit(stop());

        assertThatThrownBy(() -> shard.submit(stop(Side.SELL, Outcome.YES, 4_500, 3_900)))
                .hasMessageContaining("further than 0.05 from the stop price of 0.45");
        assertThatThrownBy(() -> shard.submit(stop(Side.BUY, Outcome.NO, 5_500, 6_100)))
                .hasMessageContaining("further than 0.05 from the stop price of 0.55");
        assertThatThrownBy(() -> shard.amend(near, new Amendment("a", 0, 3_900)))
                .hasMessageContaining("from the stop price");
        assertThatThrownBy(() -> shard.submit(stop(Side.SELL, Outcome.YES, 9_000, 4_400)))
                .hasMessageContaining("from the market at 0.50");
        assertThat(shard.order(shard.submit(stop(Side.SELL, Outcome.YES, 9_000, 4_500)))
                        .children())
                .isNotEmpty();
    }

    @Test
    void itsDistanceIsCheckedAgainAtItsTrigger() {
        long near = shard.submit(stop());
        long far = shard.submit(stop(Side.SELL, Outcome.YES, 4_500, 3_800));
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 500, 0, 2_000, 500)));

        fall();

        assertThat(shard.order(near).children()).isNotEmpty();
        assertThat(shard.order(far).stop()).isEqualTo(Stop.DISTANCE_LIMIT);
        assertThat(shard.order(far).children()).isEmpty();
    }

    @Test
    void aWaitingOneEndsWithItsContract() {
        long order = shard.submit(stop());

        List.of("A", "B").forEach(venue -> shard.market.feed(venue).reset(0, Book.State.CLOSED));
        shard.waitMillis(10);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.CONTRACT_CLOSED);
    }

    @Test
    void aClosingOneReservesNothingAndGoesBeforeACloseThatRests() {
        hold("A", 100);
        long profit = shard.submit(closing(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        long order = shard.submit(closing(stop()));
        assertWaits(order);

        fall();
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(10);

        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        assertThat(shard.order(profit).reserved()).isZero();
    }

    @Test
    void aClosingOneOpensNoShortOnceThePositionIsSoldElsewhere() {
        hold("A", 100);
        long order = shard.submit(closing(stop()));
        hold("B", -100);

        fall();
        shard.waitMillis(10);

        assertThat(shard.order(order).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
        assertThat(shard.order(order).children()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"A", "B"})
    void aClosingOneGoesBeforeAnOrdinaryOfferWhichThenReturns(String where) {
        hold("A", 100);
        ScriptedVenue venue = where.equals("A") ? shard.a : shard.b;
        Terms ordinary = TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC);
        long offer = shard.submit(ordinary.with(ordinary.options().withVenues(List.of(where))));
        venue.reports(ChildState.WORKING, 0);
        long order = shard.submit(closing(stop()));

        fall();
        assertThat(venue.cancels).hasSize(1);
        venue.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(10);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        assertThat(shard.order(offer).reserved()).isZero();

        answer(shard.order(order).children().get(0));
        shard.waitMillis(300);
        assertThat(shard.order(order).filled()).isEqualTo(100_00);
        assertThat(shard.order(offer).reserved()).isEqualTo(100_00);
    }

    @Test
    void aClosingOneThatRestsKeepsItsPlaceBesideALaterOffer() {
        hold("A", 100);
        long order = shard.submit(closing(stop(Side.SELL, Outcome.YES, 4_500, 4_500)));
        fall();
        playVenue(100);

        long offer = shard.submit(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC));
        playVenue(500);

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        assertThat(shard.order(offer).children()).isEmpty();
    }

    @Test
    void anOfferRestsWhatAClosingOneThatRestsLeaves() {
        hold("A", 1_000);
        long order = shard.submit(closing(stop(Side.SELL, Outcome.YES, 4_500, 4_500)));
        fall();
        playVenue(100);

        Terms ordinary = TestOrders.terms(Side.SELL, 1_000, 7_000, TimeInForce.GTC);
        long offer = shard.submit(ordinary.with(ordinary.options().withVenues(List.of("A"))));
        playVenue(5_000);

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(offer).reserved()).isEqualTo(900_00);
        shard.cancel(order);
        playVenue(1_000);
        assertThat(shard.order(offer).reserved()).isEqualTo(1_000_00);
    }

    @Test
    @ExpectedToFail(value = "free size on any venue counts as enough", withExceptions = AssertionError.class)
    void aClosingOneClearsTheVenueThatHasTheBids() {
        hold("A", 100);
        hold("B", 100);
        Terms profit = closing(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC));
        shard.submit(profit.with(profit.options().withVenues(List.of("A"))));
        long order = shard.submit(closing(stop()));

        bid(shard.b, 4_400, 0);
        fall();
        playVenue(1_000);

        assertThat(shard.order(order).filled()).isEqualTo(100_00);
    }

    @Test
    @ExpectedToFail(value = "each stop asks for the same close to leave", withExceptions = AssertionError.class)
    void closingOnesThatTriggerTogetherWithdrawTheirClosesTogether() {
        hold("A", 2_000);
        for (int lot = 0; lot < 20; lot++) {
            shard.submit(closing(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC)));
            shard.a.reports(ChildState.WORKING, 0);
        }
        for (int lot = 0; lot < 10; lot++) {
            shard.submit(closing(stop()));
        }

        fall();
        shard.waitMillis(50);

        assertThat(shard.a.cancels).hasSize(10);
    }

    @Test
    @ExpectedToFail(
            value = "a book that has no room passes for one that has all",
            withExceptions = AssertionError.class)
    void anOfferRestsElsewhereIfAClosingOneHasTakenAllOfOneVenuesPart() {
        hold("A", 100);
        hold("B", 900);
        Terms stop = closing(stop(Side.SELL, Outcome.YES, 4_500, 4_500));
        shard.submit(stop.with(stop.options().withVenues(List.of("A"))));
        fall();
        playVenue(100);

        long offer = shard.submit(TestOrders.terms(Side.SELL, 1_000, 7_000, TimeInForce.GTC));
        playVenue(500);

        assertThat(shard.order(offer).reserved()).isEqualTo(900_00);
    }

    @Test
    void aSlicedClosingOneOutlivesItsSlicesBesideACloseThatRests() {
        holdAndOffer(closing(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC)));
        ExtraTerms sliced = ExtraTerms.NONE.withStopPrice(4_500).withSliceMillis(2_000);
        long expiry = shard.time.wallMicros() + 10_000_000;
        long order = shard.submit(closing(new Terms(
                Side.SELL, Outcome.YES, 100_00, 4_000, TimeInForce.GTD, expiry, OrderOptions.NONE.with(sliced))));

        fall();
        playVenue(9_000);

        assertThat(shard.order(order).filled()).isEqualTo(100_00);
    }

    @Test
    void aClosingIcebergWithdrawsACloseThatRestsOnlyOnce() {
        long profit = holdAndOffer(closing(TestOrders.terms(Side.SELL, 100, 7_000, TimeInForce.GTC)));
        Terms terms = stop(Side.SELL, Outcome.YES, 4_500, 4_800);
        long order = shard.submit(closing(
                terms.with(OrderOptions.NONE.with(terms.options().extra().withDisplaySize(10_00)))));

        fall();
        playVenue(2_000);

        assertThat(shard.order(order).reserved()).isEqualTo(10_00);
        assertThat(shard.order(profit).children()).hasSize(1);

        shard.cancel(order);
        playVenue(500);
        assertThat(shard.order(profit).reserved()).isEqualTo(100_00);
    }

    @Test
    void aClosingOneGoesBeforeAnEarlierOneWhoseLimitTheMarketHasPassed() {
        long passed = holdAndOffer(closing(stop(Side.SELL, Outcome.YES, 5_000, 5_500)));
        long order = shard.submit(closing(stop()));

        fall();
        playVenue(500);

        assertThat(shard.order(order).filled()).isEqualTo(100_00);
        assertThat(shard.order(passed).stop()).isEqualTo(Stop.NOTHING_TO_CLOSE);
    }

    private long holdAndOffer(Terms close) {
        hold("A", 100);
        long order = shard.submit(close);
        playVenue(10);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        return order;
    }

    /** Of the first two orders' children, A fills those that take, and rests the others until they are cancelled. */
    private void playVenue(long millis) {
        for (long left = millis; left > 0; left -= 10) {
            Stream.of(1, 2)
                    .map(shard.ledger.orders()::byNumber)
                    .filter(Objects::nonNull)
                    .flatMap(order -> order.unsettledChildren().stream())
                    .toList()
                    .forEach(this::answer);
            shard.a.answersEveryQuery();
            bid(shard.a, 4_400, 100);
            shard.waitMillis(10);
        }
    }

    private void answer(Child child) {
        long size = Sizes.whole(child.intent().size());
        if (!child.intent().resting()) {
            shard.a.tells(child.id(), ChildState.FILLED, size, ScriptedVenue.fill("x" + child.id(), size));
        } else if (shard.a.cancels.stream().anyMatch(cancel -> cancel.childId().equals(child.id()))) {
            shard.a.tells(child.id(), ChildState.CANCELLED);
        } else if (child.state() == ChildState.PENDING) {
            shard.a.tells(child.id(), ChildState.WORKING);
        }
    }

    private void hold(String venue, long contracts) {
        shard.change(new DeskChange.Adjust(
                List.of(new Adjustment(venue, "T", "C", venue, Sizes.of(contracts), 5_000, 0, "", "ops", 0))));
    }

    private void assertWaits(long order) {
        shard.waitMillis(500);
        assertThat(shard.order(order).awaitsTrigger()).isTrue();
        assertThat(shard.order(order).children()).isEmpty();
    }

    private void fall() {
        bid(shard.a, 5_000, 0);
        bid(shard.b, 4_900, 0);
        shard.waitMillis(2);
    }

    private static void bid(ScriptedVenue venue, int price, long size) {
        venue.shows(true, price, size);
        venue.feedCatchesUp();
    }

    private static Terms closing(Terms terms) {
        return terms.with(terms.options().withReduceOnly(true));
    }

    private static Terms stop() {
        return stop(Side.SELL, Outcome.YES, 4_500, 4_000);
    }

    private static Terms stop(Side side, Outcome outcome, int stopPrice, int limit) {
        return new Terms(
                side,
                outcome,
                100_00,
                limit,
                TimeInForce.GTC,
                0,
                OrderOptions.NONE.with(ExtraTerms.NONE.withStopPrice(stopPrice)));
    }
}
