package io.crossvenue.core.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.crossvenue.core.desk.AddedShard;
import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.PositionCommand;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pick drops a copy of the desk in which the contract had paid, retired and lost its name. */
class PositionRewindTest {
    private static final DeskChange OTHER_EDIT = new DeskChange.SetLimits("", Limits.DEFAULT);
    private static final Listing NEXT_MARKET = new Listing("alder", "C", Outcome.YES);
    private static final String NEW_NAME = "C.dropped-1";

    private Books books = new Books();

    @Test
    void thePositionComesBackWholeThroughASnapshot() {
        books.fill("alder", 100, 2_000, 4_000);
        books.adjust("birch", -50, 5_000, 7);
        TraderPosition held = books.position();
        Desk fork = end();
        books.restart();

        books.pick(fork, OTHER_EDIT);

        assertThat(books.position()).isEqualTo(held);
        assertThat(books.retired()).isEqualTo(RetiredTotal.NONE);
        assertThat(books.ledger.positions().afterPicks()).isEqualTo(AfterPicks.NONE);
    }

    @Test
    void aLaterContractsFillsGetAnotherNameUnderWhichTheyAreCorrectedAndPaid() {
        books.fill("alder", 100, 2_000);
        books.list(new Listing("alder", "FIRST", Outcome.YES));
        Desk fork = end();
        books.list(NEXT_MARKET);
        Order done = books.fill("alder", 30, 6_000);
        Order resting = books.rest("alder", 5);

        books.pick(fork, OTHER_EDIT);
        books.restart();
        books.bust(done, 0, 10);
        books.fill(resting, 5, 6_000);

        assertThat(books.position().size()).isEqualTo(Sizes.of(100));
        assertThat(books.position().ordered().isEmpty()).isTrue();
        assertThat(books.ledger.positions().of("ann", NEW_NAME).size()).isEqualTo(Sizes.of(25));
        assertThat(books.ledger.alerts()).anyMatch(alert -> alert.text().contains("C as " + NEW_NAME));

        books.change(new DeskChange.PutContracts(List.of(new Contract(NEW_NAME, "", List.of(NEXT_MARKET)))));
        books.change(ending(NEW_NAME));
        books.change(new DeskChange.FreeNames(List.of(NEW_NAME)));

        assertThat(books.retired().realizedMicros()).isEqualTo(10_000_000);
        assertThat(books.ledger.positions().afterPicks()).isEqualTo(AfterPicks.NONE);
    }

    @Test
    void theyKeepTheNameIfThePickedCopyHasGivenItToTheSameMarket() {
        books.fill("alder", 100, 2_000);
        Desk fork = end();
        books.list(NEXT_MARKET);
        books.fill("alder", 30, 6_000);

        books.pick(
                fork,
                ending("C"),
                new DeskChange.FreeNames(List.of("C")),
                new DeskChange.PutContracts(List.of(new Contract("C", "", List.of(NEXT_MARKET)))));

        assertThat(books.position().size()).isEqualTo(Sizes.of(30));
        assertThat(books.retired().realizedMicros()).isEqualTo(80_000_000);
    }

    @Test
    void aNameThatWasFreedBeforeTheUpgradeIsInDoubtUntilAnOperatorHasCheckedIt() {
        books = new Books(LedgerRules.FROM_0_6);
        books.fill("alder", 100, 2_000);
        Desk fork = end();
        books.upgrade(LedgerRules.CURRENT);

        books.pick(fork, OTHER_EDIT);
        books.restart();

        assertInDoubt("names of C,");

        books.adjust("alder", 100, 10_000, 0);
        books.apply(new PositionCommand.PositionsChecked("ops"));

        books.ledger.positions().afterPicks().requireNoDoubt();
        assertThat(books.position().size()).isEqualTo(Sizes.of(100));
        assertThat(books.figures().cashMicros() + books.retired().cashMicros()).isEqualTo(-20_000_000);
    }

    @Test
    void soIsOneThatTheBoundHasDropped() {
        Desk fork = books.ledger.desk();
        books.bury((int) (FreedPositions.BYTES_MAX / 500));
        end();

        assertThat(books.ledger.positions().bytes()).isLessThan(FreedPositions.BYTES_MAX);

        books.pick(fork, OTHER_EDIT);

        assertInDoubt("names of C,");
    }

    @Test
    void settlementsThenStartAgainFromWhatStands() {
        BrokerBooks shard = new BrokerBooks();
        shard.trade("B/a", "C", "alder", 2, 5_000);
        shard.trade("B/a", "D", "alder", 3, 5_000);
        shard.trade("ann", "D", "alder", 4, 5_000);
        shard.resolve("D", "", 10_000);
        shard.sweepAll();
        Ledger atFork = shard.ledger.copy(order -> {});
        shard.change(OTHER_EDIT);
        Desk picked = shard.ledger.desk();
        shard.ledger = atFork;
        shard.takeOver();
        for (int i = 0; i < FreedPositions.BYTES_MAX / 500 / 1_000 + 1; i++) {
            String prefix = i + "-";
            shard.change(new DeskChange.Adjust(IntStream.range(0, 1_000)
                    .mapToObj(n -> new Adjustment(prefix + n, "ann", "C", "alder", 100, 100, 0, "", "ops", 0))
                    .toList()));
        }
        shard.change(ending("C"));
        shard.change(new DeskChange.FreeNames(List.of("C")));
        shard.sweepAll();
        SettlementMark cursor = shard.ledger.positions().settlements.end();

        shard.meet(picked);
        shard.meet(DeskCopies.pick(shard.ledger.desk(), picked.version().id(), 7, "ops", shard.nowMicros));
        shard.restore();
        shard.adjust("B/a", "C", "alder", 2);
        shard.resolve("C", "", 0);
        shard.sweepAll();

        assertThatThrownBy(() -> shard.ledger.positions().settlements.after(cursor))
                .hasMessageContainingAll("pick", "Read them all again");
        assertThat(shard.settlements())
                .extracting(Settlement::holder, Settlement::contract, Settlement::size, Settlement::payout)
                .containsExactlyInAnyOrder(
                        tuple("B/a", "C", Sizes.of(2), 0),
                        tuple("B/a", "D", Sizes.of(3), 10_000),
                        tuple("ann", "D", Sizes.of(4), 10_000));
    }

