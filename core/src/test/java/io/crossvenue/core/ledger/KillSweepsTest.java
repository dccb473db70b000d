package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.cancel.CancelAllBars.RequestName;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.cancel.MassCancel;
import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskHistory;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Note;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KillSweepsTest {
    private static final Command.Checked FRESH = new Command.Checked(0, Holding.NONE);
    private static final Kill ANN = new Kill(Kill.Scope.TRADER, "ann");

    private Ledger ledger = LedgerTest.withOneOrder();

    @BeforeEach
    void addTraders() {
        revise(new DeskChange.PutTraders(Stream.of("ann", "bob")
                .map(name -> new Trader(name, Role.TRADER, List.of(), Limits.DEFAULT))
                .toList()));
    }

    @ParameterizedTest
    @ValueSource(ints = {70, DeskHistory.LINES_MAX + 1})
    void aShardThatCopiesTheWholeDeskActsOnASwitchThatWentOnAndOffMeanwhile(int laterChanges) {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        submit("ann", 3);
        Desk away = after(after(ledger.desk(), new DeskChange.SetKill(ANN, true)), new DeskChange.SetKill(ANN, false));
        for (int i = 0; i < laterChanges; i++) {
            away = after(away, new DeskChange.SetLimits("", Limits.DEFAULT));
        }

        ledger.apply(new DeskCommand.StageDesk(7, 0, away.whole()), 0);
        ledger.apply(new DeskCommand.AdoptDesk(7, 1), 0);
        sweepAll();

        assertThat(traders()).isEqualTo(laterChanges > DeskHistory.LINES_MAX ? List.of() : List.of("T"));
    }

    @Test
    void aShardThatMissedADaysResultsCancelsOnlyWhatWasKilledMeanwhile() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        submit("ann", 3);
        ledger.apply(
                new DeskCommand.Revise(Revision.following(
                        ledger.desk().version(), 1, "risk", 0, new DeskChange.SetLimits("", Limits.DEFAULT))),
                0);
        Desk away = after(
                after(withResults(ledger.desk(), 5), new DeskChange.SetKill(ANN, true)),
                new DeskChange.SetKill(ANN, false));

        ledger.apply(
                new DeskCommand.StageDesk(
                        7, 0, withResults(away, DeskHistory.LINES_MAX + 1).whole()),
                0);
        ledger.apply(new DeskCommand.AdoptDesk(7, 1), 0);
        sweepAll();

        assertThat(traders()).containsExactly("T");
    }

    private static Desk withResults(Desk desk, int reports) {
        for (int i = 0; i < reports; i++) {
            desk = desk.after(
                    Revision.following(desk.version(), 0, Revision.UPKEEP, 0, new DeskChange.Resolve(List.of())));
        }
        return desk;
    }

    private static Desk after(Desk desk, DeskChange change) {
        return desk.after(Revision.following(desk.version(), desk.revision(), "risk", 0, change));
    }

    @Test
    void inAnOlderLogASwitchStopsEveryOrderAtOnce() {
        submit("ann", 9);

        turn(Kill.DESK, true);

        assertThat(ledger.orders().openCount()).isZero();
        assertThat(ledger.kills().pending()).isFalse();
    }

    @Test
    void inAnOlderLogALossOfHistoryStopsEveryOrderAtOnce() {
        ledger.apply(new DeskCommand.SliceKills(false), 0);
        submit("ann", 9);

        ledger.apply(new HistoryCommand.HistoryLost(0, 0, "a child is unknown"), 0);

        assertThat(ledger.orders().openCount()).isZero();
    }

    @Test
    void aLossOfHistoryBarsEveryOrderAtOnceAndStopsThemInSlices() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 9);

        ledger.apply(new HistoryCommand.HistoryLost(0, 0, "a child is unknown"), 0);
        assertThatThrownBy(() -> ledger.apply(LedgerTest.route(5_000, 60), 0)).hasMessageContaining("kill switch");
        ledger.apply(new DeskCommand.SweepKills(4), 0);
        assertThat(ledger.orders().openCount()).isEqualTo(6);

        sweepAll();
        assertThat(ledger.orders().openCount()).isZero();
    }

    @Test
    void anOrderThatWaitsForItsTurnTakesNoChildAndNoAmendment() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        turn(Kill.DESK, true);
        turn(Kill.DESK, false);

        assertThatThrownBy(() -> ledger.apply(LedgerTest.route(5_000, 60), 0)).hasMessageContaining("kill switch");
        assertThatThrownBy(() -> ledger.apply(new Command.Amend(1, new Amendment("a", 5_00, 0), FRESH, "T"), 0))
                .hasMessageContaining("being cancelled");
    }

    @Test
    void aSweepOutlivesItsSwitchAndASnapshotAndSparesLaterOrders() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 9);
        turn(Kill.DESK, true);
        ledger.apply(new DeskCommand.SweepKills(4), 0);
        assertThat(ledger.orders().openCount()).isEqualTo(6);

        turn(Kill.DESK, false);
        submit("bob", 2);
        ledger = new Ledger(ledger.ids(), ledger.frozenState().get(), order -> {});
        sweepAll();

        assertThat(traders()).containsExactly("bob", "bob");
        assertThat(ledger.orders().open()).allMatch(order -> ledger.kills().by(order) == null);
        assertThat(ledger.orders().byNumber(10).notes()).extracting(Note::by).containsExactly("risk");
    }

    @Test
    void aSmallSweepNeitherWaitsForALargeOneNorStopsOthersOrders() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 50);
        submit("bob", 2);
        turn(ANN, true);
        turn(new Kill(Kill.Scope.TRADER, "bob"), true);

        ledger.apply(new DeskCommand.SweepKills(5), 0);
        ledger.apply(new DeskCommand.SweepKills(5), 0);
        assertThat(traders()).hasSize(46).doesNotContain("bob");
        sweepAll();

        assertThat(traders()).containsExactly("T");
    }

    @Test
    void aSwitchThatIsThrownAgainAlsoStopsWhatCameBetween() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 5);
        turn(ANN, true);
        ledger.apply(new DeskCommand.SweepKills(1), 0);
        turn(ANN, false);
        submit("ann", 5);
        turn(ANN, true);
        sweepAll();

        assertThat(traders()).containsExactly("T");
    }

    @Test
    void aCancelOfSixtyThousandOrdersGoesInSlicesAndOutlivesASnapshot() {
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 60_000);
        Command cancel = new CancelCommand.CancelAll(
                MassCancel.ofAll(OrderSelection.allOf("ann")), new ChangeDate(5, 5, -5, 0), RequestName.NONE);

        ledger.apply(cancel, 5);
        ledger.apply(new DeskCommand.SweepKills(8), 5);
        assertThat(ledger.orders().openCount()).isEqualTo(1 + 60_000 - 8);
        ledger = new Ledger(ledger.ids(), ledger.frozenState().get(), order -> {});
        submit("ann", 1);
        assertThat(ledger.apply(cancel, 6)).as("a repeat").isFalse();
        while (ledger.kills().pending()) {
            ledger.apply(new DeskCommand.SweepKills(8), 6);
        }

        assertThat(traders()).containsExactly("T", "ann");
    }

    @Test
    void aLapseVisitsOnlyTheOrdersOfItsLease() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_6), 0);
        ledger.apply(new DeskCommand.SliceKills(true), 0);
        submit("ann", 20_000);

        for (int n = 0; n < 100; n++) {
            Lease lease = new Lease(new Lease.Id("ann", "L" + n), 1_000);
            ledger.apply(new CancelCommand.PutLease(lease), 0);
            if (n % 10 == 0) {
                Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTC, 0)
                        .with(OrderOptions.NONE.withLease("L" + n));
                ledger.apply(new Command.Submit(new OrderKey("ann", "C", "L" + n), terms, FRESH, Arrival.UNSEEN), 0);
            }
            ledger.apply(new CancelCommand.LapseLease(lease.id()), 0);
        }
        for (int slice = 0; slice < 10; slice++) {
            ledger.apply(new DeskCommand.SweepKills(8), 0);
        }

        assertThat(ledger.kills().pending()).isFalse();
        assertThat(ledger.orders().openCount()).isEqualTo(1 + 20_000);
    }

    private void sweepAll() {
        for (int slice = 0; slice < 100; slice++) {
            ledger.apply(new DeskCommand.SweepKills(3), 0);
        }
        assertThat(ledger.kills().pending()).isFalse();
    }

    private List<String> traders() {
        return ledger.orders().open().map(order -> order.key().trader()).toList();
    }

    private void submit(String trader, int orders) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 100_00, 5_200, TimeInForce.GTC, 0);
        for (int i = 0; i < orders; i++) {
            ledger.apply(
                    new Command.Submit(new OrderKey(trader, "C", "o" + ledger.version()), terms, FRESH, Arrival.UNSEEN),
                    0);
        }
    }

    private void turn(Kill kill, boolean on) {
        revise(new DeskChange.SetKill(kill, on));
    }

    private void revise(DeskChange change) {
        ledger.apply(new DeskCommand.Revise(new Revision(ledger.desk().revision() + 1, 0, "risk", 0, change)), 0);
    }
}
