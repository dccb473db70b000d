package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Released;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import org.junit.jupiter.api.Test;

/** Order 1 is a plain one. Order 2 is for 100 contracts, with the test's terms. */
class ReleasesTest {
    private final Ledger ledger = LedgerTest.withOneOrder();

    @Test
    void aStopTriggersOnceAndItsReleasedSizeOnlyGrows() {
        submit(new ExtraTerms(0, 0, 1_000, 4_500));

        release(30_00, 4_600, 10);
        release(20_00, 4_700, 20);
        assertThat(released()).isEqualTo(new Released(30_00, 10, 10, 4_600));

        release(101_00, 4_800, 30);
        ledger.apply(new OrderEdit.Annotate(2, "any other change"), 40);
        assertThat(released()).isEqualTo(new Released(100_00, 30, 10, 4_600));
    }

    @Test
    void aSlicedOrderHasNoTriggerAndGetsNoMoreOnceItHasEnded() {
        submit(new ExtraTerms(0, 0, 1_000, 0));

        release(30_00, 4_600, 10);
        ledger.apply(new OrderEdit.StopOrder(2, Stop.TRADER, "T"), 20);
        release(60_00, 4_600, 30);

        assertThat(released()).isEqualTo(new Released(30_00, 10, 0, 0));
    }

    @Test
    void aPlainOrderIsNeverReleased() {
        assertThatThrownBy(() -> ledger.apply(new OrderEdit.Release(1, 30_00, 0), 10))
                .hasMessageContaining("only a stop or a sliced order");
    }

    private void submit(ExtraTerms extra) {
        Terms terms = ledger.orders().byNumber(1).terms().with(OrderOptions.NONE.with(extra));
        ledger.apply(
                new Command.Submit(
                        new OrderKey("T", "C", "2"), terms, new Command.Checked(0, Holding.NONE), Arrival.UNSEEN),
                0);
    }

    private void release(long size, int marketPrice, long atMicros) {
        ledger.apply(new OrderEdit.Release(2, size, marketPrice), atMicros);
    }

    private Released released() {
        return ledger.orders().byNumber(2).released();
    }
}
