package io.crossvenue.core.desk;

import static io.crossvenue.core.desk.Desks.FIRST;
import static io.crossvenue.core.desk.Desks.after;
import static io.crossvenue.core.desk.Desks.contract;
import static io.crossvenue.core.desk.Desks.picking;
import static io.crossvenue.core.desk.Desks.ring;
import static io.crossvenue.core.desk.Desks.trader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DeskCopiesTest {
    private static final Kill ANN = new Kill(Kill.Scope.TRADER, "ann");
    private static final DeskChange RETIRE = new DeskChange.Retire(List.of(new Retired("C0", 0)));
    private static final DeskChange FREE = new DeskChange.FreeNames(List.of("C0"));
    private static final Adjustment SALE = new Adjustment("a2", "ann", "C0", "A", -800_00, 4_000, 0, "", "olga", 0);
    private static final DeskChange UNDO_SALE = new DeskChange.Adjust(List.of(SALE.undo("olga")));
    private static final Limits TIGHT = new Limits(5, 0, 0, 0, 0, 0);

    @Test
    void theLongerOfTwoCopiesOfOneHistoryStandsWhicheverIsMetFirst() {
        Desk shorter = after(FIRST, new DeskChange.SetLimits("", TIGHT));
        Desk longer = after(shorter, new DeskChange.RevokeKey("ann", "ann-1"));

        assertThat(List.of(met(FIRST, shorter, longer), met(FIRST, longer, shorter), met(longer, Desk.EMPTY)))
                .containsOnly(longer);
    }

    @Test
    void aForkStopsTheDeskAndKeepsBothCopiesKillsAndRevocations() {
        Desk older = at(100, FIRST, new DeskChange.SetKill(ANN, true), new DeskChange.RevokeKey("ann", ""));
        Desk newer = at(200, FIRST, trader("bob", false, "bob-1"), new DeskChange.SetLimits("", TIGHT));

        for (Desk desk : List.of(
                met(older, newer), DeskCopies.ofShard(older, newer), picking(older, newer), picking(newer, older))) {
            assertThat(desk.kills()).containsExactlyInAnyOrder(Kill.DESK, ANN);
            assertThat(desk.revoked("ann-1")).isTrue();
        }
        assertThat(met(older, newer).limits()).as("routers show the newer").isEqualTo(TIGHT);
        assertThat(picking(older, newer).trader("bob")).isNull();
        assertThat(picking(older, newer).forked()).isFalse();
    }

    @Test
    void aBreachOfTheLossLimitStandsWhicheverCopyIsPicked() {
        Desk breached = at(100, FIRST, new DeskChange.BreachLossLimit("ann", LossCount.FIRST.breached(90, 600)));
        Desk other = at(200, FIRST, new DeskChange.SetLimits("", TIGHT));

        assertThat(List.of(met(breached, other), picking(breached, other), picking(other, breached)))
                .extracting(desk -> desk.trader("ann").breachedAtMicros())
                .containsOnly(90L);
    }

    @Test
    void everyOrderOfMeetingGivesOneForkWhichAPickReplaces() {
        Desk shorter = at(100, FIRST, new DeskChange.SetLimits("", TIGHT));
        Desk longer = at(110, shorter, contract("C1", "S1"), contract("C2", "S2"));
        Desk other = at(200, FIRST, contract("C3", "S3"));
        Desk third = at(300, FIRST, contract("C4", "S4"));
        Desk early = met(shorter, other);
        Desk all = met(longer, other, third);

        assertThat(List.of(
                        met(early, longer, third),
                        met(third, early, met(other, longer)),
                        DeskCopies.ofShard(early, all),
                        met(Desk.of(DeskChanges.join(DeskChanges.slices(all.whole()))), shorter)))
                .extracting(Desk::version)
                .containsOnly(all.version());
        Desk picked = DeskCopies.pick(all, other.version().id(), 7, "olga", 400);
        assertThat(List.of(shorter, longer, other, third, early, all))
                .flatMap(stale -> List.of(met(stale, picked), met(picked, stale)))
                .containsOnly(picked);
    }

    @Test
    void aLongerCopyOfADroppedOneIsANewFork() {
        Desk dropped = at(100, FIRST, contract("C1", "S1"));
        Desk picked = picking(at(200, FIRST, contract("C2", "S2")), dropped);

        assertThat(met(picked, at(110, dropped, adjust("a1", "C1"))).forked()).isTrue();
    }

    @Test
    void aPickMustNameACopyOfAFork() {
        Desk forked = met(after(FIRST, contract("C1", "S1")), after(FIRST, contract("C2", "S2")));

        assertThatThrownBy(() -> DeskCopies.pick(forked, "2-0", 7, "olga", 0)).hasMessageContaining("unknown copy");
        assertThatThrownBy(() -> DeskCopies.pick(FIRST, FIRST.version().id(), 7, "olga", 0))
                .hasMessageContaining("has not forked");
    }

    @Test
    void aKeyOrARoleThatEitherCopyTookStaysTakenUnlessItWasGivenLater() {
        Desk shared = at(10, FIRST, trader("ann", true));
        Desk taking = at(200, shared, new DeskChange.RevokeKey("ann", ""), trader("ann", false));
        Desk giving =
                at(300, at(100, shared, new DeskChange.AddKey("ann", "early")), new DeskChange.AddKey("ann", "late"));

        assertThat(picking(giving, taking).trader("ann"))
                .isEqualTo(new Trader("ann", Role.TRADER, List.of("late"), Limits.UNSET));
    }

    @Test
    void anOperatorWhoseKeyTheOtherCopyReplacedUsesTheNewOne() {
        Desk replaced = at(100, FIRST, trader("olga", true, "olga-2"));
        Desk other = at(200, FIRST, contract("C1", "S1"));

        assertThat(List.of(met(replaced, other), picking(other, replaced)))
                .extracting(desk -> desk.trader("olga").keyHashes())
                .containsOnly(List.of("olga-2"));
    }

    @Test
    void copiesThatShutOutEachOthersOperatorsStillLeaveOneToPick() {
        Desk shared = after(FIRST, trader("ann", true));
        Desk withoutAnn = at(100, shared, new DeskChange.RevokeKey("ann", ""));
        Desk withoutOlga = at(200, shared, new DeskChange.RevokeKey("olga", ""));

        Desk forked = met(withoutAnn, withoutOlga);

        assertThat(forked.traderWithKeyHash("ann-1").operator()).isTrue();
        assertThat(forked.revoked("olga-1")).isTrue();
    }

    @Test
    void whatOnlyADroppedCopyHadCanStillBeRead() {
        Desk dropped = at(100, FIRST, ring(600, 0), adjust("a1", "C0"));
        Desk kept = at(200, FIRST, adjust("a1", "C1"));
        DeskChange booked = new DeskChange.Adjust(List.of(dropped.adjustments().get("a1")));

        Desk later = after(picking(kept, dropped), new DeskChange.SetKill(Kill.DESK, false));

        assertThat(OwnRows.in(met(kept, dropped)))
                .extracting(OwnRows::copy, copy -> copy.rows().size())
                .containsExactly(tuple(kept.version(), 1), tuple(dropped.version(), 601));
        assertThat(OwnRows.in(Desk.of(DeskChanges.join(DeskChanges.slices(later.whole())))))
                .singleElement()
                .satisfies(copy -> {
                    assertThat(copy.rows()).hasSize(601).contains(booked);
                    assertThat(copy.changes()).extracting(Revision::number).containsExactly(2, 3);
                });
    }

    @Test
    void aRetirementThatOnlyTheDroppedCopyMadeIsTakenBack() {
        ShardBooks kept = new ShardBooks(FIRST.history()).save("olga", adjust("a1", "C0"));
        ShardBooks other =
                new ShardBooks(kept.desk().history()).save("ann", pays(10_000)).save("ann", RETIRE);

        other.meet(picking(kept.save("olga", pays(0)).desk(), other.desk()));

        assertThat(other.books()).isEqualTo(kept.books());
        assertThat(other.doubts()).isEmpty();
    }

    @Test
    void aNameIsFreedAgainAlthoughHistoryHasDroppedTheLinesSinceTheBackup() {
        ShardBooks healthy = new ShardBooks(FIRST.history()).save("olga", adjust("a1", "C0"));
        Desk backup = healthy.save(Revision.UPKEEP, pays(10_000))
                .save(Revision.UPKEEP, RETIRE)
                .desk();
        healthy.save(Revision.UPKEEP, FREE);
        for (int i = 0; i < DeskHistory.LINES_MAX; i++) {
            healthy.save(Revision.UPKEEP, new DeskChange.Resolve(List.of()));
        }
        healthy.save("olga", contract("C0", "S1")).save("olga", adjust("a2", "C0"));

        assertThat(new ShardBooks(backup.history()).meet(healthy.desk()).books())
                .isEqualTo(healthy.books());
    }

    @Test
    void aLostUndoComesBackWithItsCost() {
        ShardBooks healthy = retiredFlat().save("olga", UNDO_SALE);

        ShardBooks restored = retiredFlat().meet(healthy.desk());

        assertThat(restored.books()).isEqualTo(healthy.books());
        assertThat(restored.doubts()).isEmpty();
    }

    /** Shard 0 frees no name before it has the newest copy, so this takes a second restore, to the other copy. */
    @Test
    void anUndoThatTurnsUpAfterItsNameWasFreedChangesNoBooksUntilAPickAndLosesNoCost() {
        ShardBooks healthy = retiredFlat().save("olga", UNDO_SALE);
        ShardBooks freed = retiredFlat().save(Revision.UPKEEP, FREE);
        Desk withUndo = healthy.desk();
        Map<String, Object> withCost = healthy.books();
        Map<String, Object> flat = freed.books();

        assertThat(healthy.meet(freed.desk()).books()).isEqualTo(withCost);
        assertThat(freed.meet(healthy.desk()).books()).isEqualTo(flat);
        assertThat(OwnRows.in(freed.desk()))
                .filteredOn(copy -> copy.copy().equals(withUndo.version()))
                .flatMap(OwnRows::lostCosts)
                .isEmpty();

        Desk picked = DeskCopies.pick(freed.desk(), withUndo.version().id(), 7, "olga", 0);

        assertThat(healthy.meet(picked).books()).isEqualTo(withCost);
        assertThat(freed.meet(picked).books()).isEqualTo(withCost);
        assertThat(freed.doubts()).isEmpty();
    }

    /** Otherwise its shard would not take its adjustments back, nor know that its positions are in doubt. */
    @Test
    void aContractThatIsTakenBackKeepsItsShard() {
        DeskChange listed = new DeskChange.PutContracts(List.of(new Contract("X", "", List.of()).onShard(3)));
        DeskChange retire = new DeskChange.Retire(List.of(new Retired("X", 0)));
        Desk fork = at(1, FIRST, listed);
        Desk retired = at(2, fork, retire);
        Desk freed = at(3, retired, new DeskChange.FreeNames(List.of("X")));

        assertThat(new Shards(1, new DeskRewind(retired, at(4, fork, retire)).atFork(List.of())).of("X"))
                .isEqualTo(3);
        for (DeskChange other : List.of(retire, new DeskChange.SetLimits("", TIGHT))) {
            assertThat(new DeskRewind(freed, at(4, fork, other)).freedThrough(freed.revision()))
                    .extracting(lost -> lost.retirement().shard())
                    .containsExactly(3);
        }
    }

    /** The parts and their order are those that 0.6.0 wrote. */
    @Test
    void anEarlierReleasesRepairStillReplays() {
        ShardBooks healthy = retiredFlat().save(Revision.UPKEEP, FREE);
        List<Revision> lost = healthy.desk().history();
        Desk retired = Desk.of(lost.subList(0, lost.size() - 1));
        DeskChange repair = new DeskChange.Together(List.of(
                new DeskChange.IfStillAt(FIRST.version()),
                new DeskChange.Repaired(healthy.desk().version(), "put back", List.of(retired.version())),
                new DeskChange.Adjust(List.copyOf(retired.adjustments().all())),
                new DeskChange.Retire(List.copyOf(retired.ends().retired())),
                FREE));
        Map<String, Object> books = healthy.books();

        ShardBooks first = new ShardBooks(FIRST.history()).save("desk repair", repair);

        assertThat(first.books()).isEqualTo(books);
        assertThat(healthy.meet(first.desk()).desk().version())
                .isEqualTo(first.desk().version());
        assertThat(healthy.books()).isEqualTo(books);
    }

    private static ShardBooks retiredFlat() {
        return new ShardBooks(FIRST.history())
                .save("olga", adjust("a1", "C0"))
                .save("olga", new DeskChange.Adjust(List.of(SALE)))
                .save("olga", RETIRE);
    }

    private static DeskChange adjust(String id, String contract) {
        return new DeskChange.Adjust(
                List.of(new Adjustment(id, "ann", contract, "A", 800_00, 2_500, 0, "", "olga", 0)));
    }

    private static DeskChange pays(int price) {
        return new DeskChange.Resolve(List.of(new Payout("C0", Payout.ALL_VENUES, price, false, 0)));
    }

    private static Desk met(Desk own, Desk... others) {
        return Stream.of(others).reduce(own, DeskCopies::ofRouter);
    }

    private static Desk at(long micros, Desk desk, DeskChange... changes) {
        for (DeskChange change : changes) {
            desk = desk.after(Revision.following(desk.version(), 0, "olga", micros, change));
        }
        return desk;
    }
}
