package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Order 1 is a plain one. Order 2 buys 100 contracts for ten seconds, with the test's terms. Its leader asks for too much. */
class ReleasesTest {
    private static final long SECOND = 1_000_000;
    private final Ledger ledger = LedgerTest.withOneOrder();

    @Test
    void aStopTriggersOnceAndItsReleasedSizeOnlyGrows() {
        submit(new ExtraTerms(0, 0, 1_000, 4_500));

        release(30_00, 4_600, 6 * SECOND);
        long triggered = order().version();
        release(20_00, 4_700, 7 * SECOND);
        assertThat(order().released()).isEqualTo(new Released(25_00, 6 * SECOND, 6 * SECOND, 4_600, triggered));

        release(101_00, 4_800, 9 * SECOND);
        ledger.apply(new OrderEdit.Annotate(2, "any other change"), 9 * SECOND + 1);
        assertThat(order().released()).isEqualTo(new Released(100_00, 9 * SECOND, 6 * SECOND, 4_600, triggered));
    }

    @Test
    void aSlicedOrderHasNoTriggerAndGetsNoMoreOnceItHasEnded() {
        submit(new ExtraTerms(0, 0, 1_000, 0));

        release(30_00, 4_600, 10);
        ledger.apply(new OrderEdit.StopOrder(2, Stop.TRADER, "T"), 20);
        release(60_00, 4_600, 2 * SECOND);

        assertThat(order().released()).isEqualTo(new Released(10_00, 10, 0, 0, 0));
    }

    @Test
    void noSliceIsReleasedEarlyOrTwice() {
        submit(new ExtraTerms(0, 0, 3_000, 0));

        release(100_00, 0, 0);
        release(100_00, 0, 2_499_999);
        assertThat(order().releasedSize()).isEqualTo(25_00);

        release(100_00, 0, 2_500_000);
        release(100_00, 0, 2_500_001);
        release(100_00, 0, SECOND); // The next leader's clock is behind.
        assertThat(order().releasedSize()).isEqualTo(50_00);
    }

    @Test
    void aChildMayNotPassWhatIsReleased() {
        submit(new ExtraTerms(0, 0, 1_000, 4_500));
        assertThatThrownBy(() -> route(1, false)).hasMessageContaining("has not been released");
        assertThatThrownBy(() -> release(100_00, 4_499, 0)).hasMessageContaining("has not reached the stop");

        release(100_00, 4_500, 0);
        route(6, true);

        assertThatThrownBy(() -> route(5, false)).hasMessageContaining("has not been released");
        route(4, false);
    }

    @Test
    void anUnknownChildCountsAsShownAndOnlyAFillMakesRoom() {
        submit(new ExtraTerms(0, 10_00, 0, 0));
        route(10, true);
        route(50, false);
        assertThatThrownBy(() -> route(1, true)).hasMessageContaining("displaySize");

        ledger.apply(
                new Command.Report(2, order().children().get(0).id(), ChildState.WORKING, 3_00, List.of(), 0, ""), 0);

        assertThatThrownBy(() -> route(4, true)).hasMessageContaining("displaySize");
        route(3, true);
    }

    @Test
    void aPlainOrderIsNeverReleased() {
        assertThatThrownBy(() -> ledger.apply(new OrderEdit.Release(1, 30_00, 0), 10))
                .hasMessageContaining("only a stop or a sliced order");
    }

    private void submit(ExtraTerms extra) {
        Terms terms = new Terms(
                Side.BUY, Outcome.YES, 100_00, 6_000, TimeInForce.GTD, 10 * SECOND, OrderOptions.NONE.with(extra));
        ledger.apply(
                new Command.Submit(
                        new OrderKey("T", "C", "2"), terms, new Command.Checked(0, Holding.NONE), Arrival.UNSEEN),
                0);
    }

    private void route(long contracts, boolean rests) {
        Intent intent = new Intent(ledger.desk().contract("C").on("A"), 5_000, Sizes.of(contracts), rests, 0);
        ledger.apply(new Command.Route(2, intent), 0);
    }

    private void release(long size, int marketPrice, long atMicros) {
        ledger.apply(new OrderEdit.Release(2, size, marketPrice), atMicros);
    }

    private Order order() {
        return ledger.orders().byNumber(2);
    }
}
