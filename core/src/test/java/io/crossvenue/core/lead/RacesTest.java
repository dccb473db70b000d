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

/** The races of docs/promises.md, by number. Races 11 and 14 need sockets and the archive, and are in lab's tests. */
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
        assertThat(shard.order(order).filled()).isEqualTo(100);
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

        assertThat(shard.b.orders).extracting(VenueOrder::size).containsExactly(20L);
    }

    @Test
    void race08AnEndThatOvertakesItsFillFreesTheRestAndWaitsForThePrice() {
        long order = buyOnA(Finality.DEADLINE);

        shard.a.reports(CANCELLED, 40);
        assertThat(shard.b.orders).extracting(VenueOrder::size).containsExactly(60L);
        shard.b.reports(FILLED, 60, fill("b", 60));
        assertThat(shard.order(order).isFinal()).isFalse();
        shard.a.reports(WORKING, 40, fill("a", 40));

        assertThat(shard.order(order).status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(order).filled()).isEqualTo(100);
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

        assertThat(shard.order(order).filled()).isEqualTo(60);
        assertThat(shard.order(order).children().get(0).filled()).isEqualTo(60);
    }

    @Test
    void race12AnOverfillIsRecordedAndQuarantinesTheVenue() {
        long order = buyOnA(Finality.ORDERED);

        shard.a.reports(FILLED, 130, fill("x", 130));
        shard.waitMillis(1);
        shard.a.feedCatchesUp();
        shard.buy(IOC);

        assertThat(shard.order(order).filled()).isEqualTo(130);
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
        long order = shard.submit(new Terms(Side.BUY, Outcome.YES, 100, 5_300, IOC, 0));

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

        long tooTight = shard.submit(new Terms(Side.BUY, Outcome.YES, 100, 5_175, IOC, 0));
        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.order(tooTight).status()).isEqualTo(Status.CANCELLED);
        long enough = shard.buy(IOC);
        shard.a.reports(FILLED, 100, new Execution("x", 5_000, 100, 1_750_000));

        assertThat(shard.order(enough).status()).isEqualTo(Status.FILLED);
        assertThat(shard.order(enough).averageNetMicros()).isEqualTo(517_500);
    }
}
