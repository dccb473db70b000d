package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.IdRange;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Trimmed;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** What it costs an order to remember the ids of the amendments that it has dropped. */
class SpentIdsTest {
    private final Ledger ledger = LedgerTest.withOneOrder();
    private long number = 1;

    @Test
    void idsThatCountUpwardsLastPastTheBoundOnOthers() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);

        // Fewer than 20 for each length of number.
        assertThat(amend(102_000, n -> "q-" + n).idHashes()).hasSizeLessThan(6 * 20);
    }

    @Test
    void idsOfAStartTimeAndACounterAreTakenAfterARestart() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        amend(1_200, n -> "1799400000" + n);

        amend(20, n -> "1799403600" + n);

        assertThat(ledger.orders().byNumber(1).amendmentCount()).isEqualTo(1_220);
        assertThatThrownBy(() -> amend(1, n -> "179940000050")).hasMessageContaining("an old amendment");
    }

    @Test
    void aLogOfTheLastReleaseReplaysToTheRangeThatItHad() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_4), 0);

        Trimmed trimmed = amend(2_000, n -> "q-" + 2 * n);

        int dropped = trimmed.amendments();
        assertThat(trimmed.ids()).containsExactly(new IdRange("q-", 2, 2L * dropped, dropped));
        assertThat(trimmed.idHashes()).hasSize(19);
    }

    @Test
    void anOrderThatCanRememberNoMoreIdsTakesNoMoreAmendments() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);

        assertThatThrownBy(() -> amend(102_000, n -> n + "x")).hasMessageContaining("can remember no more");
        assertThat(ledger.orders().byNumber(1).amendmentCount()).isGreaterThan(100_000);
    }

    @Test
    void anOlderLogReplaysToTheStateThatItHad() {
        assertThat(amend(2_000, n -> n + "x"))
                .matches(trimmed ->
                        trimmed.amendments() > 0 && trimmed.idHashes().isEmpty());
    }

    @Test
    void anOrderFromBeforeTimelinesCanBeAmendedAllDayToo() {
        Order first = ledger.orders().byNumber(1);
        ledger.apply(
                new Command.Submit(
                        new OrderKey("T", "C", "old"),
                        first.terms(),
                        new Command.Checked(0, Holding.NONE),
                        first.arrival(),
                        false,
                        false,
                        0,
                        null),
                0);
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        number = 2;

        assertThat(amend(3_000, n -> "q-" + n).amendments()).isGreaterThan(2_900);
    }

    private Trimmed amend(int count, IntFunction<String> ids) {
        Command.Checked checked = new Command.Checked(0, Holding.NONE);
        for (int n = 1; n <= count; n++) {
            ledger.apply(
                    new Command.Amend(number, new Amendment(ids.apply(n), Sizes.of(50 + n % 2), 0), checked, "T"), 0);
            ledger.apply(new OrderEdit.EnactAmendment(number), 0);
            if (n % 200 == 0) {
                ledger.apply(new OrderEdit.Trim(number, 1, 10), 0);
            }
        }
        return ledger.orders().byNumber(number).trimmed();
    }
}
