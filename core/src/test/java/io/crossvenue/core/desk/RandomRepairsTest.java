package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Random histories of the desk, cut at every point as by a restore, and repaired. */
class RandomRepairsTest {
    /** So few that history keeps them all whole. */
    private static final int REVISIONS = 60;

    /** These change no row by themselves, or only routers write them, to carry the others. */
    private static final Set<Class<?>> CARRIERS = Set.of(
            DeskChange.Together.class,
            DeskChange.Late.class,
            DeskChange.MissedKill.class,
            DeskChange.IfStillAt.class,
            DeskChange.IfNotEditedSince.class,
            DeskChange.IfNotSwitchedSince.class,
            DeskChange.Confirmed.class,
            DeskChange.Repaired.class,
            DeskChange.Staged.class,
            DeskChange.Abridged.class,
            DeskChange.PutHistory.class,
            DeskChange.PutRevokedKeys.class);

    static IntStream seeds() {
        return IntStream.rangeClosed(1, 12);
    }

    static IntStream manySeeds() {
        return IntStream.rangeClosed(1, 100);
    }

    @Test
    void theHistoriesHoldEveryKindOfChange() {
        Set<Class<?>> kinds = new HashSet<>(CARRIERS);
        seeds().forEach(seed -> history(seed, 2, REVISIONS)
                .forEach(each -> kinds.add(each.change().getClass())));

        assertThat(kinds).containsExactlyInAnyOrder(DeskChange.class.getPermittedSubclasses());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theRepairedDeskAndEveryShardsBooksEqualTheUncutOnes(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        ShardBooks uncut = new ShardBooks(all);
        for (int cut = 1; cut < all.size(); cut++) {
            List<Revision> backup = all.subList(0, cut);
            ShardBooks repaired = new ShardBooks(backup).repair(uncut.desk());

            assertThat(repaired.notPutBack()).as("cut at %d", cut).isEmpty();
            assertSame(uncut, repaired, "shard 0", cut);
            assertSame(uncut, new ShardBooks(all).adopt(repaired.desk()), "a shard that lost nothing", cut);
            assertSame(uncut, new ShardBooks(backup).adopt(repaired.desk()), "a shard restored with shard 0", cut);
            assertSame(
                    uncut, new ShardBooks(all.subList(0, (cut + 1) / 2)).adopt(repaired.desk()), "an older shard", cut);
            assertSame(uncut, new ShardBooks(backup).adopt(uncut.desk()), "a shard restored alone", cut);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soTheyDoIfAShorterCopyOfTheLostBranchIsMetFirst(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        ShardBooks uncut = new ShardBooks(all);
        for (int cut = 1; cut < all.size() - 2; cut++) {
            Desk shorter = Desk.of(all.subList(0, (cut + all.size()) / 2));
            ShardBooks first =
                    new ShardBooks(all.subList(0, cut)).save("olga", new DeskChange.SetKill(Kill.DESK, true));
            Desk kept = first.desk();
            first.repair(cut % 2 == 0 ? shorter : DeskRepair.withoutShard0(kept, shorter))
                    .repair(uncut.desk());

            assertSame(uncut, first, "shard 0", cut);
            assertSame(uncut, new ShardBooks(all).adopt(first.desk()), "a shard that lost nothing", cut);
        }
    }

    /** The routers ask to free the same names again as soon as they are up, and go on asking after the repair. */
    @ParameterizedTest
    @MethodSource("manySeeds")
    void soTheyDoIfShard0IsAskedToFreeNamesBeforeItsRepair(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        for (int cut = 1; cut < all.size(); cut++) {
            List<Revision> lost = lostBranch(all, cut);
            ShardBooks uncut = new ShardBooks(lost);
            ShardBooks first = new ShardBooks(all.subList(0, cut));
            List<Retired> due = List.copyOf(first.desk().ends().retired());
            if (!DeskRepair.mustPrecede(free(due.stream()))) {
                first.save(Revision.UPKEEP, free(due.stream()));
            }
            first.repair(uncut.desk());
            for (ShardBooks each : List.of(first, uncut)) {
                each.save(
                        Revision.UPKEEP,
                        free(due.stream().filter(each.desk().ends().retired()::contains)));
            }

            assertSame(uncut, first, "shard 0", cut);
            assertSame(uncut, new ShardBooks(lost).adopt(first.desk()), "a shard that lost nothing", cut);
        }
    }

    /**
     * Routers free no name while a copy of the desk is out of reach, so this takes a second restore, to the other branch.
     * A freed name's costs are gone, so the alert must name each contract whose books can differ.
     */
    @ParameterizedTest
    @MethodSource("manySeeds")
    void whatACopyBringsAfterShard0HasFreedNamesIsPutBackOrNamed(int seed) {
        for (Freed each : repairsAfterFreeing(seed)) {
            assertThat(rows(each.repaired.desk())).hasSameElementsAs(rows(each.payable.desk()));
            if (!each.repaired.books().equals(each.payable.books())) {
                assertThat(each.repaired.notPutBack()).as("cut at %d", each.cut).contains("the earlier costs in");
                assertThat(each.repaired.sizesAndCash()).isEqualTo(each.payable.sizesAndCash());
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void inMostHistoriesEvenTheCostsComeBack(int seed) {
        repairsAfterFreeing(seed).forEach(each -> assertSame(each.payable, each.repaired, "shard 0", each.cut));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/w13-repair-and-freed-names.md", withExceptions = MultipleFailuresError.class)
    void theBooksEqualTheUncutOnesThoughShard0HasFreedNames() {
        Optional<Freed> wrong = manySeeds()
                .boxed()
                .flatMap(seed -> repairsAfterFreeing(seed).stream())
                .filter(each -> !each.repaired.books().equals(each.uncut.books()))
                .findFirst();

        assertSoftly(promise -> promise.assertThat(wrong).isEmpty());
    }

    private static List<Revision> lostBranch(List<Revision> all, int cut) {
        return all.subList(0, Math.min(all.size(), cut + 1 + cut % 20));
    }

    /** @param payable the uncut books, less the adjustments on names that both branches have freed */
    private record Freed(int cut, ShardBooks repaired, ShardBooks uncut, ShardBooks payable) {}

    /** It also checks the alert, and a shard that lost nothing. */
    private static List<Freed> repairsAfterFreeing(int seed) {
        List<Freed> repairs = new ArrayList<>();
        List<Revision> all = history(seed, 2, REVISIONS);
        for (int cut = 1; cut < all.size(); cut++) {
            List<Revision> lost = lostBranch(all, cut);
            ShardBooks first = new ShardBooks(all.subList(0, cut));
            List<Retired> due = List.copyOf(first.desk().ends().retired());
            ShardBooks uncut = new ShardBooks(lost);
            first.save(Revision.UPKEEP, free(due.stream())).repair(uncut.desk());
            Map<Boolean, List<Retired>> stillTaken = due.stream()
                    .collect(Collectors.partitioningBy(uncut.desk().ends().retired()::contains));
            DeskChange rest = free(stillTaken.get(true).stream());
            uncut.save(Revision.UPKEEP, rest);
            // Once both branches have freed a name, neither has the result that would pay a late adjustment.
            List<Adjustment> unpayable = new ArrayList<>();
            ShardBooks expected = withoutLateAdjustments(lost, cut, stillTaken.get(false), unpayable);

            repairs.add(new Freed(cut, first, uncut, expected.save(Revision.UPKEEP, rest)));
            assertThat(unpayable).allMatch(each -> first.notPutBack().contains(ContractRepair.describe(each)));
            assertSame(uncut, new ShardBooks(lost).adopt(first.desk()), "a shard that lost nothing", cut);
        }
        return repairs;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whereHistoryIsAbridgedOnlyARestoredShardsBooksCanDifferAndTheAlertSaysSo(int seed) {
        List<Revision> all = history(seed, 12, 2 * REVISIONS);
        ShardBooks uncut = new ShardBooks(all);
        for (int cut = 1; cut < REVISIONS; cut++) {
            ShardBooks repaired = new ShardBooks(all.subList(0, cut)).repair(uncut.desk());

            assertSame(uncut, new ShardBooks(all).adopt(repaired.desk()), "a shard that lost nothing", cut);
            if (!repaired.books().equals(uncut.books())) {
                assertThat(repaired.notPutBack()).as("cut at %d", cut).contains("history");
            }
        }
    }

    private static ShardBooks withoutLateAdjustments(
            List<Revision> history, int cut, List<Retired> contracts, List<Adjustment> dropped) {
        ShardBooks books = new ShardBooks(history.subList(0, cut));
        for (Revision revision : history.subList(cut, history.size())) {
            if (revision.change() instanceof DeskChange.Adjust adjust) {
                Map<Boolean, List<Adjustment>> late = adjust.rows().stream()
                        .collect(Collectors.partitioningBy(
                                row -> contracts.contains(books.desk().ends().retired(row.contract()))));
                dropped.addAll(late.get(true));
                books.revise(revision.with(new DeskChange.Adjust(late.get(false))));
            } else {
                books.revise(revision);
            }
        }
        return books;
    }

    private static DeskChange free(Stream<Retired> names) {
        return new DeskChange.FreeNames(names.map(Retired::contract).toList());
    }

    private static List<Revision> history(int seed, int rowsMax, int length) {
        RandomHistory random = new RandomHistory(seed, rowsMax);
        List<Revision> all = new ArrayList<>(Desks.FIRST.history());
        for (Desk desk = Desks.FIRST; all.size() < length; desk = desk.after(all.get(all.size() - 1))) {
            all.add(random.next(desk));
        }
        return all;
    }

    private static void assertSame(ShardBooks uncut, ShardBooks shard, String which, int cut) {
        assertThat(rows(shard.desk()))
                .as("the desk of %s, cut at %d", which, cut)
                .hasSameElementsAs(rows(uncut.desk()));
        // A switch that was on in the backup stays on.
        assertThat(shard.desk().kills().containsAll(uncut.desk().kills()))
                .as("the switches, cut at %d", cut)
                .isTrue();
        assertThat(shard.books()).as("the books of %s, cut at %d", which, cut).containsExactlyEntriesOf(uncut.books());
    }

    /** All that a snapshot stores, so that a new table is compared too. */
    private static Set<Object> rows(Desk desk) {
        return DeskChanges.each(desk.whole(), DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.PutHistory || part instanceof DeskChange.SetKill))
                .<Object>flatMap(part -> part instanceof DeskChange.OfRows<?> table
                        ? table.rows().stream()
                        : part instanceof DeskChange.PutVenues put ? put.venues().stream() : Stream.of(part))
                .collect(Collectors.toSet());
    }
}
