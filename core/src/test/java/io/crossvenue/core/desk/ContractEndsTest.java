package io.crossvenue.core.desk;

import static io.crossvenue.core.desk.Desks.FIRST;
import static io.crossvenue.core.desk.Desks.after;
import static io.crossvenue.core.desk.Desks.contract;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContractEndsTest {
    private static final DeskChange RETIRE = new DeskChange.Retire(List.of(new Retired("C0", 5)));

    @Test
    void aVenueThatRepeatsOrChangesItsWordUndoesNoOperatorsCorrection() {
        Desk desk = after(FIRST, pays("A", 10_000, true), pays("", 0, false), pays("A", 5_000, true));

        assertThat(standing(desk)).isZero();
        assertThat(standing(after(desk, pays("A", 2_500, false)))).isEqualTo(2_500);
        assertThat(standing(after(desk, pays("A", 2_500, false), pays("", 7_500, false))))
                .isEqualTo(7_500);
    }

    @Test
    void retiringFreesTheSymbolAndTheKillSwitchButNotTheName() {
        Desk retired = after(FIRST, new DeskChange.SetKill(new Kill(Kill.Scope.CONTRACT, "C0"), true), RETIRE);

        assertThat(retired.kills()).isEmpty();
        assertThat(after(retired, contract("NEXT", "S0")).contracts()).hasSize(1);
        assertThatThrownBy(() -> ContractRules.check(retired, contract("C0", "S1")))
                .hasMessageContaining("cannot return");
    }

    @Test
    void symbolsWithOneHashStayApartAndAnEditLeavesTheOlderDeskAsItWas() {
        assertThat("Aa".hashCode()).isEqualTo("BB".hashCode());
        Desk both = after(FIRST, contract("C1", "Aa"), contract("C2", "BB"));
        Desk moved = after(both, contract("C1", "S1"), contract("C3", "Aa"));

        assertThatThrownBy(() -> after(moved, contract("C4", "BB")))
                .hasMessageContaining("C4 and C2 have the same symbol");
        assertThatThrownBy(() -> after(both, contract("C4", "Aa")))
                .hasMessageContaining("C4 and C1 have the same symbol");
    }

    @Test
    void aContractThatHasComeAndGoneLeavesNothingButHistory() {
        Desk gone = after(FIRST, adjust("a1", 7), pays("", 0, false), RETIRE, new DeskChange.FreeNames(List.of("C0")));
        List<Object> rows = new ArrayList<>();
        gone.compareRows(Desk.EMPTY, (old, now) -> rows.add(now));

        assertThat(rows).containsExactlyInAnyOrderElementsOf(FIRST.traders());
        assertThat(gone.adjustments().netYes("ann", "C0")).isZero();
    }

    @Test
    void aCopyInSlicesHasEveryResultRetirementAndAdjustment() {
        Desk desk = after(
                FIRST,
                Desks.ring(1_200, 0),
                new DeskChange.Resolve(IntStream.range(0, 1_200)
                        .mapToObj(n -> new Payout("R" + n, "A", n, true, 0))
                        .toList()),
                new DeskChange.Retire(IntStream.range(0, 600)
                        .mapToObj(n -> new Retired("R" + n, 9))
                        .toList()),
                adjust("a1", 7));
        Desk behind = after(FIRST, Desks.ring(900, 1), contract("LOST", "S1"));
        Desk copy = Desk.of(DeskChanges.join(DeskChanges.slices(desk.whole())), behind);

        assertThat(copy.whole()).isEqualTo(desk.whole());
        assertThat(after(copy, contract("NEXT", "S1")).contract("NEXT")).isNotNull();
        assertThat(copy.adjustments().netYes("ann", "C0")).isEqualTo(7_00);
    }

    @Test
    void aCopyKeepsAWithdrawalWithItsDate() {
        Desk resolved = after(FIRST, pays("", 10_000, false));
        Desk withdrawn = after(resolved, new DeskChange.WithdrawResults("C0"));
        Resolution results = withdrawn.ends().resolution("C0");

        assertThat(withdrawn.ends().resolved()).isExhausted();
        assertThat(results.before(results.lastMicros()).agreedPrice()).hasValue(10_000);
        assertThat(Desk.of(withdrawn.whole(), FIRST).ends().resolution("C0")).isEqualTo(results);
    }

    @Test
    void anEditGivesWayToAnotherOperatorsButNotToAVenuesResult() {
        DeskChange edit = DeskChange.IfNotEditedSince.guarding(FIRST.version(), contract("C1", "S1"));
        Desk reported = FIRST.after(Revision.following(FIRST.version(), 0, Revision.UPKEEP, 1, pays("A", 0, true)));

        assertThat(after(reported, edit).contract("C1")).isNotNull();
        assertThatThrownBy(() -> after(reported, adjust("a1", 1), edit)).hasMessageContaining("came first");
    }

    private static int standing(Desk desk) {
        return desk.ends().resolution("C0").on("A").price();
    }

    private static DeskChange pays(String venue, int price, boolean reported) {
        return new DeskChange.Resolve(List.of(new Payout("C0", venue, price, reported, 0)));
    }

    private static DeskChange adjust(String id, long size) {
        return new DeskChange.Adjust(
                List.of(new Adjustment(id, "ann", "C0", "A", Sizes.of(size), 5_000, 0, "", "olga", 0)));
    }
}
