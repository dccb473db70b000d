package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport.About;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The races that the safety rules must survive. An order buys 100, its child is on venue A, and venue B has size to
 * sell. Races 11 and 14 need sockets and the archive, and are in {@code VenueSessionsTest} and
 * {@code FinishedOrdersTest}.
 *
 * <ol>
 *   <li>A fills the child, and is silent for 45 s. Nothing goes to B.
 *   <li>A says "outcome unknown", then acknowledges, then fills. It is asked about, and not sent again.
 *   <li>The child rests, the connection drops, ten queries fail, and it fills. The order is {@code paused} with its
 *       size held, and ends filled.
 *   <li>The fill's reports are lost, and A's status is 15 s behind. "Not found" frees nothing.
 *   <li>The leader pauses between commit and send, and wakes after its successor has heard "not found". A can no
 *       longer take the child, or its size is still held.
 *   <li>The child fills unreported, and its cancel is refused. A query follows. Nothing goes to B.
 *   <li>30 fill, a cancel leaves, and it is confirmed at 80. B gets 20, after the confirmation.
 *   <li>"Cancelled with 40 filled" overtakes that fill. 60 are freed. The order ends once the 40 have a price and a
 *       fee.
 *   <li>The fill overtakes the acknowledgement. It stays filled.
 *   <li>An answer says 60, and fills of 25 and 35 follow. 60 are filled.
 *   <li>A asks for its messages again. It gets a gap fill.
 *   <li>A reports more than the child's size. That is recorded, A is quarantined, and an alert is raised.
 *   <li>A query could overtake a child that is still in the router, and its "not found" comes late. No query leaves
 *       before its child, and an earlier query's answer frees nothing.
 *   <li>A submit is repeated as its order leaves memory, or at a leader fresh from a snapshot. The same order, and no
 *       new child.
 *   <li>A offers 0.50, with a quadratic fee of 0.07 rounded up to the cent. A limit of 0.5175 sends nothing there, and
 *       0.52 fills.
 * </ol>
 */
class RacesTest {
    private TestShard shard = new TestShard(Finality.ORDERED);

    /** A is cheaper and gets the child. B would take any size that came free. */
    private long buyOnA(Finality finality) {
        shard = new TestShard(finality);
        shard.a.asks(5_000, 100);
        shard.b.asks(5_100, 1_000);
        return shard.buy(IOC);
    }

