package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.tell;
import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.REJECTED;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.GTC;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.VenueOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tick, the least size and the fee belong to a listing, and change while it trades. */
class ListingTermsTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    private void publishOnA(ListingTerms terms) {
        shard.market.feed("A").publish(0, terms);
        shard.commit();
    }

    private void setOnA(ListingTerms terms) {
        shard.change(new DeskChange.PutContracts(
                List.of(shard.ledger.desk().contract("C").withTerms("A", terms))));
    }

    @Test
    void aFinerTickIsUsedOnceTheVenuePublishesIt() {
        publishOnA(new ListingTerms(10, 0, null));
        shard.a.asks(9_650, 100);

        shard.submit(terms(BUY, 100, 9_900, IOC));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(9_650);
    }

    @Test
    void aFinerTickIsReadFromThePricesOfAVenueThatPublishesNone() {
        shard.a.asks(9_650, 100);

        shard.submit(terms(BUY, 100, 9_900, IOC));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(9_650);
    }

    @Test
    void aRemainderUnderTheLeastSizeRestsElsewhereOrIsHeld() {
        publishOnA(new ListingTerms(100, 5_00, null));

        shard.submit(terms(BUY, 3, 5_000, GTC));
        long onlyOnA = shard.submit(on("A", terms(BUY, 3, 5_000, GTC)));
        shard.waitMillis(500);

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.b.orders).hasSize(1);
        assertThat(shard.order(onlyOnA).hold()).isEqualTo(Hold.BELOW_MIN_SIZE);
    }

    @Test
    void aRefusedSizeIsLearnedAndAlerted() {
        long order = shard.submit(on("A", terms(BUY, 3, 5_000, GTC)));
        tell(shard.a, shard.a.child(), REJECTED, "invalid");
        shard.submit(on("A", terms(BUY, 2, 5_000, GTC)));
        shard.waitMillis(60_000);

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.order(order).hold()).isEqualTo(Hold.BELOW_MIN_SIZE);
        assertThat(shard.ledger.alerts())
                .singleElement()
                .extracting(Note::text)
                .asString()
                .contains("no resting child under 4");
    }

    @Test
    void aTakersRefusedSizeHidesItsVenueForSecondsAndForLongerIfItIsRefusedAgain() {
        shard.a.asks(5_000, 10_000);
        for (int refusals = 1; refusals <= 3; refusals++) {
            shard.submit(on("A", terms(BUY, 500, 5_000, IOC)));
            assertThat(shard.a.orders).hasSize(refusals);
            tell(shard.a, shard.a.child(), REJECTED, "invalid");

            shard.waitMillis((1_500 << refusals) - 500);
            shard.submit(on("A", terms(BUY, 100, 5_000, IOC)));
            shard.waitMillis(1_000);
            assertThat(shard.a.orders).hasSize(refusals);
        }
        assertThat(shard.ledger.alerts()).hasSize(1);
    }

    @Test
    void aRefusedPriceFallsBackToWholeCents() {
        setOnA(new ListingTerms(10, 0, null));
        shard.submit(on("A", terms(BUY, 100, 5_050, GTC)));

        tell(shard.a, shard.a.child(), REJECTED, "invalid");

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_050, 5_000);
    }

    @Test
    void aTickThatTheVenueHasPublishedIsNotBlamedForAReject() {
        publishOnA(new ListingTerms(10, 0, null));
        shard.submit(on("A", terms(BUY, 3, 5_050, GTC)));

        tell(shard.a, shard.a.child(), REJECTED, "invalid");
        shard.waitMillis(1_000);
        shard.submit(on("A", terms(BUY, 100, 5_050, GTC)));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_050, 5_050);
    }

    @Test
    void aPublishedFeeThatIsHigherPullsAChildThatItCouldPushPastItsLimit() {
        shard.restOnA();

        publishOnA(new ListingTerms(100, 0, Fees.KALSHI));
        shard.b.drop();
        shard.a.reports(CANCELLED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_200, 5_000);
    }

    @Test
    void onlyAnOperatorCanLowerTheFeeThatWeAssume() {
        setOnA(new ListingTerms(0, 0, Fees.KALSHI));
        publishOnA(new ListingTerms(100, 0, Fees.FREE));
        shard.a.asks(5_200, 100);
        shard.buy(IOC);
        assertThat(shard.a.orders).isEmpty();

        setOnA(new ListingTerms(0, 0, Fees.FREE));
        shard.buy(IOC);

        assertThat(shard.a.orders).hasSize(1);
    }

    /** At 0.83 one contract pays a cent, and at 0.827 two. */
    @Test
    void noChildCanMeetAnOfferBetweenTicksThatBreaksItsLimit() {
        publishOnA(new ListingTerms(100, 0, Fees.KALSHI));
        shard.a.asks(8_270, 1);

        shard.submit(on("A", terms(BUY, 100, 8_400, GTC)));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(8_200);
    }

    @Test
    void anOfferBetweenTicksIsReachedFromTheNextTickAndHidesNothing() {
        publishOnA(new ListingTerms(100, 0, null));
        shard.a.asks(4_550, 1);
        shard.a.asks(4_600, 99);
        shard.a.shows(true, 3_050, 100);
        shard.b.asks(6_000, 100);

        shard.submit(terms(BUY, 100, 7_000, IOC));
        shard.submit(terms(Side.SELL, 100, 2_000, IOC));

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(4_600, 3_000);
        assertThat(shard.b.orders).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"BUY, 4000, 10000, 9900", "SELL, 6000, 0, 100"})
    void anOrderMovesUpToTheBoldestLimitThatThereIs(Side side, int first, int boldest, int price) {
        long order = shard.submit(on("A", terms(side, 100, first, GTC)));
        shard.a.reports(ChildState.WORKING, 0);

        shard.amend(order, new Amendment("r1", 0, boldest, true));
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(first, price);
    }

    @Test
    void aListingThatItsVenueSaysIsFreeIsRankedAsFree() {
        setOnA(new ListingTerms(0, 0, Fees.KALSHI));
        publishOnA(new ListingTerms(0, 0, Fees.FREE));
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 100);

        shard.submit(terms(BUY, 100, 7_000, IOC));

        assertThat(shard.a.orders).hasSize(1);
    }

    /** A's fee at 0.02 is 0.14 cents, and each fill's is rounded up to a cent. */
    @ParameterizedTest
    @CsvSource({"1, B", "4, B", "6, A", "1000, A"})
    void aSmallOrderCountsTheRounding(long size, String venue) {
        publishOnA(new ListingTerms(0, 0, Fees.KALSHI));
        shard.a.asks(200, 1_000);
        shard.b.asks(220, 1_000);

        long order = shard.submit(terms(BUY, size, 1_000, IOC));

        assertThat(shard.order(order).children()).extracting(Child::venue).containsExactly(venue);
    }

    /** The last contract is cheaper on B's second level than on A, but a hundred would not be. */
    @ParameterizedTest
    @CsvSource({"999, 200", "2, 220"})
    void roundingRaisesAChildsPriceOnlyIfItSavesMoreThanThatRisks(long firstLevel, int priceOnB) {
        publishOnA(new ListingTerms(0, 0, Fees.KALSHI));
        shard.a.asks(200, 1_000);
        shard.b.asks(200, firstLevel);
        shard.b.asks(220, 1_000);

        long order = shard.submit(terms(BUY, firstLevel + 1, 1_000, IOC));

        assertThat(shard.b.child().price()).isEqualTo(priceOnB);
        assertThat(shard.order(order).free()).isZero();
    }

    @Test
    void aFeeThatStartsInTwoDaysBindsRestingChildrenNowAndTakersADayBefore() {
        long dayMillis = 86_400_000;
        shard.change(new DeskChange.AnnounceFee("A", Fees.KALSHI, shard.time.wallMicros() + 2_000 * dayMillis));
        shard.a.asks(5_000, 1_000);

        shard.submit(terms(BUY, 100, 5_000, IOC));
        assertThat(shard.a.orders).extracting(VenueOrder::price).containsExactly(5_000);
        shard.submit(on("A", terms(BUY, 100, 4_000, GTC)));
        assertThat(shard.a.child().price()).isEqualTo(3_800);

        shard.time.skewMicros = 1_000 * dayMillis;
        assertThat(shard.order(shard.submit(terms(BUY, 100, 5_000, IOC))).children())
                .isEmpty();
    }
}
