package io.crossvenue.core.desk;

import static io.crossvenue.core.desk.Desks.FIRST;
import static io.crossvenue.core.desk.Desks.after;
import static io.crossvenue.core.desk.Desks.contract;
import static io.crossvenue.core.desk.Desks.trader;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.Fees;
import io.crossvenue.core.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class DeskRepairTest {
    private static final Kill ANN = new Kill(Kill.Scope.TRADER, "ann");
    private static final DeskChange RETIRE = new DeskChange.Retire(List.of(new Retired("C0", 0)));
    private static final Adjustment SALE = new Adjustment("a2", "ann", "C0", "A", -800_00, 4_000, 0, "", "olga", 0);
    private static final DeskChange UNDO_SALE = new DeskChange.Adjust(List.of(SALE.undo("olga")));
    private static final Limits TIGHT = new Limits(5, 0, 0, 0, 0, 0);

    @Test
    void aVenueThatTheClustersFileAddedAgainGetsItsEditedTermsBack() {
        VenueTerms configured = new VenueTerms("B", Finality.ORDERED, 100, 10, 0, Fees.FREE);
        DeskChange added = new DeskChange.PutVenues(List.of(configured));
        Desk lost = after(
                FIRST.after(Revision.following(FIRST.version(), 0, Revision.CONFIGURATION, 1, added)),
                new DeskChange.PutVenues(List.of(configured.with(Finality.NONE, 100, 10, 0))),
                new DeskChange.AnnounceFee("B", Fees.KALSHI, 0));
        Desk kept = FIRST.after(Revision.following(FIRST.version(), 0, Revision.CONFIGURATION, 2, added));

        assertThat(repair(kept, lost).venue("B")).isEqualTo(lost.venue("B"));
    }

    @Test
    void aRowWhoseEarlierValuesAreUnknownIsNamedIfTheBranchesDiffer() {
        Desk lost = after(FIRST, contract("C1", "S1"));
        Desk kept = after(FIRST, contract("C1", "S2"));

        assertThat(DeskRepair.of(kept, lost).toString()).contains("Not put back: contract C1");
        assertThat(repair(kept, lost).contract("C1")).isEqualTo(kept.contract("C1"));
    }

    @Test
    void theLastOfTheLostRevisionsStandsWhicheverShardIsRepairedFirst() {
        Desk shorter = after(FIRST, new DeskChange.SetLimits("", TIGHT));
        Desk longer = after(shorter, new DeskChange.SetLimits("", Limits.DEFAULT));

        assertThat(repair(repair(FIRST, shorter), longer).limits()).isEqualTo(Limits.DEFAULT);
        assertThat(repair(FIRST, longer).past().supersedes(shorter.version())).isTrue();
    }

    /** The limit changes the versions' hashes, and with them which of two mends counts as shard 0's branch. */
    @ParameterizedTest
    @ValueSource(ints = {10, 11, 12, 13, 14, 15})
    void soDoesItIfSomeOfThemWereMendedWithoutShard0(int looseSize) {
        Desk shared = after(FIRST, new DeskChange.SetLimits("", TIGHT));
        Limits loose = new Limits(looseSize, 0, 0, 0, 0, 0);
        Desk shorter = after(
                shared,
                new DeskChange.SetLimits("", loose),
                trader("ann", true),
                new DeskChange.SetLimits("olga", loose));
        Desk longer = after(
                shorter,
                new DeskChange.SetLimits("", TIGHT),
                trader("ann", false),
                new DeskChange.SetLimits("olga", TIGHT));
        Desk kept = shared.after(
                Revision.following(shared.version(), 0, "olga", 1_000_000, new DeskChange.SetKill(Kill.DESK, true)));
        Desk withShorter = DeskRepair.withoutShard0(kept, shorter);
        Desk withLonger = DeskRepair.withoutShard0(kept, longer);

        assertThat(List.of(
                        repair(repair(kept, shorter), withLonger),
                        repair(repair(kept, longer), withShorter),
                        repair(repair(kept, withShorter), withLonger),
                        repair(repair(kept, withLonger), withShorter),
                        repair(repair(kept, withShorter), longer),
                        DeskRepair.withoutShard0(withShorter, longer),
                        DeskRepair.withoutShard0(withShorter, withLonger)))
                .extracting(
                        Desk::limits,
                        desk -> desk.trader("ann").role(),
                        desk -> desk.trader("olga").limits())
                .containsExactlyElementsOf(Collections.nCopies(7, tuple(TIGHT, Role.TRADER, TIGHT)));
    }

    @Test
    void bothBranchesKeepWhatTheyDid() {
        Desk lost = after(
                FIRST,
                new DeskChange.SetKill(ANN, true),
                new DeskChange.RevokeKey("ann", ""),
                new DeskChange.SetLimits("", TIGHT),
                contract("C1", "S1"));
        Desk kept = after(FIRST, trader("bob", false, "bob-1"), new DeskChange.SetKill(Kill.DESK, true));

        Desk repaired = repair(kept, lost);

        assertThat(repaired.kills()).containsExactly(Kill.DESK, ANN);
        assertThat(repaired.traderWithKeyHash("ann-1")).isNull();
        assertThat(repaired.traderWithKeyHash("bob-1")).isNotNull();
        assertThat(repaired.limits()).isEqualTo(TIGHT);
        assertThat(repaired.contract("C1")).isEqualTo(lost.contract("C1"));
        assertThat(repaired.past().supersedes(lost.version())).isTrue();
    }

    @Test
    void aLaterChangeToATraderStandsButBringsBackNoKeyOrRole() {
        Desk shared = after(FIRST, trader("ann", true));
        Desk lost = after(shared, new DeskChange.RevokeKey("ann", "ann-1"), trader("ann", false));
        Desk kept = after(shared, new DeskChange.AddKey("ann", "ann-2"), new DeskChange.SetLimits("ann", TIGHT));

        assertThat(repair(kept, lost).trader("ann")).isEqualTo(new Trader("ann", Role.TRADER, List.of("ann-2"), TIGHT));
    }

    @Test
    void aSwitchGoesOffOnlyIfAnOperatorHasTurnedItOffSinceTheFork() {
        Desk shared = after(FIRST, new DeskChange.SetKill(ANN, true), new DeskChange.SetKill(Kill.DESK, true));
        Desk lost = after(shared, new DeskChange.SetKill(ANN, false));
        Desk kept = after(shared, new DeskChange.SetKill(Kill.DESK, false));

        assertThat(repair(kept, lost).kills()).containsExactly(ANN);
    }

    @Test
    void aRevocationSurvivesWhicheverOfTwoShardsIsRepairedFirst() {
        Desk shorter = after(FIRST, new DeskChange.SetLimits("ann", TIGHT));
        Desk longer = after(shorter, new DeskChange.RevokeKey("ann", "ann-1"));

        assertThat(repair(repair(FIRST, shorter), longer).trader("ann").keyHashes())
                .isEmpty();
        assertThat(repair(repair(FIRST, longer), shorter).trader("ann").keyHashes())
                .isEmpty();
    }

    @Test
    void whatCannotBePutBackIsNamedAndUndoneRevocationsStopTheDesk() {
        Desk shared = after(FIRST, trader("ann", true));
        Desk lost = after(shared, new DeskChange.RevokeKey("ann", ""), contract("C1", "S1"));
        Desk kept = after(shared, new DeskChange.RevokeKey("olga", ""), contract("C2", "S1"));

        assertThat(DeskChanges.each(DeskRepair.of(kept, lost), DeskChange.Repaired.class))
                .singleElement()
                .extracting(DeskChange.Repaired::note)
                .asString()
                .contains("revisions 3 to 4", "Not put back: contract C1", "same symbol", "no operator");
        assertThat(repair(kept, lost).kills()).containsExactly(Kill.DESK);
    }

    @Test
    void aClashLeavesOutOnlyItsOwnContractWhosePositionsStay() {
        ShardBooks healthy = new ShardBooks(
                after(FIRST, contract("C1", "S1"), contract("C3", "S3")).history());
        Desk lost = healthy.save("olga", adjust("a1", "C1")).desk();
        ShardBooks first = new ShardBooks(FIRST.history())
                .save("olga", contract("C2", "S1"))
                .repair(lost);

        healthy.adopt(first.desk());

        assertThat(first.desk().contracts()).extracting(Contract::name).containsExactly("C0", "C2", "C3");
        assertThat(first.notPutBack()).contains("contract C1");
        assertThat(healthy.books()).isEqualTo(new ShardBooks(lost.history()).books());
    }

    @Test
    void aRetirementStandsOverALaterEditOfItsContract() {
        Desk lost = new ShardBooks(FIRST.history())
                .save("ann", adjust("a1", "C0"))
                .save("ann", pays(10_000))
                .save("ann", RETIRE)
                .desk();

        ShardBooks first = new ShardBooks(FIRST.history())
                .save("olga", contract("C0", "S0"))
                .repair(lost);

        assertThat(first.desk().ends().retired("C0")).isEqualTo(lost.ends().retired("C0"));
        assertThat(first.books()).isEqualTo(new ShardBooks(lost.history()).books());
    }

    @Test
    void aLostCorrectionOfAResultIsNamedIfTheContractHasRetiredSince() {
        Desk shared = after(FIRST, pays(10_000));

        assertThat(DeskRepair.of(after(shared, RETIRE), after(shared, pays(0))).toString())
                .contains("Not put back: the later results of C0");
        assertThat(DeskRepair.of(after(shared, RETIRE), after(shared, pays(10_000)))
                        .toString())
                .doesNotContain("Not put back");
    }

    @Test
    void aNameIsFreedAgainAlthoughHistoryHasDroppedTheLinesAroundTheFork() {
        ShardBooks healthy = new ShardBooks(FIRST.history()).save("olga", adjust("a1", "C0"));
        Desk backup = healthy.save(Revision.UPKEEP, pays(10_000))
                .save(Revision.UPKEEP, RETIRE)
                .desk();
        healthy.save(Revision.UPKEEP, new DeskChange.FreeNames(List.of("C0")));
        for (int i = 0; i < DeskHistory.LINES_MAX; i++) {
            healthy.save(Revision.UPKEEP, new DeskChange.Resolve(List.of()));
        }
        Map<String, Object> books = healthy.save("olga", contract("C0", "S1"))
                .save("olga", adjust("a2", "C0"))
                .books();

        ShardBooks first = new ShardBooks(backup.history()).repair(healthy.desk());

        assertThat(first.books()).isEqualTo(books);
        assertThat(healthy.adopt(first.desk()).books()).isEqualTo(books);
    }

    @Test
    void aSwitchThatWentOnAndOffInTheLostRevisionsStillEndsTheOrdersFromBefore() {
        Desk on = after(FIRST, new DeskChange.SetKill(ANN, true));
        Desk lost = on.after(Revision.following(on.version(), 0, "olga", 77, new DeskChange.SetKill(ANN, false)));

        assertThat(DeskChanges.each(DeskRepair.of(FIRST, lost), DeskChange.MissedKill.class))
                .containsExactly(new DeskChange.MissedKill(ANN, 77));
        assertThat(repair(FIRST, lost).kills()).isEmpty();
    }

    /** Shard 0 waits for every shard, so only a router's copy can turn up this late. */
    @Test
    void aLostAdjustmentComesBackUnderANewIdIfItsOwnHasGoneToAnotherPosition() {
        Desk shared = after(FIRST, contract("C1", "S1"));
        ShardBooks lost = new ShardBooks(shared.history()).save("ann", adjust("a1", "C0"));
        ShardBooks first = new ShardBooks(shared.history()).save("olga", adjust("a1", "C1"));
        ShardBooks both = new ShardBooks(lost.desk().history()).save("olga", adjust("a2", "C1"));
        DeskChange undo = new DeskChange.Adjust(
                List.of(lost.desk().adjustments().get("a1").undo("olga")));

        // Each longer copy repeats what the last repair has put back.
        for (DeskChange more : List.of(pays(10_000), undo, RETIRE, new DeskChange.FreeNames(List.of("C0")))) {
            first.repair(lost.save("ann", more).desk());
            both.save("ann", more);

            assertThat(first.figures()).isEqualTo(both.figures());
        }
        assertThat(first.desk().adjustments().all())
                .extracting(Adjustment::contract)
                .containsExactly("C1");
    }

    @Test
    void soDoesOneWhoseContractTheLostRevisionsHaveFreed() {
        Desk shared = after(FIRST, contract("C1", "S1"));
        ShardBooks lost = new ShardBooks(shared.history())
                .save("ann", adjust("a1", "C0"))
                .save("ann", pays(10_000))
                .save("ann", RETIRE)
                .save("ann", new DeskChange.FreeNames(List.of("C0")));

        ShardBooks first = new ShardBooks(shared.history())
                .save("olga", adjust("a1", "C1"))
                .repair(lost.desk());

        assertThat(first.figures())
                .isEqualTo(lost.save("olga", adjust("a1", "C1")).figures());
        assertThat(first.notPutBack()).isEmpty();
    }

    @Test
    void itIsOnlyNamedIfItMayHaveBeenEnteredAgain() {
        Desk shared = after(FIRST, contract("C1", "S1"));
        ShardBooks first = new ShardBooks(shared.history())
                .save("olga", adjust("a1", "C1"))
                .save("olga", adjust("a2", "C0"))
                .repair(after(shared, adjust("a1", "C0")));

        assertThat(first.notPutBack()).contains("adjustment a1 (800 at 0.25 for ann in C0 on A)");
        assertThat(first.ledger.positions().of("ann", "C0").size()).isEqualTo(800_00);
    }

    /** Routers free no name while a copy is out of reach, so this takes a second restore, to the other branch. */
    @Test
    void aLostUndoKeepsItsSizeAndTheAlertSaysIfItsCostIsGone() {
        ShardBooks healthy = retiredFlat().save("olga", UNDO_SALE);
        ShardBooks taken = retiredFlat().repair(healthy.desk());
        ShardBooks freed = freedAndRepaired(healthy);

        assertThat(taken.books()).isEqualTo(healthy.books());
        assertThat(taken.notPutBack()).isEmpty();
        assertThat(freed.ledger.positions().of("ann", "C0").size()).isEqualTo(800_00);
        assertThat(freed.notPutBack()).contains("the earlier costs in C0");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/w13-repair-and-freed-names.md", withExceptions = MultipleFailuresError.class)
    void aLostUndoComesBackWithItsCostThoughShard0HasFreedTheName() {
        ShardBooks healthy = retiredFlat().save("olga", UNDO_SALE);
        ShardBooks first = freedAndRepaired(healthy);

        assertSoftly(promise -> promise.assertThat(first.books()).isEqualTo(healthy.books()));
    }

    private static ShardBooks retiredFlat() {
        return new ShardBooks(FIRST.history())
                .save("olga", adjust("a1", "C0"))
                .save("olga", new DeskChange.Adjust(List.of(SALE)))
                .save("olga", RETIRE);
    }

    private static ShardBooks freedAndRepaired(ShardBooks healthy) {
        return retiredFlat()
                .save(Revision.UPKEEP, new DeskChange.FreeNames(List.of("C0")))
                .repair(healthy.desk());
    }

    @Test
    void aRepairWorkedOutFromACopyThatWasOnlyBehindIsRefused() {
        Desk current = after(FIRST, contract("C1", "S1"));

        assertThatThrownBy(() -> after(current, DeskRepair.of(FIRST, current))).isInstanceOf(Refusal.class);
    }

    private static DeskChange adjust(String id, String contract) {
        return new DeskChange.Adjust(
                List.of(new Adjustment(id, "ann", contract, "A", 800_00, 2_500, 0, "", "olga", 0)));
    }

    private static DeskChange pays(int price) {
        return new DeskChange.Resolve(List.of(new Payout("C0", Payout.ALL_VENUES, price, false, 0)));
    }

    private static Desk repair(Desk kept, Desk lost) {
        return after(kept, DeskRepair.of(kept, lost));
    }
}