    @ParameterizedTest
    @EnumSource(Finality.class)
    void race01SilenceFreesNothing(Finality finality) {
        long order = buyOnA(finality);

        shard.waitMillis(45_000);
        assertThat(shard.a.queries).hasSizeGreaterThan(10);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
        shard.a.reports(FILLED, 100, fill("x", 100));

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void race02AnUnknownOutcomeIsAskedAboutAndNeverResent() {
        long order = buyOnA(Finality.ORDERED);

        shard.a.refuses(About.ORDER);
        assertThat(shard.a.queries).hasSize(1);
        shard.a.reports(WORKING, 0);
        shard.a.reports(FILLED, 100, fill("x", 100));

        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).filled()).isEqualTo(100_00);
    }

    @Test
    void race03ARestingChildStaysReservedThroughADropAndFailedQueries() {
        long order = shard.restOnA();

        shard.a.drop();
        shard.b.asks(5_100, 1_000);
        shard.waitMillis(1_500);
        assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
        shard.a.logOn();
        for (int i = 0; i < 10; i++) {
            shard.a.refuses(About.QUERY);
            shard.waitMillis(500);
            assertThat(shard.order(order).status()).isEqualTo(Status.PAUSED);
            assertThat(shard.order(order).free()).isZero();
        }
        shard.a.answers(FILLED, 100, fill("x", 100));

        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void race04NotFoundFromALaggingStoreFreesNothing() {
        long order = buyOnA(Finality.DEADLINE);

        for (int second = 0; second < 14; second++) {
            shard.waitMillis(1_000);
            shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 15_000);
            assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
        }
        shard.a.answers(FILLED, 100, fill("x", 100));
        shard.a.answers(FILLED, 100, fill("x", 100));

        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).fills()).hasSize(1);
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @ParameterizedTest
    @EnumSource(Finality.class)
    void race05ASuccessorFreesAnInheritedChildOnlyOnceItCannotArrive(Finality finality) {
        shard = new TestShard(finality);
        shard.a.asks(5_000, 100);
        shard.logStalled = true;
        long order = shard.submit(
                TestOrders.terms(Side.BUY, 100, 5_200, IOC).with(OrderOptions.NONE.withWorkForMillis(60_000)));
        shard.a.asks(5_000, 0);
        shard.b.asks(5_100, 1_000);

        shard.newLeader();
        Child child = shard.order(order).children().get(0);
        shard.a.doesNotFind(child.id(), shard.a.lastQuery(), 0);
        // The new logon has ended the old leader's connection to an ordered venue. The others can still take the child.
        assertThat(shard.b.orders).hasSize(finality == Finality.ORDERED ? 1 : 0);
        shard.waitMillis(5_000);
        shard.a.doesNotFind(child.id(), shard.a.lastQuery(), 0);

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.b.orders).hasSize(finality == Finality.NONE ? 0 : 1);
        assertThat(shard.a.now()).isGreaterThan(child.intent().lastEntryMicros());
    }

    @Test
    void race06ARefusedCancelLeadsToAQuery() {
        long order = shard.restOnA();
        shard.b.asks(5_100, 1_000);
        shard.waitMillis(2);
        assertThat(shard.a.cancels).hasSize(1);

        shard.a.refuses(About.CANCEL);
        assertThat(shard.a.queries).hasSize(1);
        shard.a.answers(FILLED, 100, fill("x", 100));

        assertThat(shard.b.orders).isEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
    }

    @Test
    void race07OnlyWhatTheConfirmationFreesIsRoutedAgain() {
        shard.restOnA();
        shard.a.reports(WORKING, 30, fill("x", 30));
        shard.b.asks(5_100, 1_000);
        shard.waitMillis(2);
        assertThat(shard.a.cancels).hasSize(1);

        shard.a.reports(WORKING, 80, fill("y", 50));
        assertThat(shard.b.orders).isEmpty();
        shard.a.reports(CANCELLED, 80);

        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(20_00L);
    }

    @Test
    void race08AnEndThatOvertakesItsFillFreesTheRestAndWaitsForThePrice() {
        long order = buyOnA(Finality.DEADLINE);

        shard.a.reports(CANCELLED, 40);
        assertThat(shard.b.orders).extracting(VenueOrder::sizeHundredths).containsExactly(60_00L);
        shard.b.reports(FILLED, 60, fill("b", 60));
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.a.reports(WORKING, 40, fill("a", 40));

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(order).filled()).isEqualTo(100_00);
    }

    @Test
    void race09AFillBeforeItsAcknowledgementStaysFilled() {
        long order = buyOnA(Finality.DEADLINE);

        shard.a.reports(FILLED, 100, fill("x", 100));
        Order filled = shard.order(order);
        shard.a.reports(WORKING, 0);

        assertThat(filled.status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(order)).isEqualTo(filled);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void race10AnAnswerAndItsFillsCountOnce() {
        long order = shard.restOnA();
        shard.waitMillis(3_000);

        shard.a.answers(WORKING, 60, fill("x", 25));
        shard.a.reports(WORKING, 25, fill("x", 25));
        shard.a.reports(WORKING, 60, fill("y", 35));

        assertThat(shard.order(order).filled()).isEqualTo(60_00);
        assertThat(shard.order(order).children().get(0).filled()).isEqualTo(60_00);
    }

    @Test
    void race12AnOverfillIsRecordedAndQuarantinesTheVenue() {
        long order = buyOnA(Finality.ORDERED);

        shard.a.reports(FILLED, 130, fill("x", 130));
        shard.waitMillis(1);
        shard.a.feedCatchesUp();
        shard.buy(IOC);

        assertThat(shard.order(order).filled()).isEqualTo(130_00);
        assertThat(shard.ledger.quarantine("A")).contains("130 filled of 100");
        assertThat(shard.ledger.alerts()).hasSize(1);
        assertThat(shard.a.orders).hasSize(1);
        assertThat(shard.b.orders).hasSize(1);
    }

    @Test
    void race13NoQueryOvertakesAChildAndAnEarlierQuerysAnswerProvesNothing() {
        shard.restOnA();
        shard.waitMillis(3_000);
        long earlierQuery = shard.a.lastQuery();
        shard.a.answers(WORKING, 0);
        shard.a.asks(5_000, 100);
        shard.b.asks(5_300, 100);
        int asked = shard.a.queries.size();
        shard.logStalled = true;
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 5_300, IOC, 0));

        shard.waitMillis(1_000);
        assertThat(shard.a.queries).hasSize(asked);
        shard.logStalled = false;
        shard.commit();
        shard.waitMillis(100);
        shard.a.doesNotFind(shard.a.child().childId(), earlierQuery, 0);

        assertThat(shard.order(order).children()).extracting(Child::state).containsExactly(ChildState.PENDING);
        assertThat(shard.b.orders).isEmpty();
    }

    @Test
    void race15AVenueIsAdmittedByItsWorstFill() {
        shard = new TestShard(new VenueTerms("A", Finality.ORDERED, 100, 3_000, 0, Fees.KALSHI), Outcome.YES);
        shard.a.asks(5_000, 100);

        long tooTight = shard.submit(new Terms(Side.BUY, Outcome.YES, 100_00, 5_175, IOC, 0));
        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.order(tooTight).status()).isEqualTo(Status.CANCELLED);
        long enough = shard.buy(IOC);
        shard.a.reports(FILLED, 100, new Execution("x", 5_000, 100_00, 1_750_000));

        assertThat(shard.order(enough).status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(enough).averageNetMicros()).isEqualTo(517_500);
    }
}
