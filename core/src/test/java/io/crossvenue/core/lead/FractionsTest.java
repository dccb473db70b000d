package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Venue A fills hundredths of a contract, and B only whole ones. */
class FractionsTest {
    private static final VenueTerms FINE =
            new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.FREE).withSizeStep(1);
    private final TestShard shard = new TestShard(FINE, Outcome.YES);

    @Test
    void theFractionThatIsLeftGoesToTheVenueThatTradesIt() {
        shard.market.feed("A").level(0, false, 4_000, 1_37);
        shard.a.asks(5_100, 500);
        shard.b.asks(5_000, 500);

        shard.buy(TimeInForce.IOC);

        assertThat(shard.a.child().sizeHundredths()).isEqualTo(2_00);
        assertThat(shard.b.child().sizeHundredths()).isEqualTo(98_00);
    }

    /** The listing's step is then untrue, so no price would have been safe. */
    @Test
    void aFractionOfAWholeListingWhoseFeeBreaksTheLimitIsBookedAndQuarantinesItsVenue() {
        shard.change(new DeskChange.PutContracts(
                List.of(shard.ledger.desk().contract("C").withTerms("A", ListingTerms.NONE.withSizeStep(Sizes.ONE)))));
        shard.a.shows(true, 7_100, 500);
        long order = shard.submit(new Terms(Side.SELL, Outcome.YES, 8_00, 6_783, TimeInForce.IOC, 0));

        shard.a.says(new VenueReport.Found(
                shard.a.child().childId(),
                shard.a.now(),
                0,
                shard.a.now(),
                ChildState.CANCELLED,
                1,
                List.of(new Execution("x", 7_100, 1, 10_000)),
                VenueReport.Trouble.NONE,
                ""));
        shard.waitMillis(1_000);

        assertThat(shard.order(order).filled()).isEqualTo(1);
        assertThat(shard.ledger.quarantine("A")).isNotEmpty();
        assertThat(shard.a.orders).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"4900, 10000, 3000", "4000, 10000, 3000", "4900, 10050, 2950"})
    void aFractionFromADearerLevelDoesNotRaiseThePriceOfAWholeChild(int bestOnA, long size, long sizeOnA) {
        shard.market.feed("A").level(0, false, bestOnA, 30_37);
        shard.a.asks(5_100, 500);
        shard.b.asks(5_000, 500);

        shard.submit(new Terms(Side.BUY, Outcome.YES, size, 5_200, TimeInForce.IOC, 0));

        assertThat(shard.a.child().price()).isEqualTo(bestOnA);
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(sizeOnA);
        assertThat(shard.b.child().sizeHundredths()).isEqualTo(size - sizeOnA);
    }

    @Test
    void aFractionIsLeftAloneIfTakingItWouldLeaveTheOrderShort() {
        shard.market.feed("A").level(0, false, 4_900, 30_37);
        shard.b.asks(5_000, 500);

        shard.buy(TimeInForce.IOC);

        assertThat(shard.a.child().sizeHundredths()).isEqualTo(30_00);
        assertThat(shard.b.child().sizeHundredths()).isEqualTo(70_00);
    }

    @Test
    void aFractionRestsOnlyWhereItFitsAndItsWholeContractsMoveIfThatVenueCloses() {
        shard.a.shows(true, 4_900, 10);
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 12_37, 5_200, TimeInForce.GTC, 0));
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(12_37);
        shard.a.reports(ChildState.WORKING, 0);

        shard.market.feed("A").reset(0, Book.State.UNLISTED);
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.waitMillis(600);

        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(12_00L);
        assertThat(shard.order(order).free()).isEqualTo(37);
    }

    @Test
    void anOrderForAFractionIsRefusedIfNoVenueTradesOne() {
        shard.change(new DeskChange.PutVenues(List.of(FINE.withSizeStep(Sizes.ONE))));

        assertThatThrownBy(() -> shard.submit(new Terms(Side.BUY, Outcome.YES, 1_50, 5_200, TimeInForce.IOC, 0)))
                .hasMessageContaining("size must be a whole number");
    }

    @Test
    void aFeeThatWouldSwallowTheSmallestFillIsRefused() {
        FeeSchedule cents = new FeeSchedule(new FeeRates(70_000, 0, 0), FeeRates.FREE, 10_000, Rounding.UP);
        Revision revision =
                new Revision(2, 0, "ops", 1, new DeskChange.AnnounceFee("A", FeeParts.all(cents), 9_000_000));

        assertThatThrownBy(() -> shard.ledger.desk().after(revision))
                .hasMessageContaining("no child could keep its limit");
    }

    @Test
    void anyMixOfStepsFillsAsMuchAsCanBeFilled() {
        shard.change(new DeskChange.PutVenues(List.of(
                new VenueTerms("D", Finality.ORDERED, 100, 3_000, 0, Fees.FREE),
                new VenueTerms("E", Finality.ORDERED, 100, 3_000, 0, Fees.FREE))));
        shard.change(new DeskChange.PutContracts(List.of(new Contract("X", "", List.of()))));
        shard.market.follow(shard.ledger.desk());
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            List<Offer> offers = new ArrayList<>();
            BitSet totals = BitSet.valueOf(new long[] {1});
            for (Book book : shard.market.books("X").subList(random.nextInt(3), 4)) {
                int step = List.of(1, 10, 100).get(random.nextInt(3));
                int shown = step * (1 + random.nextInt(random.nextBoolean() ? 3 : 400 / step));
                int price = 4_000 + 100 * random.nextInt(5);
                offers.add(new Offer(
                        book,
                        ListingRules.of(FINE.withSizeStep(step), ListingTerms.NONE, 0),
                        List.of(new Level(book.venue(), price, 100L * price, shown))));
                for (int before : totals.stream().toArray()) {
                    for (int part = step; part <= shown; part += step) {
                        totals.set(before + part);
                    }
                }
            }
            int size = 1 + random.nextInt(600);

            assertThat(Offer.size(Planner.split(offers, Side.BUY, size)))
                    .as("round %d", round)
                    .isEqualTo(totals.previousSetBit(size));
        }
    }

    @Test
    void payingForSpeedFillsNoLess() {
        shard.market.feed("A").level(0, false, 5_100, 40_37);
        shard.b.asks(5_000, 1_000);
        shard.waitMillis(3_000);
        shard.b.drop();
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.IOC, 0);

        shard.submit(terms.with(terms.options().withPayForSpeed(200)));

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(40_00L);
    }

    @Test
    void anAmendmentIsRefusedASizeThatNoneOfItsVenuesTrades() {
        shard.b.shows(true, 4_900, 10);
        long order = shard.submit(TestOrders.on("B", TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.GTC)));

        assertThatThrownBy(() -> shard.amend(order, new Amendment("less", 50_50, 0)))
                .hasMessageContaining("size must be a whole number");
    }

    @Test
    void aNewLimitIsNotRefusedForASizeThatTheOrderAlreadyHas() {
        shard.b.shows(true, 4_900, 10);
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 12_37, 5_200, TimeInForce.GTC, 0));
        shard.market.feed("A").reset(0, Book.State.UNLISTED);

        shard.amend(order, new Amendment("lower", 12_37, 5_000));

        assertThat(shard.order(order).amendmentCount()).isOne();
    }
}
