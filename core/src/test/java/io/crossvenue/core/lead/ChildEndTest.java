package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A child that takes is neither written nor left to trade once its order's time is over. */
class ChildEndTest {
    private static final long END_MICROS = ManualTime.START_MICROS + 300_000;

    @ParameterizedTest
    @EnumSource
    void aLateCommitSendsNothingAfterTheExpiry(Finality finality) {
        TestShard shard = new TestShard(finality);

        long order = commitAfter(shard, goodTillTheEnd(), 300);

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
    }

    @ParameterizedTest
    @CsvSource({
        "300, 299, true", "300, 300, false", "1, 99, true", "1, 100, false",
        "0, 4999, true", "0, 5000, false", ", 4999, true", ", 5000, false"
    })
    void aLateCommitSendsNothingAfterTheTimeToWork(Integer workForMs, long commitMs, boolean sent) {
        TestShard shard = new TestShard(Finality.ORDERED);

        long order = commitAfter(shard, immediate(workForMs == null ? OrderOptions.UNSET : workForMs), commitMs);

        assertThat(shard.a.orders).hasSize(sent ? 1 : 0);
        assertThat(shard.order(order).isFinal()).isEqualTo(!sent);
    }

    /** A status that lags would show only much later that the child rests after all. */
    @ParameterizedTest
    @CsvSource({"DEADLINE, 2", "ORDERED, 1"})
    void aCancelThatMayHaveOvertakenItsChildIsSentAgainOnceTheChildHasHadItsTime(Finality finality, int cancels) {
        TestShard shard = new TestShard(finality);
        shard.b.drop();
        shard.cancel(shard.buy(TimeInForce.GTC));
        assertThat(shard.a.cancels).hasSize(1);

        shard.waitMillis(5_000);

        assertThat(shard.a.cancels).hasSize(cancels);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whereAChildCanArriveAtAnyTimeItsCancelIsRepeatedUntilTheVenueTellsOfIt(boolean newLeader) {
        TestShard shard = new TestShard(Finality.NONE);
        shard.b.drop();
        shard.cancel(shard.buy(TimeInForce.GTC));
        if (newLeader) {
            shard.newLeader();
        }

        for (int second = 0; second < 20; second++) {
            int before = shard.a.cancels.size();
            for (int step = 0; step < 10; step++) {
                shard.waitMillis(100);
                shard.a.refuses(VenueReport.About.CANCEL);
                shard.a.doesNotFind(shard.a.child().childId(), shard.a.lastQuery(), 0);
            }
            assertThat(shard.a.cancels.size() - before).isBetween(1, 4);
        }
        shard.a.reports(ChildState.CANCELLED, 0);
        int sent = shard.a.cancels.size();
        shard.waitMillis(5_000);

        assertThat(shard.a.cancels).hasSize(sent);
    }

    @Test
    void aLostChildThatIsStillWantedIsNotCancelled() {
        TestShard shard = new TestShard(Finality.NONE);
        shard.b.drop();
        shard.buy(TimeInForce.GTC);

        shard.waitMillis(5_000);

        assertThat(shard.a.cancels).isEmpty();
    }

    @Test
    void anUnwrittenTakerIsDroppedWhenItsOrderIsCancelled() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.logStalled = true;
        long order = shard.buy(TimeInForce.IOC);
        shard.cancel(order);

        shard.logStalled = false;
        shard.commit();

        assertThat(shard.a.orders).isEmpty();
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aTakerCarriesItsEndOnlyToAVenueThatKeepsIt(boolean immediate, boolean kept) {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.guarantees = Guarantees.ALL.withExpiry(1).withImmediateExpiry(kept);

        commitAfter(shard, immediate ? immediate(300) : goodTillTheEnd(), 0);

        assertThat(shard.a.child().immediate()).isTrue();
        assertThat(shard.a.child().expireMicros()).isEqualTo(kept ? END_MICROS : 0);
    }

    @Test
    void anImmediateOrderEndsOnTheReportThatItsChildExpired() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.guarantees = Guarantees.ALL.withExpiry(1).withImmediateExpiry(true);
        long order = commitAfter(shard, immediate(300), 0);
        shard.a.reports(ChildState.WORKING, 0);
        shard.waitMillis(301);

        shard.a.reports(ChildState.CANCELLED, 0);

        assertThat(shard.order(order).isFinal()).isTrue();
    }

    @Test
    void aSlowVenuesDeadlineEndsWithTheTimeToWork() {
        TestShard shard = new TestShard(Finality.DEADLINE);
        shard.a.asks(5_000, 100_000);
        for (int i = 0; i < 4; i++) {
            shard.buy(TimeInForce.IOC);
            shard.waitMillis(280);
            shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x" + i, 100));
        }

        shard.submit(immediate(300));

        assertThat(shard.a.child().lastEntryMicros()).isEqualTo(shard.a.now() + 300_000);
    }

    private static long commitAfter(TestShard shard, Terms terms, long millis) {
        shard.a.asks(5_000, 100);
        shard.logStalled = true;
        long order = shard.submit(terms);
        shard.waitMillis(millis);
        shard.logStalled = false;
        shard.commit();
        return order;
    }

    private static Terms goodTillTheEnd() {
        return new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTD, END_MICROS);
    }

    private static Terms immediate(int workForMs) {
        Terms terms = TestOrders.terms(Side.BUY, 100, 5_200, TimeInForce.IOC);
        return terms.with(terms.options().withWorkForMillis(workForMs));
    }
}
