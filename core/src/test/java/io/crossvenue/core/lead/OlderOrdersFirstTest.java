package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import io.crossvenue.core.venue.VenueReport.Trouble;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An order that rests or waits for new size has the first choice of it, and keeps no more than it needs. */
class OlderOrdersFirstTest {
    private final TestShard shard =
            new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 1_000_000, 0, Fees.FREE), Outcome.YES);

    @Test
    void aRestingOrderGetsNewSizeAndTheNewOrderTheNextBest() {
        long older = shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        long newer = shard.buy(IOC);
        assertThat(takenBy(newer)).containsExactly("100 at 5100");

        shard.a.reports(CANCELLED, 0);
        assertThat(takenBy(older)).containsExactly("100 at 5000");
    }

    @Test
    void anOrderWithTimeToWorkGetsNewSizeFirst() {
        Terms terms = terms(BUY, 100, 5_200, IOC);
        long older = shard.submit(terms.with(terms.options().withWorkForMillis(20_000)));
        shard.waitMillis(500);
        shard.b.asks(5_000, 100);

        long newer = shard.buy(GTC);

        assertThat(takenBy(older)).containsExactly("100 at 5000");
        assertThat(takenBy(newer)).isEmpty();
    }

    @Test
    void sizeThatARejectedChildGaveUpGoesToTheRestingOrder() {
        shard.b.shows(true, 4_900, 10);
        shard.b.asks(5_000, 100);
        long rejected = shard.buy(IOC);
        long older = shard.restOnA();
        shard.waitMillis(5);
        shard.cancel(rejected);
        shard.b.reports(REJECTED, 0);
        shard.waitMillis(200);

        long newer = shard.buy(IOC);
        shard.a.reports(CANCELLED, 0);

        assertThat(takenBy(newer)).isEmpty();
        assertThat(takenBy(older)).containsExactly("100 at 5000");
    }

    @Test
    void olderOrdersThatCannotUseTheSizeHoldNobodyUp() {
        shard.b.shows(true, 4_900, 10);
        rest(on("A", terms(BUY, 100, 5_200, GTC)));
        rest(terms(BUY, 10_000, 5_200, GTC));
        rest(terms(BUY, 100, 4_900, GTC));
        shard.b.asks(5_000, 100);

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void anOrderThatIsTooSmallForTheSizeDoesNotHideItFromMoreTimidOnes() {
        shard.b.asks(5_000, 4);
        shard.submit(terms(BUY, 4, 5_200, IOC));
        TestOrders.tell(shard.b, shard.b.child(), REJECTED, "invalid");
        shard.b.shows(true, 4_900, 10);
        rest(terms(BUY, 1, 5_300, GTC));
        long older = shard.restOnA();
        shard.b.asks(5_000, 100);

        assertThat(takenBy(shard.buy(IOC))).isEmpty();

        shard.a.reports(CANCELLED, 0);
        assertThat(takenBy(older)).containsExactly("100 at 5000");
    }

    @Test
    void anOrderWithTooFewChildrenForAFeesRoundingDoesNotHideSizeFromSmallerOnes() {
        FeeSchedule down = new FeeSchedule(new FeeRates(70_000, 0, 0), FeeRates.FREE, 10_000, Rounding.DOWN);
        shard.market.feed("B").publish(0, new ListingTerms(100, 0, down));
        shard.b.shows(true, 4_900, 10);
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 2)));
        rest(terms(BUY, 1_000, 5_100, GTC));
        // The least cap that leaves it a child with which to rest again.
        shard.change(new DeskChange.SetLimits("", new Limits(0, 0, 0, 0, 2_000, 3)));
        rest(terms(BUY, 10, 5_100, GTC));

        shard.b.asks(5_000, 1_000);
        shard.waitMillis(1);

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
        shard.a.reports(CANCELLED, 0);
        assertThat(shard.b.orders).singleElement().matches(child -> child.sizeHundredths() == 1_00);
    }

    @Test
    void aRemainderThatFitsNowhereDoesNotKeepItsOrderFromMoving() {
        long older = shard.restOnA();
        shard.change(
                new DeskChange.PutVenues(List.of(shard.ledger.desk().venue("A").withSizeStep(1))));
        shard.market.feed("A").publish(0, new ListingTerms(100, 1_00, null));
        shard.amend(older, new Amendment("more", 100_37, 0));
        shard.waitMillis(600);
        shard.b.asks(5_000, 100);
        shard.waitMillis(5);

        assertThat(takenBy(shard.buy(IOC))).isEmpty();

        shard.a.reports(CANCELLED, 0);
        assertThat(takenBy(older)).containsExactly("100 at 5000");
    }

    @Test
    void newOrdersSetNoMoreMovesGoingUnderALargerBook() {
        assertThat(movesBeforeNewOrders(1_500)).isEqualTo(new OlderOrdersFirstTest().movesBeforeNewOrders(400));
    }

    private int movesBeforeNewOrders(int resting) {
        for (int i = 0; i < resting; i++) {
            shard.restOnA();
            shard.waitMillis(1);
        }
        shard.b.asks(5_000, 1_000_000);
        for (int i = 0; i < 20; i++) {
            assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
        }
        return shard.a.cancels.size();
    }

    @Test
    void aMovingOrderGivesUpWhatHasFilledWhereItRested() {
        long moving = shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.waitMillis(1);
        shard.a.reports(WORKING, 70, ScriptedVenue.fill("x", 70));

        assertThat(takenBy(shard.submit(terms(BUY, 70, 5_200, IOC)))).containsExactly("70 at 5000");
        assertThat(takenBy(shard.submit(terms(BUY, 10, 5_200, IOC)))).containsExactly("10 at 5100");
        shard.a.reports(CANCELLED, 70);
        assertThat(takenBy(moving)).containsExactly("30 at 5000");
    }

    @Test
    void aMovingOrderGivesUpWhatItsTraderNoLongerWants() {
        long moving = shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.waitMillis(1);

        shard.amend(moving, new Amendment("less", 30_00, 0));
        assertThat(takenBy(shard.submit(terms(BUY, 70, 5_200, IOC)))).containsExactly("70 at 5000");

        shard.amend(moving, new Amendment("lower", 0, 4_800));
        assertThat(takenBy(shard.submit(terms(BUY, 30, 5_200, IOC)))).containsExactly("30 at 5000");
    }

    @Test
    void aMovingOrderWhoseSizeHasGoneGetsTheNextBestBeforeANewOrder() {
        long moving = shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.waitMillis(1);
        shard.b.asks(5_000, 0);

        assertThat(takenBy(shard.buy(IOC))).isEmpty();

        shard.a.reports(CANCELLED, 0);
        assertThat(takenBy(moving)).containsExactly("100 at 5100");
    }

    @Test
    void anOrderThatHasGivenUpItsPlaceTakesWhatIsLeftOfTheSize() {
        long moving = shard.restOnA();
        shard.b.asks(5_000, 5);
        shard.waitMillis(1);
        shard.b.asks(5_000, 4);

        shard.a.reports(CANCELLED, 0);

        assertThat(takenBy(moving)).containsExactly("4 at 5000");
    }

    @Test
    void anEarlierOrderWhoseChildFailedGetsTheSizeThatALaterOneIsMovingFor() {
        shard.b.shows(true, 4_900, 10);
        shard.b.asks(5_100, 100);
        long earlier = shard.buy(IOC);
        rest(terms(BUY, 100, 5_000, GTC));
        shard.a.asks(5_200, 100);
        shard.b.asks(5_100, 0);
        shard.b.asks(5_000, 100);
        shard.waitMillis(1);

        shard.b.reports(REJECTED, 0);

        assertThat(takenBy(earlier)).containsExactly("100 at 5100", "100 at 5000");
    }

    @Test
    void aMovingOrderGivesUpTheSizeOnceItsCancelIsRefused() {
        shard.restOnA();
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.waitMillis(1);

        shard.a.refuses(About.CANCEL);
        shard.waitMillis(1);

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @Test
    void noSizeIsKeptForAChildThatTheFeedShowsToHaveGone() {
        shard.restOnA();
        feedShowsAtTheChildsPrice(100, 0);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @Test
    void norIfThatFeedHasNotSaidHowFarItHasGot() {
        shard.restOnA();
        int price = shard.a.child().price();
        shard.a.shows(true, price, 100);
        shard.waitMillis(100);
        shard.a.shows(true, price, 0);
        shard.waitMillis(100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @ParameterizedTest
    @CsvSource({"500, 600, 0, 100", "0, 100, 30, 70", "500, 0, 100, 0", "0, 20, 50, 0"})
    void anUndatedLevelBoundsTheHoldOnlyByWhatAFallHasLeft(long first, long second, long last, long free) {
        shard.restOnA();
        for (long size : List.of(first, second, last)) {
            shard.waitMillis(10);
            shard.a.shows(true, shard.a.child().price(), size);
        }
        offerTwoLevels();

        assertThat(takenBy(shard.submit(terms(BUY, 100, 5_000, IOC))))
                .isEqualTo(free == 0 ? List.of() : List.of(free + " at 5000"));
    }

    @Test
    void aFallThatProvesOlderThanTheChildCostsItNoTurn() {
        long beforeMicros = shard.a.now();
        shard.waitMillis(10);
        shard.restOnA();
        shard.waitMillis(10);
        shard.a.shows(true, shard.a.child().price(), 500);
        shard.a.shows(true, shard.a.child().price(), 0);
        offerTwoLevels();

        shard.market.feed("A").caughtUp(beforeMicros + 1);

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUndatedFallOutlastsARefillOnceTheFeedHasPassedTheChildsArrival(boolean reportComesFirst) {
        shard.restOnA();
        feedShowsAtTheChildsPrice(100);
        showsUndated(70);
        VenueReport partFill = partFill(shard.a.child().childId(), 30);
        if (reportComesFirst) {
            shard.a.says(partFill);
        }
        showsUndated(0, 2_000);
        shard.a.says(partFill);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @Test
    void norDoesALaterChildAtThatPriceHideIt() {
        shard.restOnA();
        String first = shard.a.child().childId();
        shard.restOnA();
        feedShowsAtTheChildsPrice(200);
        shard.waitMillis(10);
        shard.a.tells(first, WORKING);
        showsUndated(100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void evenJustAfterAReportedPartFill() {
        shard.restOnA();
        String first = shard.a.child().childId();
        shard.restOnA();
        feedShowsAtTheChildsPrice(200);
        shard.waitMillis(10);
        shard.a.says(partFill(first, 30));
        showsUndated(100);
        offerTwoLevels();

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    /** The router hears the same if the first 100 were the child, it filled, and its report is late. */
    @Test
    void aLiveChildKeepsItsTurnIfOtherSizeCameAndWentBeforeIt() {
        shard.restOnA();
        showsUndated(100, 0, 100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
    }

    /** The router hears the same if the 200 were both children, the first filled, and its report is late. */
    @Test
    void alsoIfOtherSizeLeftItsLevelBeforeTheDesksNextChildCame() {
        shard.restOnA();
        shard.restOnA();
        showsUndated(100, 200, 100);
        offerTwoLevels();

        assertThat(shard.a.cancels).containsExactlyElementsOf(shard.a.orders);
    }

    @Test
    void norIfItWentLongBeforeTheOfferCame() {
        shard.restOnA();
        int price = shard.a.child().price();
        shard.a.shows(true, price, 100);
        shard.a.feedCatchesUp();
        shard.waitMillis(100);
        shard.a.shows(true, price, 0);
        shard.a.feedCatchesUp();
        shard.waitMillis(100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @Test
    void norIfItsLevelEmptiedBeforeItsAcknowledgementCameAndHasFilledAgain() {
        VenueReport late = restWithLateAcknowledgement(0);
        feedShowsAtTheChildsPrice(100, 0, 2_000);
        shard.a.says(late);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5000");
    }

    @Test
    void aLevelThatEmptiedBeforeTheChildArrivedSaysNothingOfIt() {
        VenueReport late = restWithLateAcknowledgement(25);
        feedShowsAtTheChildsPrice(100, 0, 100);
        shard.a.says(late);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
    }

    @Test
    void aMovingOrderHoldsOnlyAsMuchAsTheFeedLeavesOfItsChild() {
        shard.restOnA();
        feedShowsAtTheChildsPrice(100, 30);
        offerTwoLevels();

        assertThat(takenBy(shard.submit(terms(BUY, 100, 5_000, IOC)))).containsExactly("70 at 5000");
    }

    @ParameterizedTest
    @CsvSource({"-5, 100 at 5000", "1, 100 at 5100"})
    void aLaggingFeedEndsAHoldOnlyIfTheChildWentBeforeItsCancel(long goneAfterMillis, String taken) {
        shard.restOnA();
        feedShowsAtTheChildsPrice(100);
        shard.waitMillis(50);
        offerTwoLevels();
        long goneMicros = shard.a.now() + goneAfterMillis * 1_000;
        shard.waitMillis(5);

        shard.a.shows(true, shard.a.child().price(), 0);
        shard.market.feed("A").caughtUp(goneMicros);
        shard.waitMillis(1);

        assertThat(takenBy(shard.buy(IOC))).containsExactly(taken);
    }

    @Test
    void ofTwoChildrenAtOnePriceTheFirstIsTakenToHaveFilled() {
        shard.restOnA();
        shard.restOnA();
        feedShowsAtTheChildsPrice(200, 100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void childrenThatHaveGoneDoNotCostTheNextOrderItsTurn() {
        for (int i = 0; i < 21; i++) {
            shard.restOnA();
        }
        feedShowsAtTheChildsPrice(2_100, 100);
        offerTwoLevels();

        assertThat(takenBy(shard.buy(IOC))).containsExactly("100 at 5100");
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void aChildThatTheFeedLeavesOutMovesOnceItsVenueSaysThatItIsLive() {
        shard.restOnA();
        shard.waitMillis(600);
        shard.a.feedCatchesUp();
        offerTwoLevels();
        shard.waitMillis(300);
        assertThat(shard.a.cancels).isEmpty();

        shard.a.answersEveryQuery();
        feedShowsAtTheChildsPrice(0);
        shard.waitMillis(250);

        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void anEarlierRestingOrderDoesNotTakeWhatABolderOneIsMovingFor() {
        long timid = shard.restOnA();
        String timidChild = shard.a.child().childId();
        long bold = shard.submit(terms(BUY, 100, 5_300, GTC));
        shard.a.reports(WORKING, 0);
        shard.b.asks(5_000, 150);
        shard.waitMillis(1);

        shard.a.tells(timidChild, CANCELLED);
        shard.a.reports(CANCELLED, 0);

        assertThat(takenBy(timid)).containsExactly("50 at 5000");
        assertThat(takenBy(bold)).containsExactly("100 at 5000");
    }

    @ParameterizedTest
    @CsvSource({"1, 2", "50, 1"})
    void fractionsMoveTogetherToAVenueOfWholeContracts(long minSize, int resting) {
        shard.change(
                new DeskChange.PutVenues(List.of(shard.ledger.desk().venue("A").withSizeStep(1))));
        shard.market.feed("A").publish(0, new ListingTerms(100, minSize, null));
        long order = shard.submit(new Terms(BUY, Outcome.YES, 64, 5_200, GTC, 0));
        shard.a.reports(WORKING, 0);
        shard.amend(order, new Amendment("more", 1_01, 0));
        shard.a.reports(WORKING, 0);
        assertThat(shard.a.orders).hasSize(resting);

        shard.b.asks(5_000, 100);
        shard.waitMillis(5);
        List.copyOf(shard.a.cancels).forEach(child -> shard.a.tells(child.childId(), CANCELLED));

        assertThat(takenBy(order)).containsExactly("1 at 5000");
    }

    /** Returns the acknowledgement of a child that reaches A after so long, for the test to deliver. */
    private VenueReport restWithLateAcknowledgement(long tripMillis) {
        shard.b.shows(true, 4_900, 10);
        shard.buy(GTC);
        long atMicros = shard.a.now() + tripMillis * 1_000;
        return new VenueReport.Found(
                shard.a.child().childId(), atMicros, 0, atMicros, WORKING, 0, List.of(), Trouble.NONE, "");
    }

    /** One size every 10 ms. */
    private void feedShowsAtTheChildsPrice(long... sizes) {
        for (long size : sizes) {
            shard.waitMillis(10);
            shard.a.shows(true, shard.a.child().price(), size);
            shard.a.feedCatchesUp();
        }
    }

    private void showsUndated(long... sizes) {
        for (long size : sizes) {
            shard.waitMillis(10);
            shard.a.shows(true, shard.a.child().price(), size);
        }
    }

    private VenueReport partFill(String childId, long size) {
        long now = shard.a.now();
        return new VenueReport.Found(
                childId,
                now,
                0,
                now,
                WORKING,
                Sizes.of(size),
                List.of(ScriptedVenue.fill("x", size)),
                Trouble.NONE,
                "");
    }

    private void offerTwoLevels() {
        shard.b.asks(5_000, 100);
        shard.b.asks(5_100, 100);
        shard.waitMillis(1);
    }

    private void rest(Terms terms) {
        shard.submit(terms);
        shard.a.reports(WORKING, 0);
    }

    private List<String> takenBy(long order) {
        return shard.order(order).children().stream()
                .filter(child -> !child.intent().resting())
                .map(child -> Sizes.text(child.intent().size()) + " at "
                        + child.intent().price())
                .toList();
    }
}
