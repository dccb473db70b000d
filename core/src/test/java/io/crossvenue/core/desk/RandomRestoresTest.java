package io.crossvenue.core.desk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories of the desk, cut at every point as by a restore, which then catches up or forks. */
@Tag("slow")
class RandomRestoresTest {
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
            DeskChange.Forked.class,
            DeskChange.Picked.class,
            DeskChange.CopyPart.class,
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
        seeds().forEach(seed -> history(seed, 2, REVISIONS).forEach(each -> {
            kinds.add(each.change().getClass());
            List.of(DeskChange.OpenShard.class, DeskChange.DoubtHashes.class)
                    .forEach(kind -> DeskChanges.each(each.change(), kind).forEach(part -> kinds.add(part.getClass())));
        }));

        assertThat(kinds).containsExactlyInAnyOrder(DeskChange.class.getPermittedSubclasses());
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRestoredShardsDeskAndBooksEqualTheUncutOnes(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        ShardBooks uncut = new ShardBooks(all);
        for (int cut = 1; cut < all.size(); cut++) {
            Desk shorter = Desk.of(all.subList(0, (cut + all.size()) / 2));
            ShardBooks direct = new ShardBooks(all.subList(0, cut)).meet(uncut.desk());
            ShardBooks inTwoSteps =
                    new ShardBooks(all.subList(0, cut)).meet(shorter).meet(uncut.desk());

            assertThat(direct.doubts() + inTwoSteps.doubts()).isEmpty();
            assertSame(uncut, direct, "a restored shard", cut);
            assertSame(uncut, inTwoSteps, "one that met a shorter copy first", cut);
            assertSame(uncut, inTwoSteps.meet(shorter), "one that met it afterwards", cut);
        }
    }

    /** The routers ask to free the same names again as soon as they are up. Shard 0 frees them once it has the newest copy. */
    @ParameterizedTest
    @MethodSource("manySeeds")
    void soTheyDoOnceShard0HasFreedNames(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        for (int cut = 1; cut < all.size(); cut++) {
            List<Revision> lost = lostBranch(all, cut);
            ShardBooks uncut = new ShardBooks(lost);
            ShardBooks first = new ShardBooks(all.subList(0, cut));
            List<Retired> due = List.copyOf(first.desk().ends().retired());
            first.meet(uncut.desk());
            for (ShardBooks each : List.of(first, uncut)) {
                each.save(
                        Revision.UPKEEP,
                        free(due.stream().filter(each.desk().ends().retired()::contains)));
            }

            assertSame(uncut, first, "shard 0", cut);
            assertSame(uncut, new ShardBooks(lost).meet(first.desk()), "a shard that lost nothing", cut);
        }
    }

    /** It takes a second restore, to the other copy. */
    @ParameterizedTest
    @MethodSource("manySeeds")
    void aCopyThatTurnsUpAfterShard0HasFreedNamesLosesNoCostSilently(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        for (int cut = 1; cut < all.size(); cut++) {
            assertEitherPickIsRight(lostBranch(all, cut), withNamesFreed(all.subList(0, cut)), cut);
        }
    }

    @Test
    void norDoesItChangeAnySizeOrCash() {
        assertThat(manySeeds().boxed()).allMatch(seed -> {
            List<Revision> all = history(seed, 2, REVISIONS);
            return IntStream.range(1, all.size()).allMatch(cut -> keepsSizesAndCash(all, cut));
        });
    }

    /** The copy that has not freed the backup's names is picked, and then frees them. */
    private static boolean keepsSizesAndCash(List<Revision> all, int cut) {
        ShardBooks wanted = new ShardBooks(lostBranch(all, cut));
        ShardBooks loser = new ShardBooks(withNamesFreed(all.subList(0, cut))).meet(wanted.desk());
        loser.meet(DeskCopies.pick(loser.desk(), wanted.desk().version().id(), 7, "olga", 0));
        List<Retired> due = List.copyOf(Desk.of(all.subList(0, cut)).ends().retired());
        for (ShardBooks each : List.of(wanted, loser)) {
            each.save(
                    Revision.UPKEEP, free(due.stream().filter(each.desk().ends().retired()::contains)));
        }
        return loser.sizes().equals(wanted.sizes()) && loser.cash().equals(wanted.cash());
    }

