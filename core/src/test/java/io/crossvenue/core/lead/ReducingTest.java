package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A smaller size keeps its place where the venue allows that, and counts whole until the venue says so. */
class ReducingTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private long order;

    @BeforeEach
    void restOnAVenueThatReduces() {
        shard.a.guarantees = Guarantees.ALL.withReduce(true);
        shard.newLeader();
        order = shard.restOnA();
    }

    @Test
    void theChildStaysAndHoldsItsWholeSizeUntilTheVenueConfirms() {
        shard.logStalled = true;
        shard.amend(order, new Amendment("r1", 40_00, 0));
        assertThat(shard.a.reductions).isEmpty();
        shard.logStalled = false;
        shard.commit();
        assertThat(shard.a.reductions).containsExactly(40_00L);
        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
        assertThat(shard.order(order).terms().size()).isEqualTo(100_00);

        confirm(40);
        shard.waitMillis(900);

        assertThat(shard.order(order).terms().size()).isEqualTo(40_00);
        assertThat(shard.leader
                        .liquidity
                        .own("C")
                        .on("A")
                        .restingAt(Side.BUY, 5_200)
                        .total())
                .isEqualTo(40_00);
        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.a.orders).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSizeThatNobodyAskedForFreesNothing(boolean anotherWasAskedFor) {
        if (anotherWasAskedFor) {
            shard.amend(order, new Amendment("r1", 60_00, 0));
        }
        confirm(40);

        assertThat(shard.order(order).reserved()).isEqualTo(100_00);
    }

    @Test
    void aFarVenuesFirstReductionGetsTheTimeThatItsOnlyReplyTook() {
        TestShard far = new TestShard(Finality.ORDERED);
        far.a.guarantees = Guarantees.ALL.withReduce(true);
        far.newLeader();
        far.b.drop();
        long resting = far.submit(TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.GTC));
        far.waitMillis(300);
        far.a.reports(ChildState.WORKING, 0);

        far.amend(resting, new Amendment("r1", 40_00, 0));
        far.waitMillis(300);

        assertThat(far.a.reductions).containsExactly(40_00L);
        assertThat(far.a.cancels).isEmpty();
    }

    @Test
    void twoReductionsMayBeUnderWayAndAnOldConfirmationAddsNothingBack() {
        shard.amend(order, new Amendment("r1", 60_00, 0));
        shard.amend(order, new Amendment("r2", 40_00, 0));
        confirm(40);
        confirm(60);
        shard.waitMillis(900);

        assertThat(shard.a.reductions).containsExactly(60_00L, 40_00L);
        assertThat(shard.order(order).reserved()).isEqualTo(40_00);
        assertThat(shard.a.cancels).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRefusalOrSilenceLeadsToACancel(boolean refused) {
        shard.amend(order, new Amendment("r1", 40_00, 0));
        if (refused) {
            shard.a.refuses(VenueReport.About.CANCEL);
        } else {
            shard.waitMillis(900);
        }
        assertThat(shard.a.cancels).isNotEmpty();

        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.a.orders).extracting(VenueOrder::sizeHundredths).containsExactly(100_00L, 40_00L);
    }

    @Test
    void aFillOfTheSmallerSizeIsNoContradictionThoughTheConfirmationIsLost() {
        shard.amend(order, new Amendment("r1", 40_00, 0));
        shard.newLeader();

        shard.a.reports(ChildState.FILLED, 40, ScriptedVenue.fill("x", 40));

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
        assertThat(shard.ledger.mayRouteTo("A")).isTrue();
    }

    @Test
    void aNewLeaderCancelsAChildWhoseSizeIsUnknown() {
        shard.amend(order, new Amendment("r1", 40_00, 0));
        shard.amend(order, new Amendment("r2", 100_00, 0));

        shard.newLeader();

        assertThat(shard.a.cancels).hasSize(1);
    }

    @Test
    void aReductionThatARestoredLogLacksStopsTrading() {
        shard.leader.propose(new HistoryCommand.Restarted(1, 0, List.of(), false, false, 0, null));

        shard.a.reports(ChildState.FILLED, 40, ScriptedVenue.fill("x", 40));

        assertThat(shard.ledger.history().loss()).contains("has reduced");
        assertThat(shard.a.orders.size() + shard.b.orders.size()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChildThatIsBeingReducedStepsAsideAndRestsAgainWithItsNewSize(boolean confirmedFirst) {
        shard.a.shows(true, 5_100, 1_000);
        shard.b.shows(true, 4_900, 1_000);
        shard.amend(order, new Amendment("r1", 40_00, 0));

        shard.submit(TestOrders.terms(Side.SELL, 1_000, 3_000, TimeInForce.GTC));
        assertThat(shard.b.orders).isEmpty();
        if (confirmedFirst) {
            confirm(40);
        }
        shard.a.reports(ChildState.CANCELLED, 0);
        shard.a.reports(ChildState.FILLED, 1_000, new Execution("x", 5_100, 1_000_00, 0));
        shard.waitMillis(300);

        assertThat(Stream.concat(shard.a.orders.stream(), shard.b.orders.stream()))
                .extracting(VenueOrder::side, VenueOrder::price, VenueOrder::sizeHundredths)
                .containsExactly(
                        tuple(Side.BUY, 5_200, 100_00L),
                        tuple(Side.SELL, 5_100, 1_000_00L),
                        tuple(Side.BUY, 5_200, 40_00L));
    }

    @Test
    void aChildThatCouldNotRestAgainWithItsNewSizeStaysForASmallGain() {
        shard.a.shows(true, 5_000, 1_000);
        shard.b.shows(true, 4_900, 1_000);
        shard.amend(order, new Amendment("r1", 3_00, 0));
        List.of("A", "B").forEach(venue -> shard.market.feed(venue).publish(0, new ListingTerms(100, 5_00, null)));

        shard.submit(TestOrders.terms(Side.SELL, 100, 3_000, TimeInForce.IOC));

        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.b.child().price()).isEqualTo(4_900);
    }

    @Test
    void reductionsWaitForTheVenuesMessagesAndKeepTheirPlaces() {
        halveSixtyUnderALimitOfForty();
        assertThat(shard.a.reductions).hasSizeBetween(1, 40);

        for (int ms = 0, confirmed = 0; ms < 2_000; ms += 10) {
            for (; confirmed < shard.a.reductions.size(); confirmed++) {
                shard.a.says(new VenueReport.Reduced(
                        shard.a.orders.get(1 + confirmed).childId(), shard.a.now(), 50_00));
            }
            shard.a.answersEveryQuery();
            shard.waitMillis(10);
        }

        assertThat(shard.a.reductions).hasSize(60);
        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void thoseThatStillWaitWhenTheSessionEndsBecomeCancels() {
        halveSixtyUnderALimitOfForty();

        shard.a.drop();
        shard.waitMillis(200);

        assertThat(shard.a.orders.subList(1, 61))
                .allMatch(child -> shard.leader.gateway("A").cancelling(child.childId()));
    }

    private void halveSixtyUnderALimitOfForty() {
        List<Long> bids = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            bids.add(shard.submit(TestOrders.on("A", TestOrders.terms(Side.BUY, 100, 4_500, TimeInForce.GTC))));
            shard.a.reports(ChildState.WORKING, 0);
        }
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.ORDERED, 100, 40, 0, Fees.FREE))));
        bids.forEach(bid -> shard.amend(bid, new Amendment("half" + bid, 50_00, 0)));
    }

    private void confirm(long size) {
        shard.a.says(new VenueReport.Reduced(shard.a.child().childId(), shard.a.now(), Sizes.of(size)));
    }
}
