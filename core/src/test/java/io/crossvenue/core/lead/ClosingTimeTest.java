package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClosingTimeTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);
    private final long order = shard.restOnA();

    @Test
    void anOrderEndsAtTheClosingTimeUnderALeaderThatDidNotSetIt() {
        closeIn(30_050);
        shard.newLeader();
        shard.a.answers(ChildState.WORKING, 0);
        shard.waitMillis(30_040);
        assertThat(shard.order(order).stop()).isNull();

        shard.waitMillis(20);

        assertEnded();
    }

    @Test
    void soItDoesOnADeskTooLargeForANewLeaderToCompareItsListingsAtOnce() {
        shard.change(new DeskChange.PutContracts(IntStream.range(0, 1_500)
                .mapToObj(number -> new Contract("D" + number, "", List.of()))
                .toList()));
        closeIn(1_550);
        shard.newLeader();
        shard.a.answers(ChildState.WORKING, 0);
        shard.waitMillis(1_540);
        assertThat(shard.order(order).stop()).isNull();

        shard.waitMillis(20);

        assertEnded();
    }

    @Test
    void aClosingTimeThatIsMovedCountsFromThen() {
        closeIn(500);
        closeIn(900);
        shard.waitMillis(890);
        assertThat(shard.order(order).stop()).isNull();

        shard.waitMillis(20);

        assertEnded();
    }

    @Test
    void anotherVenuesResultEndsItBeforeTheDeskHasHeard() {
        shard.market.feed("B").resolve(0, 10_000);
        shard.waitMillis(1);

        assertEnded();
    }

    @Test
    void soDoesAnOperatorsResultForAnotherVenue() {
        shard.change(new DeskChange.Resolve(List.of(new Payout("C", "B", 0, false, 0))));
        shard.waitMillis(1);

        assertEnded();
    }

    @Test
    void aContractTradesAgainOnceAWrongSymbolIsRemovedAndItsResultWithdrawn() {
        shard.change(new DeskChange.Resolve(List.of(new Payout("C", "B", 0, true, 0))));
        shard.waitMillis(1);
        assertEnded();

        Contract closed = shard.ledger.desk().contract("C");
        shard.change(new DeskChange.PutContracts(List.of(closed.with("", List.of(closed.on("A"))))));
        assertThatThrownBy(() -> shard.buy(TimeInForce.IOC)).hasMessageContaining("contract C is closed");
        shard.change(new DeskChange.WithdrawResults("C"));

        assertThat(shard.order(shard.buy(TimeInForce.GTC)).stop()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"IOC, true", "IOC, false", "GTC, true", "GTC, false"})
    void aChildWhoseCommitOutlastsTheContractIsNeverSent(TimeInForce timeInForce, boolean byResult) {
        shard.b.asks(6_000, 100);
        closeIn(byResult ? 60_000 : 200);
        shard.logStalled = true;
        long late = shard.submit(TestOrders.terms(Side.BUY, 100, 6_000, timeInForce));
        if (byResult) {
            shard.market.feed("A").resolve(0, 0);
        }
        shard.waitMillis(300);

        shard.logStalled = false;
        shard.commit();

        assertThat(shard.order(late).children()).extracting(Child::state).containsExactly(ChildState.ABANDONED);
        assertThat(shard.order(late).stop()).isEqualTo(Stop.CONTRACT_CLOSED);
        assertThat(shard.b.orders).isEmpty();
    }

    private void closeIn(long millis) {
        Contract closing = shard.ledger.desk().contract("C").closingAt(shard.time.wallMicros() + 1_000 * millis);
        shard.change(new DeskChange.PutContracts(List.of(closing)));
    }

    private void assertEnded() {
        assertThat(shard.a.cancels).hasSize(1);
        shard.a.reports(ChildState.CANCELLED, 0);
        assertThat(shard.order(order).status()).isEqualTo(Status.EXPIRED);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.CONTRACT_CLOSED);
        assertThatThrownBy(() -> shard.buy(TimeInForce.IOC)).hasMessageContaining("contract C is closed");
    }
}
