package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed can be ahead of a child's reports or behind them. No size is subtracted twice. */
class SharedLevelTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @Test
    void sizeThatIsBothGoneAndClaimedIsNotLostToTheNextOrder() {
        shard.a.asks(5_000, 200);
        shard.buy(TimeInForce.IOC);
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);
        assertThat(shard.a.orders).hasSize(1);

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(100_00L, 100_00L);
    }

    @Test
    void anOrderWhoseChildWasOvertakenGetsTheSizeThatTheOtherLeft() {
        shard.a.asks(5_000, 100);
        shard.a.asks(5_100, 100);
        shard.b.asks(5_200, 100);
        shard.buy(TimeInForce.IOC);
        String overtaken = shard.a.child().childId();
        Terms terms = terms(Side.BUY, 100, 5_200, TimeInForce.IOC);
        shard.submit(terms.with(terms.options().withWorkForMillis(0)));

        shard.a.tells(overtaken, ChildState.CANCELLED);
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_000, 5_100, 5_100);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void itGetsThatSizeAlsoIfTheOthersFillIsReportedFirst() {
        shard.a.asks(5_000, 100);
        shard.a.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        String overtaken = shard.a.child().childId();
        Terms terms = terms(Side.BUY, 100, 5_200, TimeInForce.IOC);
        shard.submit(terms.with(terms.options().withWorkForMillis(0)));

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.tells(overtaken, ChildState.CANCELLED);
        shard.a.asks(5_000, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_000, 5_100, 5_100);
    }

    @Test
    void sizeThatARestingOrderIsComingBackForIsNotOnOffer() {
        shard.restOnA();
        shard.b.asks(7_000, 100);
        shard.b.asks(5_000, 100);
        shard.waitMillis(5);
        assertThat(shard.a.cancels).hasSize(1);
        long later = shard.submit(terms(Side.BUY, 100, 8_000, TimeInForce.GTC));
        assertThat(pricesOf(later)).containsExactly(7_000);
    }

    @ParameterizedTest
    @CsvSource({"true, 5", "false, 300"})
    void itIsFreeOnceThatOrderIsCancelledOrItsVenueIsLateToAnswer(boolean cancelled, int millis) {
        long resting = shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.waitMillis(5);
        assertThat(shard.a.cancels).hasSize(1);
        long later = shard.buy(TimeInForce.IOC);

        if (cancelled) {
            shard.cancel(resting);
        }
        shard.waitMillis(millis);

        assertThat(pricesOf(later)).containsExactly(5_000);
    }

    @Test
    void aShareThatWaitsForAClaimKeepsItsFallbackFromLaterOrders() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 150);
        shard.b.asks(5_200, 1_000);
        buyInDoubt();
        long second = shard.submit(terms(Side.BUY, 150, 5_200, TimeInForce.IOC));
        long third = shard.buy(TimeInForce.IOC);
        assertThat(pricesOf(second)).containsExactly(5_100);
        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(50_00L);

        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.b.reports(ChildState.FILLED, 50, new Execution("y", 5_100, 50_00, 0));
        shard.waitMillis(10);

        assertThat(pricesOf(second)).containsExactly(5_100, 5_100);
        assertThat(pricesOf(third)).containsExactly(5_200);
    }

    @Test
    void aShareThatWaitsKeepsNothingFromAnEarlierOrder() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.b.asks(5_200, 1_000);
        long earlier = buyInDoubt();
        long later = shard.buy(TimeInForce.IOC);

        shard.a.reports(ChildState.CANCELLED, 0);
        shard.b.reports(ChildState.FILLED, 100, new Execution("x", 5_100, 100_00, 0));
        shard.waitMillis(10);

        assertThat(pricesOf(earlier)).containsExactly(5_000, 5_100);
        assertThat(pricesOf(later)).containsExactly(5_200);
    }

    @Test
    void anOrderWhoseHeldSizeALaterChildFoundGoneChoosesAgainFirst() {
        long earlier = waitWithAFallbackOnB(200);
        long later = shard.submit(terms(Side.BUY, 200, 5_200, TimeInForce.IOC));
        assertThat(pricesOf(later)).containsExactly(5_100);

        shard.b.reports(ChildState.CANCELLED, 0);
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(10);

        assertThat(pricesOf(earlier)).containsExactly(5_200);
        assertThat(pricesOf(later)).containsExactly(5_100);
    }

    @Test
    void soDoesOneWhoseHeldSizeLeftTheFeed() {
        long earlier = waitWithAFallbackOnB(100);

        shard.b.asks(5_100, 0);
        shard.submit(terms(Side.BUY, 200, 5_200, TimeInForce.IOC));
        shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.waitMillis(10);

        assertThat(pricesOf(earlier)).containsExactly(5_200);
    }

    /** Returns an order of 100 that waits for another's claim on A, and holds 100 of what B shows at 0.51. */
    private long waitWithAFallbackOnB(long shown) {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, shown);
        shard.b.asks(5_200, 100);
        buyInDoubt();
        return shard.buy(TimeInForce.IOC);
    }

    /** Its child goes to A for 100 of 200. The feed then shows 100, which may or may not be what the child has left. */
    private long buyInDoubt() {
        shard.a.asks(5_000, 200);
        long order = shard.buy(TimeInForce.IOC);
        shard.a.asks(5_000, 100);
        shard.a.feedCatchesUp();
        shard.waitMillis(1);
        return order;
    }

    @Test
    void sizeThatAChildLeftBecauseItFoundBetterIsNotPassedOver() {
        shard.a.asks(5_100, 200);
        shard.b.asks(5_200, 1_000);
        buyInDoubt();
        String first = shard.a.child().childId();
        long reaching = shard.submit(terms(Side.BUY, 200, 5_200, TimeInForce.IOC));
        long later = shard.buy(TimeInForce.IOC);
        assertThat(pricesOf(reaching)).containsExactly(5_100);
        String second = shard.a.child().childId();

        // The second child takes the 100 that were in doubt, and leaves all 200 at its own price.
        shard.a.asks(5_000, 0);
        shard.a.tells(first, ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));
        shard.a.feedCatchesUp();
        shard.waitMillis(5);
        shard.a.tells(second, ChildState.FILLED, 100, ScriptedVenue.fill("y", 100));
        shard.waitMillis(5);

        assertThat(pricesOf(later)).containsExactly(5_100);
    }

    @Test
    void aCrowdGoesDownTheBookAtOnce() {
        for (int price = 5_000; price <= 5_200; price += 100) {
            (price == 5_100 ? shard.b : shard.a).asks(price, 100);
        }

        assertThat(Stream.generate(() -> shard.buy(TimeInForce.IOC)).limit(3).map(this::pricesOf))
                .containsExactly(List.of(5_000), List.of(5_100), List.of(5_200));
    }

    @Test
    void claimedSizeThatIsNotTakenGoesToTheOrderThatWaited() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        long first = buyInDoubt();
        long second = shard.buy(TimeInForce.IOC);

        shard.cancel(first);
        shard.a.reports(ChildState.REJECTED, 0);
        shard.waitMillis(5);

        assertThat(pricesOf(second)).containsExactly(5_000);
    }

    @Test
    void anOrderThatFindsAllTheSizeClaimedWaitsAFewTripsForIt() {
        shard.a.asks(5_000, 100);
        long first = shard.buy(TimeInForce.IOC);
        long second = shard.buy(TimeInForce.IOC);
        long third = shard.buy(TimeInForce.IOC);
        shard.a.reports(ChildState.REJECTED, 0);
        shard.waitMillis(5);
        assertThat(pricesOf(first)).containsExactly(5_000, 5_000);

        shard.cancel(first);
        shard.a.reports(ChildState.REJECTED, 0);
        shard.waitMillis(50);

        assertThat(pricesOf(second)).containsExactly(5_000);
        assertThat(shard.order(third).isFinal()).isTrue();
    }

    @Test
    void aLevelThatShowsNoLessThanWhenItWasClaimedIsNotInDoubt() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(1);
        shard.a.feedCatchesUp();

        assertThat(pricesOf(shard.buy(TimeInForce.IOC))).containsExactly(5_100);
    }

    @Test
    void norIsOneThatShowsOnlyAColleaguesUnacknowledgedChild() {
        shard.b.asks(5_100, 100);
        shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
        shard.a.asks(5_000, 100);

        assertThat(pricesOf(shard.buy(TimeInForce.IOC))).containsExactly(5_100);
    }

    @Test
    void aColleagueThatCameAndWentIsInNoDoubtOnceTheFeedShowsItsComing() {
        shard.b.asks(5_100, 100);
        long colleague = shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
        shard.waitMillis(5);
        shard.a.reports(ChildState.WORKING, 0);
        long cameAt = shard.a.now();
        shard.cancel(colleague);
        shard.waitMillis(5);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.a.asks(5_000, 100);
        shard.market.feed("A").caughtUp(cameAt);

        assertThat(pricesOf(shard.buy(TimeInForce.IOC))).containsExactly(5_100);
    }

    @Test
    void doubtsOverLaterChildrenDoNotKeepAnOrderWaiting() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        Terms sell = on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC));
        shard.submit(sell);
        long order = shard.buy(TimeInForce.IOC);
        assertThat(pricesOf(order)).isEmpty();

        for (int colleagues = 0; colleagues < 3; colleagues++) {
            String earlier = shard.a.child().childId();
            shard.waitMillis(5);
            shard.a.feedCatchesUp();
            shard.submit(sell);
            shard.a.tells(earlier, ChildState.REJECTED);
        }

        assertThat(pricesOf(order)).startsWith(5_000);
    }

    @Test
    void anOrderWhoseChildMissedGoesBeforeALaterOrdersSecondTry() {
        shard.b.asks(5_000, 100);
        shard.a.asks(5_100, 100);
        long older = shard.buy(TimeInForce.IOC);
        Terms terms = terms(Side.BUY, 100, 5_200, TimeInForce.IOC);
        long later = shard.submit(on("A", terms));
        shard.a.feedCatchesUp();
        shard.b.reports(ChildState.CANCELLED, 0);
        shard.a.reports(ChildState.REJECTED, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(pricesOf(older)).containsExactly(5_000, 5_100);
        assertThat(pricesOf(later)).containsExactly(5_100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5})
    void ofTwoOrdersThatWaitedTheOlderGetsIt(int millis) {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 200);
        long first = buyInDoubt();
        long older = shard.buy(TimeInForce.IOC);
        shard.waitMillis(1);
        long newer = shard.buy(TimeInForce.IOC);
        shard.waitMillis(millis - 1);

        shard.cancel(first);
        shard.a.reports(ChildState.REJECTED, 0);
        shard.waitMillis(5);

        assertThat(pricesOf(older)).containsExactly(5_000);
        assertThat(pricesOf(newer)).containsExactly(5_100);
    }

    /** If the child was lost, the size is still there. Either way the feed tells. */
    @ParameterizedTest
    @CsvSource({"0, 5100", "100, 5000"})
    void noOrderWaitsForAnothersAcknowledgement(long leftOnA, int price) {
        TestShard none = new TestShard(Finality.NONE);
        none.a.asks(5_000, 200);
        none.b.asks(5_100, 100);
        none.buy(TimeInForce.IOC);
        none.a.asks(5_000, 100);
        none.a.feedCatchesUp();
        long second = none.buy(TimeInForce.IOC);
        none.waitMillis(120);

        none.a.asks(5_000, leftOnA);
        none.a.feedCatchesUp();
        none.waitMillis(5);

        assertThat(none.order(second).children())
                .extracting(child -> child.intent().price())
                .containsExactly(price);
    }

    @Test
    void aMissThatOnlyAQueryFoundDoesNotHideSizeThatHasComeSince() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        long order = shard.buy(TimeInForce.IOC);
        shard.waitMillis(80);
        shard.a.asks(5_000, 300);
        shard.a.feedCatchesUp();
        shard.waitMillis(20);

        shard.a.answers(ChildState.CANCELLED, 0);

        assertThat(pricesOf(order)).containsExactly(5_000, 5_000);
    }

    @Test
    void aChildWhoseReportIsOverdueHidesNoRefill() {
        TestShard none = new TestShard(Finality.NONE);
        none.a.asks(5_000, 100);
        none.b.asks(5_100, 100);
        none.buy(TimeInForce.IOC);
        none.waitMillis(80);
        none.a.feedCatchesUp();

        none.buy(TimeInForce.IOC);

        assertThat(none.a.orders).hasSize(2);
    }

    @Test
    void aFillThatOnlyAQueryFoundIsNotCountedTwice() {
        shard.a.asks(5_000, 200);
        shard.b.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(1);
        shard.a.asks(5_000, 100);
        shard.a.feedCatchesUp();
        shard.waitMillis(300);
        shard.a.answers(ChildState.FILLED, 100, ScriptedVenue.fill("x", 100));

        long second = shard.buy(TimeInForce.IOC);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(pricesOf(second)).containsExactly(5_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakerWhoseEndOvertookItsFillIsNotSubtractedTwice(boolean fillHeard) {
        shard.a.asks(5_000, 200);
        shard.b.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(2);
        shard.a.reports(ChildState.FILLED, 100);
        if (fillHeard) {
            shard.a.reports(ChildState.WORKING, 100, ScriptedVenue.fill("x", 100));
        }
        shard.a.asks(5_000, 100);
        shard.a.feedCatchesUp();

        assertThat(pricesOf(shard.buy(TimeInForce.IOC))).containsExactly(5_000);
    }

    @Test
    void aFillThatComesAfterItsChildsEndLeavesNothingInDoubt() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.buy(TimeInForce.IOC);
        shard.waitMillis(2);
        shard.a.reports(ChildState.FILLED, 100);
        shard.a.reports(ChildState.WORKING, 100, ScriptedVenue.fill("x", 100));

        assertThat(pricesOf(shard.buy(TimeInForce.IOC))).containsExactly(5_100);
    }

    @Test
    void aPartlyFilledColleagueHidesOnlyWhatIsLeftOfIt() {
        shard.submit(on("A", terms(Side.SELL, 1_000, 5_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 990, ScriptedVenue.fill("x", 990));
        shard.a.asks(5_000, 110);
        shard.a.feedCatchesUp();
        shard.b.asks(5_200, 100);

        long buy = shard.buy(TimeInForce.IOC);
        shard.waitMillis(5);
        shard.a.reports(ChildState.CANCELLED, 990);

        assertThat(pricesOf(buy)).containsExactly(5_000);
    }

    @Test
    void aColleaguesFillThatTheFeedHasYetToShowIsNoOtherFirmsSize() {
        shard.submit(on("A", terms(Side.SELL, 444, 5_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.asks(5_000, 444);
        shard.a.feedCatchesUp();
        shard.b.asks(5_200, 100);
        shard.waitMillis(10);
        shard.a.reports(ChildState.WORKING, 377, ScriptedVenue.fill("x", 377));

        long buy = shard.buy(TimeInForce.IOC);
        shard.a.asks(5_000, 67);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);

        assertThat(shard.a.cancels).isEmpty();
        assertThat(pricesOf(buy)).containsExactly(5_200);
    }

    private enum Shrinking {
        REDUCED,
        FILLED_BY_ITS_FIRST_REPORT,
        FILLED_BEFORE_ITS_CANCEL,
        FILLED_WITH_NO_PRICES_YET
    }

    @ParameterizedTest
    @EnumSource
    void sizeThatHasLeftAColleaguesChildIsNoOtherFirmsSize(Shrinking how) {
        long colleague = sellOnAVenueThatReduces();
        if (how != Shrinking.FILLED_BY_ITS_FIRST_REPORT) {
            shard.a.reports(ChildState.WORKING, 0);
        }
        shard.a.asks(5_000, 1_000);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);
        switch (how) {
            case REDUCED -> {
                shard.amend(colleague, new Amendment("less", 10_00, 0));
                confirmAReductionTo(10);
            }
            case FILLED_BY_ITS_FIRST_REPORT -> shard.a.reports(ChildState.WORKING, 990, ScriptedVenue.fill("x", 990));
            case FILLED_BEFORE_ITS_CANCEL -> {
                shard.cancel(colleague);
                shard.a.reports(ChildState.CANCELLED, 990, ScriptedVenue.fill("x", 990));
            }
            case FILLED_WITH_NO_PRICES_YET -> shard.a.reports(ChildState.FILLED, 1_000);
        }
        int cancels = shard.a.cancels.size();

        long buy = shard.buy(TimeInForce.IOC);
        shard.a.asks(5_000, Sizes.whole(shard.order(colleague).children().get(0).atRisk()));
        shard.a.feedCatchesUp();
        shard.waitMillis(10);

        assertThat(shard.a.cancels).hasSize(cancels);
        assertThat(pricesOf(buy)).containsExactly(5_200);
    }

    @Test
    void aReductionThatTheFeedShowsBeforeItsConfirmationHidesNothing() {
        long colleague = sellOnAVenueThatReduces();
        shard.a.reports(ChildState.WORKING, 0);
        shard.waitMillis(10);
        shard.amend(colleague, new Amendment("less", 10_00, 0));
        shard.a.asks(5_000, 110);
        shard.a.feedCatchesUp();

        long buy = shard.buy(TimeInForce.IOC);
        confirmAReductionTo(10);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);
        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(pricesOf(buy)).containsExactly(5_000);
    }

    @Test
    void norDoesOneThatWasNeverConfirmedOnceItsChildIsCancelled() {
        long colleague = sellOnAVenueThatReduces();
        shard.a.reports(ChildState.WORKING, 0);
        shard.waitMillis(10);
        shard.amend(colleague, new Amendment("less", 10_00, 0));
        shard.a.asks(5_000, 110);
        shard.a.feedCatchesUp();
        shard.waitMillis(10);
        shard.cancel(colleague);
        shard.a.reports(ChildState.CANCELLED, 0);

        long buy = shard.buy(TimeInForce.IOC);
        shard.waitMillis(5);
        shard.a.asks(5_000, 100);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(pricesOf(buy)).containsExactly(5_000);
    }

    private long sellOnAVenueThatReduces() {
        shard.a.guarantees = Guarantees.ALL.withReduce(true);
        shard.b.asks(5_200, 100);
        return shard.submit(on("A", terms(Side.SELL, 1_000, 5_000, TimeInForce.GTC)));
    }

    private void confirmAReductionTo(long size) {
        assertThat(shard.a.reductions).containsExactly(Sizes.of(size));
        shard.a.says(new VenueReport.Reduced(shard.a.child().childId(), shard.a.now(), Sizes.of(size)));
    }

    @Test
    void aColleagueThatTheFeedHasYetToShowHidesNothing() {
        shard.a.asks(5_000, 100);
        shard.b.asks(5_200, 100);
        shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);

        long buy = shard.buy(TimeInForce.IOC);
        shard.waitMillis(300);
        shard.a.asks(5_000, 200);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);

        assertThat(pricesOf(buy)).containsExactly(5_000);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1, 300, false",
        "0, 1, 300, true",
        "50, 1, 300, false",
        "0, 2, 300, false",
        "0, 2, 300, true",
        "0, 1, 0, true"
    })
    void colleaguesWhoseFillsAreReportedLateHideNothing(long ahead, int colleagues, long leastShown, boolean asked) {
        List<String> children = restOffersBehind(ahead, colleagues);
        long tradedMicros = shard.a.now();
        show(leastShown);
        show(300);

        long buy = shard.submit(terms(Side.BUY, 300, 6_500, TimeInForce.IOC));
        for (String child : children) {
            shard.waitMillis(100);
            shard.a.feedCatchesUp();
            shard.waitMillis(5);
            long now = shard.a.now();
            shard.a.says(new VenueReport.Found(
                    child,
                    now,
                    asked ? shard.a.lastQuery() : 0,
                    asked ? now : tradedMicros,
                    ChildState.FILLED,
                    100_00,
                    List.of(ScriptedVenue.fill(child, 100)),
                    VenueReport.Trouble.NONE,
                    ""));
            shard.waitMillis(5);
            shard.a.feedCatchesUp();
        }
        shard.waitMillis(20);

        assertThat(pricesOf(buy)).containsOnly(5_000);
        assertThat(shard.order(buy).reserved()).isEqualTo(300_00);
    }

    @Test
    void norDoesOneWhoseAcknowledgementIsLateToo() {
        shard.b.asks(5_800, 1_000);
        shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
        String child = shard.a.child().childId();
        long arrivedMicros = shard.a.now();
        show(400);
        shard.waitMillis(1_500);
        show(300);
        shard.a.says(new VenueReport.Found(
                child,
                shard.a.now(),
                0,
                arrivedMicros,
                ChildState.WORKING,
                0,
                List.of(),
                VenueReport.Trouble.NONE,
                ""));
        shard.a.feedCatchesUp();

        shard.submit(terms(Side.BUY, 300, 6_500, TimeInForce.IOC));
        shard.waitMillis(300);

        assertThat(shard.b.orders).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"400, 300", "400, 1000", "1200, 300"})
    void norDoesOneOfWhichItsVenueHasYetToSayAnything(int fillsAfterMillis, int buyAfterMillis) {
        shard.b.asks(5_800, 1_000);
        shard.waitMillis(2_000);
        shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
        show(400);
        shard.waitMillis(fillsAfterMillis);
        show(300);
        shard.waitMillis(buyAfterMillis);
        shard.a.feedCatchesUp();

        long buy = shard.submit(terms(Side.BUY, 300, 6_500, TimeInForce.IOC));
        for (int waited = 0; waited < 2_500; waited += 50) {
            shard.waitMillis(50);
            shard.a.feedCatchesUp();
        }

        assertThat(pricesOf(buy)).containsOnly(5_000);
        assertThat(shard.order(buy).reserved()).isEqualTo(300_00);
    }

    @Test
    void aFallThatTheSizeAheadOfAColleagueExplainsHoldsNobodyUp() {
        restOffersBehind(100, 1);
        show(400);

        shard.submit(terms(Side.BUY, 400, 6_500, TimeInForce.IOC));

        assertThat(shard.b.child().sizeHundredths()).isEqualTo(100_00);
    }

    @Test
    void oneWordThatAColleagueStillRestsEndsTheDoubt() {
        restOffersBehind(0, 1);
        show(300);
        shard.a.reports(ChildState.WORKING, 0);

        shard.submit(terms(Side.BUY, 300, 6_500, TimeInForce.IOC));

        assertThat(shard.b.child().sizeHundredths()).isEqualTo(100_00);
    }

    /** Each offers 100 at 0.50 on A, and other firms then add 300. B asks 0.58. */
    private List<String> restOffersBehind(long ahead, int colleagues) {
        shard.b.asks(5_800, 1_000);
        show(ahead);
        for (int i = 1; i <= colleagues; i++) {
            shard.submit(on("A", terms(Side.SELL, 100, 5_000, TimeInForce.GTC)));
            shard.a.reports(ChildState.WORKING, 0);
            show(ahead + 100L * i);
        }
        show(ahead + 100L * colleagues + 300);
        return shard.a.orders.stream().map(VenueOrder::childId).toList();
    }

    private void show(long size) {
        shard.a.asks(5_000, size);
        shard.a.feedCatchesUp();
        shard.waitMillis(5);
    }

    @Test
    void aChildIsTheDesksOwnUntilTheFeedHasShownItsEnd() {
        long order = shard.restOnA();
        shard.a.shows(true, 5_200, 100);
        shard.waitMillis(5);
        assertThat(ownBid()).isEqualTo(100_00);

        shard.cancel(order);
        shard.a.reports(ChildState.CANCELLED, 0);
        assertThat(ownBid()).isEqualTo(100_00);

        shard.a.feedCatchesUp();
        assertThat(ownBid()).isZero();
    }

    private List<Integer> pricesOf(long order) {
        return shard.order(order).children().stream()
                .map(child -> child.intent().price())
                .toList();
    }

    /** A leader and a standby must agree on it. */
    private long ownBid() {
        List<Long> seen = Stream.of(shard.leader, shard.standby)
                .map(each -> each.ownSizes("C", shard.time.wallMicros())
                        .at(shard.market.books("C").get(0), Side.BUY, 5_200))
                .distinct()
                .toList();
        assertThat(seen).hasSize(1);
        return seen.get(0);
    }
}