    @Test
    void anAddedShardIsInDoubtOfALostNameThatThePickedCopyNeverHad() {
        books = new Books(LedgerRules.FROM_0_6, 1);
        books.change(new DeskChange.OpenShard(new AddedShard(1, false)));
        Desk fork = books.ledger.desk();
        books.change(new DeskChange.PutContracts(List.of(new Contract("D", "", List.of()).onShard(1))));
        books.change(ending("D"));
        books.change(new DeskChange.FreeNames(List.of("D")));
        books.upgrade(LedgerRules.CURRENT);

        books.pick(fork, OTHER_EDIT);

        assertInDoubt("names of D,");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void positionsGetAnotherNameOnceTheirContractIsListedOnAnotherShard(boolean byThePickedCopy) {
        BrokerBooks shard = new BrokerBooks();
        shard.change(new DeskChange.OpenShard(new AddedShard(1, false)));
        DeskChange elsewhere = new DeskChange.PutContracts(List.of(new Contract("E", "", List.of()).onShard(1)));
        Ledger atFork = shard.ledger.copy(order -> {});
        shard.change(byThePickedCopy ? elsewhere : OTHER_EDIT);
        Desk picked = shard.ledger.desk();
        shard.ledger = atFork;
        shard.takeOver();
        shard.list("E");
        shard.trade("ann", "E", "alder", 7, 5_000);
        Order late = shard.trade("B/b", "E", "alder", 1, 5_000);
        Order busted = shard.trade("ann", "E", "alder", 2, 5_000);
        shard.trade("B/a", "E", "alder", 3, 5_000);
        shard.resolve("E", "", 10_000);

        shard.meet(picked);
        shard.meet(DeskCopies.pick(shard.ledger.desk(), picked.version().id(), 7, "ops", shard.nowMicros));
        if (!byThePickedCopy) {
            Contract next = new Contract("E", "", List.of());
            Renaming renaming = new Renaming(shard.ledger.positions());
            renaming.requireNoneLeftBehind(next, shard.ledger.desk());
            assertThatThrownBy(() -> renaming.requireNoneLeftBehind(next.onShard(1), shard.ledger.desk()))
                    .hasMessageContaining("shard 0 still has positions in E");
            shard.change(elsewhere);
        }
        shard.restore();
        shard.bust(busted);

        assertThat(shard.ledger.positions().contracts()).containsExactly("E.dropped-1");
        assertThat(shard.ledger.positions().of("ann", "E.dropped-1").size()).isEqualTo(Sizes.of(7));
        assertThat(shard.ledger.positions().of("B/a", "E.dropped-1").size()).isEqualTo(Sizes.of(3));
        assertThat(shard.ledger.alerts()).anyMatch(alert -> alert.text().contains("E as E.dropped-1"));

        // The runbook's remedy, as this shard sees it.
        shard.list("E.dropped-1");
        shard.adjust("ann", "E.dropped-1", "alder", -7);
        shard.adjust("B/b", "E.dropped-1", "alder", -1);
        assertThat(uncounted(shard)).containsExactly("E");
        shard.adjust("B/a", "E.dropped-1", "alder", -3);
        assertThat(uncounted(shard)).isEmpty();
        shard.bust(late);
        assertThat(uncounted(shard)).containsExactly("E");
        shard.adjust("B/b", "E.dropped-1", "alder", 1);
        shard.resolve("E", "", 10_000);
        shard.retire("E.dropped-1");
        shard.sweepAll();

        assertThat(shard.ledger.positions().contracts()).isEmpty();
        assertThat(shard.settlements().stream()
                        .mapToLong(Settlement::cashMicros)
                        .sum())
                .isZero();
    }

    private static List<String> uncounted(BrokerBooks shard) {
        return new Renaming(shard.ledger.positions())
                .uncounted(shard.ledger.desk()).stream()
                        .map(AfterPicks.Renamed::contract)
                        .toList();
    }

    private void assertInDoubt(String names) {
        assertThatThrownBy(() -> books.ledger.positions().afterPicks().requireNoDoubt())
                .hasMessageContainingAll(names, "admin reopen --positions-checked");
    }

    /** Returns the desk from before. */
    private Desk end() {
        Desk before = books.ledger.desk();
        books.change(ending("C"));
        books.freeName();
        return before;
    }

    private static DeskChange ending(String name) {
        return new DeskChange.Together(List.of(
                new DeskChange.Resolve(List.of(new Payout(name, Payout.ALL_VENUES, 10_000, false, 0))),
                new DeskChange.Retire(List.of(new Retired(name, 0)))));
    }
}
