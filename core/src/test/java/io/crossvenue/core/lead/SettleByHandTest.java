package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** By default, no promise rests on an operator's word. */
class SettleByHandTest {
    private final TestShard shard = new TestShard(Finality.NONE);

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
    void aSilentVenueDoesNotHoldUpASettlementForGood() {
        long order = shard.restOnA();

        List<Optional<Refusal>> outcome = shard.settle(order, false);
        shard.waitMillis(1_000);
        assertThat(outcome).isEmpty();
        shard.waitMillis(1_000);

        assertThat(outcome).containsExactly(Optional.empty());
    }

    @Test
    void settlingEndsTheRemainder() {
        long order = cutOff();

        shard.settle(order, false, fill("mine", 60));

        assertThat(shard.order(order))
                .extracting(Order::status, Order::stop, Order::filled)
                .containsExactly(Status.CANCELLED, Stop.SETTLED, 60L);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void theRemainderIsRoutedOnRequestUntilTheOperatorProvesWrong() {
        long order = cutOff();

        shard.settle(order, true, fill("mine", 60));
        shard.waitMillis(200);
        assertThat(shard.b.child().size()).isEqualTo(40);
        shard.b.reports(WORKING, 0);
        shard.a.logOn();
        shard.a.answers(CANCELLED, 70, fill("e1", 60), fill("e2", 10));

        assertThat(shard.order(order).stop()).isEqualTo(Stop.SETTLED);
        assertThat(shard.b.cancels).containsExactly(shard.b.child());
        assertThat(shard.order(order).netFilled()).isEqualTo(70);
    }

    @Test
    void impossibleFillsAreRefused() {
        long order = cutOff();
        int price = shard.a.child().price();

        assertThat(refusal(order, new Execution("x", 5_000, 10, -500_000_000))).contains("fee of fill 'x' is below 0");
        assertThat(refusal(order, new Execution("x", price + 100, 10, 0))).contains("worse than the child's own");
        assertThat(refusal(order, new Execution("x", 0, 10, 0))).contains("above 0");
        assertThat(refusal(order, new Execution("x", 5_000, 10, 500_000_000))).contains("breaks the limit");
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

        assertThat(shard.order(order)).isEqualTo(settled);
        assertThat(shard.ledger.halt("A")).isEmpty();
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
                        tuple(Correction.Kind.LATE_FILL, "e3", 20L), tuple(Correction.Kind.LATE_FILL, "e2", 20L));
        assertThat(corrected).extracting(Order::status, Order::filled).containsExactly(Status.CANCELLED, 60L);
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
                .containsExactly(-15L);
    }

    @Test
    void theVenuesPriceReplacesTheOperatorsAndItsBustFindsTheOperatorsFill() {
        long order = cutOff();
        shard.settle(order, false, fill("mine", 60));
        Execution real = new Execution("e1", 4_900, 60, 0);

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
        shard.waitMillis(200);
        return order;
    }

    private String refusal(long order, Execution... fills) {
        return shard.settle(order, false, fills).get(0).orElseThrow().detail();
    }
}