    private static List<Revision> withNamesFreed(List<Revision> backup) {
        ShardBooks books = new ShardBooks(backup);
        books.save(Revision.UPKEEP, free(books.desk().ends().retired().stream()));
        return Stream.concat(backup.stream(), Stream.of(books.desk().past().last()))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("manySeeds")
    void afterAnyForkEveryShardHasThePickedCopy(int seed) {
        List<Revision> all = history(seed, 2, REVISIONS);
        for (int cut = 1; cut < all.size(); cut += 2) {
            List<Revision> other = grown(all.subList(0, cut), 1_000 * seed + cut, 2, cut + 1 + (seed + cut) % 12);

            assertEitherPickIsRight(lostBranch(all, cut), other, cut);
        }
    }

    private static void assertEitherPickIsRight(List<Revision> one, List<Revision> other, int cut) {
        assertPickIsRight(one, other, cut);
        assertPickIsRight(other, one, cut);
    }

    private static void assertPickIsRight(List<Revision> kept, List<Revision> dropped, int cut) {
        ShardBooks wanted = new ShardBooks(kept);
        ShardBooks winner = new ShardBooks(kept).meet(Desk.of(dropped));
        ShardBooks loser = new ShardBooks(dropped).meet(winner.desk());
        assertThat(loser.desk().forked()).isTrue();
        assertThat(loser.desk().version()).isEqualTo(winner.desk().version());
        assertThat(loser.books()).as("while forked, cut at %d", cut).isEqualTo(new ShardBooks(dropped).books());

        String id = wanted.desk().version().id();
        Desk picked = DeskCopies.pick(loser.desk(), id, 7, "olga", 0);
        List<String> foretold = OwnRows.in(loser.desk()).stream()
                .filter(copy -> copy.copy().id().equals(id))
                .flatMap(copy -> copy.lostCosts().stream())
                .toList();

        assertPicked(wanted, winner.meet(picked), "a shard that had that copy", cut);
        assertPicked(wanted, new ShardBooks(kept.subList(0, cut)).meet(picked), "a shard from before the fork", cut);
        assertThat(winner.doubts()).isEmpty();
        assertNothingOfTheOtherIsLost(Desk.of(dropped), wanted.desk(), picked);
        loser.restart().meet(picked);
        assertThat(rows(loser.desk())).isEqualTo(rows(picked));
        assertThat(loser.stakesBeside(foretold))
                .as("the other shard, cut at %d", cut)
                .isEqualTo(wanted.stakesBeside(foretold));
        assertThat(loser.doubts().isEmpty()).isEqualTo(foretold.isEmpty());
        assertThat(foretold).allMatch(loser.doubts()::contains);
        // What may differ is worked out from the dropped revisions, so that no alert excuses itself.
        DeskChange own = new DeskChange.Together(dropped.subList(cut, dropped.size()).stream()
                .map(Revision::change)
                .toList());
        Stream<String> undoneIn = DeskChanges.each(own, DeskChange.Adjust.class)
                .flatMap(adjust -> adjust.rows().stream())
                .filter(Adjustment::isUndo)
                .map(Adjustment::contract);
        assertThat(foretold).isSubsetOf(undoneIn.toList());
        assertSameSizesAndMoney(wanted, loser, "the other shard", cut);
        // It learns of the dropped copy's freed names all at once, and every other time of some from before the fork
        // too.
        ShardBooks copier = new ShardBooks(dropped.subList(0, cut % 4 == 1 ? cut : 1 + cut / 2)).meet(Desk.of(dropped));
        assertSameSizesAndMoney(wanted, copier.meet(picked), "one that had copied the other whole", cut);
        assertThat(copier.doubts()).isEqualTo(loser.doubts());
    }

    private static void assertSameSizesAndMoney(ShardBooks wanted, ShardBooks shard, String which, int cut) {
        assertThat(shard.sizes()).as("%s, cut at %d", which, cut).isEqualTo(wanted.sizes());
        assertThat(shard.money()).as("%s, cut at %d", which, cut).isEqualTo(wanted.money());
    }

    /** Ann trades the contracts from before the fork, and Cat those that the dropped copy has listed under their names since. */
    @Test
    void everyFillStaysWithItsContract() {
        int relisted = 0;
        for (int seed = 1; seed <= 100; seed++) {
            List<Revision> all = history(seed, 2, REVISIONS);
            for (int cut = 1; cut < all.size(); cut += 6) {
                List<Revision> other = grown(all.subList(0, cut), 1_000 * seed + cut, 2, cut + 1 + (seed + cut) % 50);
                relisted += assertFillsStay(lostBranch(all, cut), other, cut, seed);
            }
        }

        assertThat(relisted).isGreaterThan(300);
    }

    /** Returns how many names had fills after they were listed again. */
    private static int assertFillsStay(List<Revision> kept, List<Revision> dropped, int cut, int seed) {
        Random random = new Random(seed);
        ShardBooks wanted = new ShardBooks(List.of());
        ShardBooks loser = new ShardBooks(List.of());
        Desk atFork = Desk.of(kept.subList(0, cut));
        Set<String> freed = new HashSet<>();
        Map<String, Long> catBought = new TreeMap<>();
        for (Revision revision : dropped) {
            loser.revise(revision);
            boolean shared = revision.number() <= cut;
            if (shared) {
                wanted.revise(revision);
            } else {
                DeskChanges.each(revision.change(), DeskChange.FreeNames.class)
                        .forEach(each -> freed.addAll(each.rows()));
            }
            for (Contract contract : loser.desk().contracts()) {
                String name = contract.name();
                long size = 100L * (1 + random.nextInt(9));
                if (random.nextInt(3) > 0 || !(shared || atFork.knowsContract(name))) {
                    continue;
                }
                if (freed.contains(name)) {
                    loser.buy("cat", name, size, 5_000);
                    catBought.merge(name, size, Long::sum);
                } else {
                    List.of(wanted, loser).forEach(each -> each.buy("ann", name, size, 3_000));
                }
            }
        }
        kept.subList(cut, kept.size()).forEach(wanted::revise);

        loser.restart().meet(wanted.desk()).restart().meet(Desks.picking(wanted.desk(), Desk.of(dropped)));

        assertSameSizesAndMoney(wanted, loser, "seed " + seed, cut);
        Map<String, Long> catHolds = new TreeMap<>();
        for (String name : loser.ledger.positions().view("cat").contractsOf("cat", "", 1_000)) {
            catHolds.merge(
                    name.replaceAll("[.].*", ""),
                    loser.ledger.positions().of("cat", name).size(),
                    Long::sum);
            assertThat(name.contains(".dropped-")
                            || loser.desk()
                                    .contract(name)
                                    .listings()
                                    .equals(Desk.of(dropped).contract(name).listings()))
                    .isTrue();
        }
        assertThat(catHolds).as("seed %d, cut at %d", seed, cut).isEqualTo(catBought);
        assertThat(loser.ledger
                        .positions()
                        .view("cat")
                        .retired(loser.ledger.desk())
                        .cashMicros())
                .isZero();
        return catBought.size();
    }

    /** Its kills and revocations stand, and its other rows can still be read. */
    private static void assertNothingOfTheOtherIsLost(Desk dropped, Desk kept, Desk picked) {
        assertThat(picked.kills())
                .contains(Kill.DESK)
                .containsAll(kept.kills())
                .containsAll(dropped.kills().stream().filter(picked::knows).toList());
        assertThat(inBreach(picked))
                .hasSameElementsAs(Stream.concat(inBreach(kept), inBreach(dropped))
                        .filter(name -> picked.trader(name) != null)
                        .toList());
        assertThat(picked.hasOperator()).isTrue();
        assertThat(Stream.concat(dropped.revokedKeys(), kept.revokedKeys()))
                .filteredOn(key -> !picked.revoked(key))
                .as("only where each copy has shut out the other's operators")
                .allMatch(key -> picked.traderWithKeyHash(key).operator()
                        && kept.traders().stream()
                                .filter(Trader::operator)
                                .allMatch(operator ->
                                        withoutBreach(operator).equals(withoutBreach(picked.trader(operator.name())))));
        Set<Object> known = rows(new DeskChange.Together(
                OwnRows.in(Desk.of(picked.whole())).get(0).rows()));
        known.addAll(rows(kept));
        assertThat(known).containsAll(rows(dropped));
    }

    private static List<Revision> lostBranch(List<Revision> all, int cut) {
        return all.subList(0, Math.min(all.size(), cut + 1 + cut % 20));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whereHistoryIsAbridgedARestoredShardsBooksDifferOnlyIfItsAlertSaysSo(int seed) {
        List<Revision> all = history(seed, 12, 2 * REVISIONS);
        ShardBooks uncut = new ShardBooks(all);
        for (int cut = 1; cut < REVISIONS; cut++) {
            ShardBooks restored = new ShardBooks(all.subList(0, cut)).meet(uncut.desk());

            assertThat(rows(restored.desk())).isEqualTo(rows(uncut.desk()));
            if (!restored.books().equals(uncut.books())) {
                assertThat(restored.doubts()).as("cut at %d", cut).contains("history");
            }
        }
    }

    private static DeskChange free(Stream<Retired> names) {
        return new DeskChange.FreeNames(names.map(Retired::contract).toList());
    }

    private static List<Revision> history(int seed, int rowsMax, int length) {
        return grown(Desks.FIRST.history(), seed, rowsMax, length);
    }

    private static List<Revision> grown(List<Revision> start, int seed, int rowsMax, int length) {
        RandomHistory random = new RandomHistory(seed, rowsMax);
        List<Revision> all = new ArrayList<>(start);
        for (Desk desk = Desk.of(start); all.size() < length; desk = desk.after(all.get(all.size() - 1))) {
            all.add(random.next(desk));
        }
        return all;
    }

    private static void assertSame(ShardBooks uncut, ShardBooks shard, String which, int cut) {
        assertThat(rows(shard.desk()))
                .as("the desk of %s, cut at %d", which, cut)
                .isEqualTo(rows(uncut.desk()));
        assertThat(shard.desk().kills())
                .as("the switches, cut at %d", cut)
                .hasSameElementsAs(uncut.desk().kills());
        assertThat(shard.books()).as("the books of %s, cut at %d", which, cut).containsExactlyEntriesOf(uncut.books());
    }

    /** The other copy's kills, revocations and breaches stand too, so keys, roles and breaches may differ. */
    private static void assertPicked(ShardBooks wanted, ShardBooks shard, String which, int cut) {
        Set<Object> rows = new HashSet<>(withoutKeys(shard.desk()));
        // Where no operator of this copy has a key left, the other copy's are let in, so that somebody can pick.
        List<String> operators = shard.desk().traders().stream()
                .filter(trader -> trader.operator() && !trader.keyHashes().isEmpty())
                .map(Trader::name)
                .toList();
        if (operators.stream().allMatch(name -> wanted.desk().trader(name) == null)) {
            rows.removeIf(row -> row instanceof Trader trader && operators.contains(trader.name()));
        }
        assertThat(rows).as("the desk of %s, cut at %d", which, cut).isEqualTo(withoutKeys(wanted.desk()));
        assertThat(shard.desk().kills().containsAll(wanted.desk().kills()))
                .as("the switches, cut at %d", cut)
                .isTrue();
        assertThat(shard.books()).as("the books of %s, cut at %d", which, cut).containsExactlyEntriesOf(wanted.books());
    }

    private static Set<Object> withoutKeys(Desk desk) {
        return rows(desk).stream()
                .filter(row -> !(row instanceof String))
                .map(row -> row instanceof Trader trader
                        ? withoutBreach(trader).with(Role.TRADER).withKeyHashes(List.of())
                        : row)
                .collect(Collectors.toSet());
    }

    private static Trader withoutBreach(Trader trader) {
        return trader.withLoss((trader.loss() == null ? LossCount.FIRST : trader.loss()).breached(0, 0));
    }

    private static Stream<String> inBreach(Desk desk) {
        return desk.traders().stream()
                .filter(trader -> trader.breachedAtMicros() != 0)
                .map(Trader::name);
    }

    /** All that a snapshot stores, so that a new table is compared too. */
    private static Set<Object> rows(Desk desk) {
        return rows(desk.whole());
    }

    private static Set<Object> rows(DeskChange tables) {
        return DeskChanges.each(tables, DeskChange.class)
                .filter(part -> !(part instanceof DeskChange.PutHistory
                        || part instanceof DeskChange.SetKill
                        || part instanceof DeskChange.CopyPart))
                .<Object>flatMap(part -> part instanceof DeskChange.OfRows<?> table
                        ? table.rows().stream()
                        : part instanceof DeskChange.PutVenues put ? put.venues().stream() : Stream.of(part))
                .collect(Collectors.toCollection(HashSet::new));
    }
}
