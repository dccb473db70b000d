package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementsTest {
    private static final PositionCommand.AgeSettlements AGE = new PositionCommand.AgeSettlements(1_000_000);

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
        SettlementMark cursor = books.cursor();

        books.ledger = backup.copy(order -> {});
        assertThatThrownBy(() -> books.settlementsAfter(cursor)).hasMessageContaining("from before a restore");
        books.resolve("C", "", 10_000);
        assertThat(books.settlementsAfter(cursor)).isEmpty();

        books.ledger = backup.copy(order -> {});
        books.resolve("C", "", 5_000);
        books.resolve("C", "", 0);
        assertThatThrownBy(() -> books.settlementsAfter(cursor)).hasMessageContaining("from before a restore");
    }

    @Test
    void aContractsRowsStayUntilItsNameIsFreedAndThenGoTogether() {
        crowd(books, "C", 700);
        books.trade("ann", "D", "alder", 5, 5_000);
        books.resolve("C", "", 10_000);
        books.resolve("D", "", 10_000);
        age(books);
        books.resolve("C", "", 0);
        books.retire("C");
        books.sweepAll();
        age(books);
        books.restore();
        assertThat(cash(books.settlements())).isEqualTo(Map.of("C", 0L, "D", 5L));
        assertThat(books.settlements()).hasSize(3 * 700 + 1);

        SettlementMark cursor = books.cursor();
        long bytes = books.ledger.positions().settlements.bytes();
        books.change(new DeskChange.FreeNames(List.of("C")));
        assertThat(cash(books.settlements())).isEqualTo(Map.of("D", 5L));
        age(books);
        books.restore();

        assertThat(rows(books)).containsExactly("ann alder 5 10000");
        assertThat(books.ledger.positions().settlements.bytes()).isLessThan(bytes / 3);
        assertThat(books.settlementsAfter(cursor)).isEmpty();
        assertThatThrownBy(() -> books.settlementsAfter(SettlementMark.START)).hasMessageContaining("no longer kept");
    }

    @Test
    void aNameThatIsListedAgainHasOnlyItsNewRows() {
        books.trade("ann", "C", "alder", 10, 5_000);
        books.resolve("C", "", 10_000);
        end(books, "C");
        books.list("C");
        books.trade("ann", "C", "alder", 3, 5_000);
        books.resolve("C", "", 10_000);

        assertThat(rows(books)).containsExactly("ann alder 3 10000");
        assertThat(cash(books.settlementsAfter(SettlementMark.START))).isEqualTo(Map.of("C", 13L));
    }

    @Test
    void aReadKeepsAContractThatIsFreedMeanwhileOrFails() {
        crowd(books, "C", 1_500);
        books.resolve("C", "", 10_000);
        books.sweepAll();
        books.resolve("C", "", 0);
        books.retire("C");
        books.sweepAll();
        age(books);
        Ledger before = books.ledger.copy(order -> {});

        List<Settlement> rows = books.settlements(() -> {
            books.change(new DeskChange.FreeNames(List.of("C")));
            books.apply(AGE);
        });
        assertThat(rows).hasSize(3 * 1_500);

        books.ledger = before;
        assertThatThrownBy(() -> books.settlements(() -> {
                    books.change(new DeskChange.FreeNames(List.of("C")));
                    age(books);
                }))
                .hasMessageContaining("took too long");
    }

    @Test
    void anUpgradeMendsTheSumsThatAgeHadBrokenAndEndsNoCursor() {
        BrokerBooks old = new BrokerBooks(Stream.of("ann"), LedgerRules.FROM_0_7);
        old.list("WHOLE");
        old.trade("ann", "WHOLE", "alder", 2, 5_000);
        old.trade("ann", "D", "alder", 5, 5_000);
        crowd(old, "C", 700);
        old.resolve("D", "", 10_000);
        old.resolve("C", "", 10_000);
        age(old);
        old.resolve("C", "", 5_000);
        old.resolve("WHOLE", "", 10_000);
        SettlementMark cursor = old.cursor();

        old.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT));
        old.restore();

        assertThat(cash(old.settlements())).isEqualTo(Map.of("C", 350L, "D", 5L, "WHOLE", 2L));
        assertThat(old.settlements())
                .filteredOn(row -> !row.restated())
                .extracting(Settlement::contract)
                .containsExactly("WHOLE");
        assertThat(old.settlementsAfter(cursor)).isEmpty();
    }

    @Test
    void aPickThatBringsAFreedNameBackCoversItAgain() {
        books.trade("B/a", "C", "alder", 10, 5_000);
        books.resolve("C", "", 10_000);
        Ledger atFork = books.ledger.copy(order -> {});
        books.list("OTHER");
        Desk picked = books.ledger.desk();
        books.ledger = atFork;
        books.takeOver();
        books.resolve("C", "", 5_000);
        end(books, "C");

        books.meet(picked);
        books.meet(DeskCopies.pick(books.ledger.desk(), picked.version().id(), 7, "ops", books.nowMicros));
        books.sweepAll();

        assertThat(rows(books)).containsExactly("B/a alder 10 10000");
        assertThat(cash(books.settlementsAfter(SettlementMark.START))).isEqualTo(Map.of("C", 10L));
    }

    @Test
    void aResultThatIsCorrectedAfterRetirementChangesTheRowsAndTheLastingTotals() {
        crowd(books, "C", 700);
        Order busted = books.trade("B/99", "C", "alder", 4, 5_000);
        books.trade("ann", "C", "alder", 10, 5_000);
        books.resolve("C", "", 10_000);
        books.retire("C");

        correct(books, 0);
        books.bust(busted);
        IntStream.range(0, 8).forEach(slice -> books.apply(new PositionCommand.SweepCustomers()));
        correct(books, 2_000);
        books.restore();
        books.sweepAll();

        assertThat(cash(books.settlements())).isEqualTo(Map.of("C", 142L));
        assertThat(retiredDollars("ann")).isEqualTo(-3);
        assertThat(retiredDollars("B")).isEqualTo(-210);
        assertThat(books.ledger.positions().contracts()).isEmpty();
    }

    @Test
    void aShardThatHearsOfACorrectionAndTheFreedNameAtOncePaysTheCorrection() {
        books.trade("B/a", "C", "alder", 10, 5_000);
        books.resolve("C", "", 10_000);
        books.retire("C");
        Ledger behind = books.ledger.copy(order -> {});
        correct(books, 0);
        books.change(new DeskChange.FreeNames(List.of("C")));
        Desk newest = books.ledger.desk();

        books.ledger = behind;
        books.meet(newest);

        assertThat(cash(books.settlementsAfter(SettlementMark.START))).isEqualTo(Map.of("C", 0L));
        assertThat(retiredDollars("B")).isEqualTo(-5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPickTakesBackTheDroppedCopysCorrection(boolean freed) {
        books.trade("B/a", "C", "alder", 10, 5_000);
        books.trade("ann", "C", "alder", 2, 5_000);
        books.resolve("C", "", 10_000);
        books.retire("C");
        Ledger atFork = books.ledger.copy(order -> {});
        books.list("OTHER");
        Desk picked = books.ledger.desk();
        books.ledger = atFork;
        books.takeOver();
        correct(books, 0);
        if (freed) {
            books.change(new DeskChange.FreeNames(List.of("C")));
        }

        books.meet(picked);
        books.meet(DeskCopies.pick(books.ledger.desk(), picked.version().id(), 7, "ops", books.nowMicros));
        books.sweepAll();

        assertThat(cash(books.settlements())).isEqualTo(Map.of("C", 12L));
        assertThat(cash(books.settlementsAfter(SettlementMark.START))).isEqualTo(Map.of("C", 12L));
        assertThat(List.of(retiredDollars("B"), retiredDollars("ann"))).containsExactly(5L, 1L);
    }

    private long retiredDollars(String trader) {
        return books.ledger
                        .positions()
                        .view(trader)
                        .retired(books.ledger.desk())
                        .cashMicros()
                / 1_000_000;
    }

    private static void correct(BrokerBooks books, int price) {
        books.change(new DeskChange.CorrectResult(new Payout("C", "", price, false, 0)));
    }

    private static void crowd(BrokerBooks books, String contract, int customers) {
        IntStream.range(0, customers).forEach(n -> books.trade("B/" + n, contract, "alder", 1, 5_000));
    }

    private static void end(BrokerBooks books, String contract) {
        books.retire(contract);
        books.change(new DeskChange.FreeNames(List.of(contract)));
    }

    /** Lets all rows grow old. */
    private static void age(BrokerBooks books) {
        books.apply(AGE);
        books.nowMicros += AGE.keptMicros();
        assertThat(IntStream.range(0, 10).allMatch(tries -> books.apply(AGE)))
                .as("it finds more to do for ever")
                .isFalse();
    }

    /** In dollars, by contract. */
    private static Map<String, Long> cash(List<Settlement> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(
                        Settlement::contract,
                        Collectors.collectingAndThen(
                                Collectors.summingLong(Settlement::cashMicros), micros -> micros / 1_000_000)));
    }

    private static List<String> rows(BrokerBooks books) {
        return books.settlements().stream()
                .map(row -> row.holder() + " " + row.venue() + " " + Sizes.text(row.size()) + " " + row.payout())
                .toList();
    }
}
