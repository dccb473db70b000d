package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.AlertKind;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** By default, no promise rests on an operator's word. */
class SettleByHandTest {
    private final TestShard shard = new TestShard(Finality.NONE);

    @Test
    void aSettlementMayHaveItsListingsOwnRebate() {
        FeeParts rebate = new FeeParts(null, new FeeRates(0, 0, -1_000), null, null);
        shard.change(new DeskChange.PutContracts(
                List.of(shard.ledger.desk().contract("C").withTerms("A", ListingTerms.of(0, 0, rebate)))));
        long order = cutOff();

        assertThat(refusal(order, new Execution("x", 5_000, 10_00, -20_000))).contains("is below -0.01");
        assertThat(shard.settle(order, false, new Execution("x", 5_000, 10_00, -10_000)))
                .containsExactly(Optional.empty());
    }

    @ParameterizedTest
    @ValueSource(longs = {50, 110, 1_000_000})
    void aTotalThatItsVenueHasContradictedGivesWayToTheTrueFills(long total) {
        long order = shard.restOnA();
        shard.cancel(order);
        shard.a.reports(CANCELLED, total, fill("x", 40));
        shard.waitMillis(200);
        shard.a.answers(CANCELLED, 40, fill("x", 40));
        assertThat(shard.ledger.quarantine("A")).isNotEmpty();

        assertThat(settleAndWait(order, true).get(0).orElseThrow()).hasMessageContaining("give all of those fills");
        assertThat(settleAndWait(order, false)).containsExactly(Optional.empty());
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), true));
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), false));
        shard.waitMillis(1_000);
        shard.a.answers(CANCELLED, 40, fill("x", 40));

        assertThat(shard.order(order).isFinal()).isTrue();
        assertThat(shard.order(order).filled()).isEqualTo(40_00);
        assertThat(shard.order(order).corrections()).isEmpty();
        assertThat(shard.ledger.quarantine("A")).isEmpty();
        assertThat(shard.ledger.followUps().strays()).isEmpty();
    }

    @Test
    void oneThatItHasNotContradictedStands() {
        long order = shard.restOnA();
        shard.cancel(order);
        shard.a.reports(CANCELLED, 50, fill("x", 40));

        assertThat(settleAndWait(order, false).get(0).orElseThrow()).hasMessageContaining("give all of those fills");
    }

    @Test
    void aChildThatItsVenueReportsAsLiveCannotBeSettled() {
        long order = shard.restOnA();

        List<Optional<Refusal>> outcome = shard.settle(order, true);
        shard.a.answers(WORKING, 0);

        assertThat(outcome.get(0).orElseThrow())
                .hasMessageContaining("still reports")
                .hasMessageContaining("as live");
        assertThat(shard.order(order).children()).singleElement().matches(child -> child.state() == WORKING);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void aStatusStoreThatHasNotHeardOfAnAcknowledgedChildYetDoesNotMakeItLost() {
        long order = shard.restOnA();

        List<Optional<Refusal>> outcome = shard.settle(order, true);
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 3_000);

        assertThat(outcome.get(0).orElseThrow()).hasMessageContaining("as live");
    }

    @Test
    void aLoggedOnVenuesLastWordStandsWhenItsAnswersAreLostOrRefused() {
        long order = shard.restOnA();

        List<Optional<Refusal>> outcome = shard.settle(order, true);
        shard.a.refuses(About.QUERY);
        shard.waitMillis(3_000);

        assertThat(outcome.get(0).orElseThrow()).hasMessageContaining("last reported");
        assertThat(shard.order(order).children()).singleElement().matches(child -> child.state() == WORKING);
    }

    @Test
    void aLateAnswerFromBeforeTheAcknowledgementDoesNotMakeAChildLost() {
        long before = shard.a.now();
        shard.waitMillis(100);
        long order = shard.restOnA();
        shard.waitMillis(2_000);

        List<Optional<Refusal>> outcome = shard.settle(order, true);
        shard.a.says(new VenueReport.NotFound(shard.a.child().childId(), before, 1, before));

        assertThat(outcome.get(0).orElseThrow()).hasMessageContaining("as live");
    }

    @Test
    void aChildThatItsVenueHasLostCanBeSettled() {
        long order = shard.restOnA();
        shard.waitMillis(100);

        List<Optional<Refusal>> outcome = shard.settle(order, false);
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 50);

        assertThat(outcome).containsExactly(Optional.empty());
    }

    @Test
    void aVenueIsOutOfReachOnlyOnceItHasStayedAway() {
        long order = shard.restOnA();
        shard.waitMillis(5_000);
        shard.newLeader();
        shard.a.drop();
        List<Optional<Refusal>> flapping = shard.settle(order, false);
        shard.waitMillis(2_000);
        shard.a.logOn();
        shard.a.drop();
        shard.waitMillis(1_000);
        assertThat(flapping.get(0).orElseThrow()).hasMessageContaining("last reported");

        List<Optional<Refusal>> away = shard.settle(order, false);
        shard.waitMillis(1_250);
        assertThat(away).isEmpty();
        shard.waitMillis(250);
        assertThat(away).containsExactly(Optional.empty());
    }

    @Test
    void aChildThatWasNeverAcknowledgedCanBeSettledOnceItsAcknowledgementIsLongOverdue() {
        shard.a.asks(5_000, 100);
        long order = shard.buy(TimeInForce.IOC);
        List<Optional<Refusal>> early = shard.settle(order, true);
        shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 3_000);
        shard.waitMillis(7_000);
        assertThat(early.get(0).orElseThrow()).hasMessageContaining("may yet acknowledge");

        List<Optional<Refusal>> later = shard.settle(order, false);
        shard.waitMillis(3_000);
        assertThat(later).containsExactly(Optional.empty());
    }

    @Test
    void aSettledChildCountsAsRestingUnderEveryLeaderUntilItsVenueEndsIt() {
        shard.settle(cutOff(), false);
        assertThat(priceOfANewOffer()).isGreaterThan(shard.a.child().price());
        shard.newLeader();
        assertThat(priceOfANewOffer()).isGreaterThan(shard.a.child().price());

        shard.a.answers(CANCELLED, 0);
        assertThat(priceOfANewOffer()).isEqualTo(5_100);
    }

    @Test
    void notFoundFreesThePriceOnlyAfterTheCancelAndUntilTheChildTurnsUp() {
        shard.settle(cutOff(), false);
        String child = shard.a.child().childId();
        shard.a.logOn();
        shard.a.doesNotFind(child, shard.a.lastQuery(), 0);
        shard.a.refuses(About.CANCEL);
        shard.a.doesNotFind(child, shard.a.lastQuery(), 1);
        assertThat(priceOfANewOffer()).isGreaterThan(shard.a.child().price());

        shard.a.doesNotFind(child, shard.a.lastQuery(), 0);
        shard.newLeader();
        assertThat(priceOfANewOffer()).isEqualTo(5_100);

        shard.a.reports(WORKING, 0);
        assertThat(priceOfANewOffer()).isGreaterThan(shard.a.child().price());
    }

    @Test
    void aHeldUpReplyDoesNotPutOffTheQuestionsAboutASettledChild() {
        shard.a.shows(true, 4_000, 10);
        shard.b.drop();
        for (int replyMillis : List.of(3_000, 20, 20, 20, 20)) {
            shard.buy(TimeInForce.GTC);
            shard.waitMillis(replyMillis);
            shard.a.reports(WORKING, 0);
        }
        shard.settle(cutOff(), false);
        String child = shard.a.child().childId();
        shard.a.queried.clear();

        shard.a.logOn();
        shard.waitMillis(1_000);

        assertThat(shard.a.queried).filteredOn(child::equals).hasSize(4);
    }

    @Test
    void settledChildrensCancelsLeaveRoomForTheQuestionsAboutThem() {
        shard.b.drop();
        for (int i = 0; i < 10; i++) {
            shard.settle(cutOff(), false);
            shard.a.logOn();
        }
        shard.a.drop();
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", Finality.NONE, 100, 10, 0, Fees.FREE))));
        shard.a.logOn();
        shard.waitMillis(2_000);
        shard.a.queried.clear();

        shard.waitMillis(4_000);

        assertThat(shard.a.orders).hasSize(10);
        assertThat(shard.a.queried)
                .containsAll(shard.a.orders.stream().map(VenueOrder::childId).toList());
    }

    @Test
    void anAnswerThatComesInPagesIsBookedOnceItIsWhole() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));
        shard.archive();
        shard.a.logOn();

        shard.a.answers(FILLED, 100, fillAt(1, 4_800, 30), fillAt(2, 4_800, 30));
        shard.a.answers(FILLED, 100, fillAt(4, 5_100, 15));
        shard.a.answers(FILLED, 100, fillAt(3, 5_000, 25));

        assertThat(shard.order(order).corrections())
                .extracting(each -> each.trade().execId(), each -> each.trade().price(), Correction::sizeChange)
                .containsExactly(
                        tuple("mine", 5_000, -60_00L),
                        tuple("e4", 5_100, 15_00L),
                        tuple("e3", 5_000, 25_00L),
                        tuple("e2", 4_800, 30_00L),
                        tuple("e1", 4_800, 30_00L));
        assertThat(shard.ledger.followUps().strays()).isEmpty();
    }

    @Test
    void settlingEndsTheRemainder() {
        long order = cutOff();

        shard.settle(order, false, fill("mine", 60));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, Order::filled)
                .containsExactly(Status.CANCELLED, Stop.SETTLED, 60_00L);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void theRemainderIsRoutedOnRequestUntilTheOperatorProvesWrong() {
        long order = cutOff();

        shard.settle(order, true, fill("mine", 60));
        shard.waitMillis(200);
        assertThat(shard.b.child().sizeHundredths()).isEqualTo(40_00);
        shard.b.reports(WORKING, 0);
        shard.a.logOn();
        shard.a.answers(CANCELLED, 70, fill("e1", 60), fill("e2", 10));

        assertThat(shard.order(order).stop()).isEqualTo(Stop.SETTLED);
        assertThat(shard.b.cancels).containsExactly(shard.b.child());
        assertThat(shard.order(order).netFilled()).isEqualTo(70_00);
    }

    @Test
    void impossibleFillsAreRefused() {
        long order = cutOff();
        int price = shard.a.child().price();

        assertThat(refusal(order, new Execution("x", 5_000, 10_00, -500_000_000)))
                .contains("fee of fill 'x' is below 0");
        assertThat(refusal(order, new Execution("x", price + 100, 10_00, 0))).contains("worse than the child's own");
        assertThat(refusal(order, new Execution("x", 0, 10_00, 0))).contains("above 0");
        assertThat(refusal(order, new Execution("x", 5_000, 10_00, 500_000_000)))
                .contains("breaks the limit");
        assertThat(refusal(order, fill("x", 0))).contains("size of fill 'x'");
        assertThat(refusal(order, fill("x", 60), fill("y", 60))).contains("120 filled of 100");
        assertThat(refusal(order, fill("x", 10), fill("x", 10))).contains("twice");
        assertThat(shard.order(order).fills()).isEmpty();
    }

    @Test
    void aFillThatTheOperatorBookedUnderAnotherIdCountsOnce() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));
        Order settled = shard.order(order);

        shard.a.logOn();
        shard.a.reports(WORKING, 60, fill("e1", 60));
        shard.a.answers(CANCELLED, 60, fill("e1", 60));
        shard.a.reports(WORKING, 60, fill("e1", 60));

        assertThat(shard.order(order))
                .usingRecursiveComparison()
                .ignoringFields("words", "end", "version", "updatedAtMicros")
                .isEqualTo(settled);
        assertThat(shard.order(order).version()).isEqualTo(settled.version() + 1);
        assertThat(shard.order(order).ended()).isEqualTo(settled.ended());
        assertThat(shard.ledger.quarantine("A")).isEmpty();
        assertThat(shard.ledger.followUps().strays()).isEmpty();
    }

    @Test
    void onlyTheExcessIsALateFillHoweverOftenItIsReported() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));
        shard.archive();

        shard.a.logOn();
        for (int repeat = 0; repeat < 2; repeat++) {
            shard.a.reports(FILLED, 100, fill("e3", 20));
            shard.a.answers(FILLED, 100, fill("e1", 50), fill("e2", 30), fill("e3", 20));
            shard.archive();
            shard.newLeader();
        }

        Order corrected = shard.order(order);
        assertThat(corrected.corrections())
                .extracting(Correction::kind, each -> each.trade().execId(), Correction::sizeChange)
                .containsExactly(
                        tuple(Correction.Kind.LATE_FILL, "e3", 20_00L), tuple(Correction.Kind.LATE_FILL, "e2", 20_00L));
        assertThat(corrected).extracting(Order::status, Order::filled).containsExactly(Status.CANCELLED, 60_00L);
        assertThat(shard.ledger.smallParts().alertKinds()).startsWith(AlertKind.SETTLEMENT);
        assertThat(shard.ledger.alerts())
                .extracting(Note::text)
                .filteredOn(text -> text.contains("late fill"))
                .hasSize(2);
    }

    @Test
    void theVenuesLastWordTakesBackWhatTheOperatorOverstated() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));

        shard.a.logOn();
        shard.a.answers(CANCELLED, 45, fill("e1", 45));
        shard.a.reports(CANCELLED, 45);

        assertThat(shard.order(order).corrections())
                .extracting(Correction::sizeChange)
                .containsExactly(-15_00L);
    }

    @Test
    void theVenuesPriceReplacesTheOperatorsAndItsBustFindsTheOperatorsFill() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));
        Execution real = new Execution("e1", 4_900, 60_00, 0);

        shard.a.logOn();
        shard.a.answers(CANCELLED, 60, real);
        assertThat(shard.order(order).netFills()).extracting(Fill::price).containsExactly(4_900);
        Execution bust = ScriptedVenue.restated(real, new Restatement("c1", true, shard.a.now()));
        shard.a.reports(CANCELLED, 60, bust);
        shard.a.answers(CANCELLED, 60, real, bust);

        assertThat(shard.order(order).corrections())
                .extracting(Correction::kind)
                .containsExactly(Correction.Kind.PRICE, Correction.Kind.BUST);
        assertThat(shard.order(order).netFilled()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 40})
    void aBustThatOvertakesItsFillStillTakesItBack(int given) {
        long order = cutOff();
        shard.settle(order, false, given == 0 ? new Execution[0] : new Execution[] {fill("mine", given)});
        Execution real = new Execution("e1", 4_900, 40_00, 0);

        shard.a.logOn();
        shard.a.reports(CANCELLED, 40, ScriptedVenue.restated(real, new Restatement("c1", true, shard.a.now())));
        shard.a.answers(CANCELLED, 40, real);

        assertThat(shard.order(order).netFilled()).isZero();
    }

    @Test
    void aNewPriceThatOvertakesItsFillStillStands() {
        long order = cutOff();
        shard.settle(order, false);
        Execution repriced = new Execution("e1", 4_800, 40_00, 0);

        shard.a.logOn();
        shard.a.reports(CANCELLED, 40, ScriptedVenue.restated(repriced, new Restatement("c1", false, shard.a.now())));
        shard.a.answers(CANCELLED, 40, new Execution("e1", 4_900, 40_00, 0));

        assertThat(shard.order(order).netFills())
                .extracting(Fill::price, Fill::size)
                .containsExactly(tuple(4_800, 40_00L));
    }

    @Test
    void everyLeaderCancelsAndAsksUntilTheVenueHasEndedTheChild() {
        long order = cutOff();
        shard.settle(order, false);
        shard.archive();

        shard.newLeader();
        shard.a.answers(WORKING, 0);
        shard.a.cancels.clear();
        shard.waitMillis(1_000);
        assertThat(shard.a.cancels).contains(shard.a.child());
        assertThat(shard.ledger.alerts()).last().asString().contains("is live");

        shard.a.answers(CANCELLED, 0);
        List<Long> asked = List.copyOf(shard.a.queries);
        shard.newLeader();
        shard.waitMillis(5_000);
        assertThat(shard.a.queries).isEqualTo(asked);
    }

    @Test
    void notFoundEndsTheAskingOnlyWhereItIsFinal() {
        for (Finality finality : List.of(Finality.NONE, Finality.ORDERED)) {
            TestShard other = new TestShard(finality);
            other.a.asks(5_000, 100);
            long order = other.buy(TimeInForce.IOC);
            other.a.drop();
            other.waitMillis(200);
            other.settle(order, false);

            other.a.logOn();
            other.a.doesNotFind(other.a.child().childId(), other.a.lastQuery(), 0);

            assertThat(other.ledger.followUps().strays()).hasSize(finality == Finality.NONE ? 1 : 0);
        }
    }

    private long cutOff() {
        long order = shard.restOnA();
        shard.a.drop();
        shard.waitMillis(2_500);
        return order;
    }

    /** Where a sell with a limit of 0.51 rests on B. It is cancelled again. */
    private int priceOfANewOffer() {
        shard.a.drop();
        long order = shard.submit(new Terms(Side.SELL, Outcome.YES, 10_00, 5_100, TimeInForce.GTC, 0));
        shard.cancel(order);
        shard.b.reports(CANCELLED, 0);
        shard.a.logOn();
        return shard.b.child().price();
    }

    private static Execution fillAt(int time, int price, long size) {
        return new Execution("e" + time, price, Sizes.of(size), 0, time, LiquidityFlag.TAKER, null);
    }

    private String refusal(long order, Execution... fills) {
        return shard.settle(order, false, fills).get(0).orElseThrow().detail();
    }

    private List<Optional<Refusal>> settleAndWait(long order, boolean route) {
        List<Optional<Refusal>> outcome = shard.settle(order, route);
        shard.waitMillis(3_500);
        return outcome;
    }
}
