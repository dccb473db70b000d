package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SettlementsTest {
    private final BrokerBooks books = new BrokerBooks();

    @Test
    void aChangedResultIsTakenBackAndALateBustAddsTheDifference() {
        Order first = books.trade("ann", "C", "alder", 30, 5_000);
        books.trade("ann", "C", "alder", 70, 5_000);
        books.trade("B/a", "C", "birch", -20, 5_000);
        books.trade("B/flat", "C", "birch", 5, 5_000);
        books.trade("B/flat", "C", "birch", -5, 5_000);

        books.resolve("C", "alder", 10_000);
        books.resolve("C", "", 10_000);
        books.resolve("C", "birch", 0);
        books.retire("C");
        books.bust(first);

        assertThat(rows(books))
                .containsExactly(
                        "ann alder 100 10000",
                        "B/a birch -20 10000",
                        "B/a birch 20 10000",
                        "B/a birch -20 0",
                        "ann alder -30 10000");
    }

    @Test
    void anUpgradeMakesTheRowsOfEarlierResultsSoThatSumsHold() {
        BrokerBooks old = new BrokerBooks(Stream.of("ann"), LedgerRules.FROM_0_6);
        old.trade("ann", "C", "alder", 10, 5_000);
        old.trade("ann", "D", "alder", 20, 5_000);
        old.resolve("C", "", 10_000);
        old.resolve("D", "", 0);
        old.retire("D");
        assertThat(rows(old)).isEmpty();

        old.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT));
        old.change(new DeskChange.WithdrawResults("C"));

        assertThat(rows(old)).containsExactly("ann alder 10 10000", "ann alder 20 0", "ann alder -10 10000");
    }

    @Test
    void aCursorOutlivesARestoreOnlyIfTheSameRowsAreMadeAgain() {
        books.trade("ann", "C", "alder", 10, 5_000);
        Ledger backup = books.ledger.copy(order -> {});
        books.resolve("C", "", 10_000);
        SettlementMark cursor = read(null).end();

        books.ledger = backup.copy(order -> {});
        assertThatThrownBy(() -> read(cursor)).hasMessageContaining("from before a restore");
        books.resolve("C", "", 10_000);
        assertThat(read(cursor).rows()).isEmpty();

        books.ledger = backup.copy(order -> {});
        books.resolve("C", "", 5_000);
        books.resolve("C", "", 0);
        assertThatThrownBy(() -> read(cursor)).hasMessageContaining("from before a restore");
    }

    @Test
    void oldRowsGoAndACursorFromBeforeThemIsRefused() {
        IntStream.range(0, 700).forEach(n -> books.trade("B/" + n, "C", "alder", 1, 5_000));
        books.resolve("C", "", 10_000);
        SettlementMark end = read(null).end();
        Command age = new PositionCommand.AgeSettlements(1_000_000);

        assertThat(books.apply(age)).isTrue();
        assertThat(books.apply(age)).isFalse();
        assertThat(books.settlements()).hasSize(700);
        books.nowMicros += 1_000_000;
        assertThat(books.apply(age)).isTrue();
        books.restore();

        assertThat(books.settlements())
                .hasSize(188)
                .first()
                .extracting(Settlement::number)
                .isEqualTo(513L);
        assertThat(read(end).rows()).isEmpty();
        assertThatThrownBy(() -> read(SettlementMark.START)).hasMessageContaining("no longer kept");
    }

    private Settlements.Run read(@Nullable SettlementMark after) {
        return books.ledger.positions().settlements.after(after).read(holder -> true, Long.MAX_VALUE);
    }

    private static List<String> rows(BrokerBooks books) {
        return books.settlements().stream()
                .map(row -> row.holder() + " " + row.venue() + " " + Sizes.text(row.size()) + " " + row.payout())
                .toList();
    }
}
