package io.crossvenue.core.lead;

import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel commits before it leaves, so one that only the venue knows of shows that the log has lost history. */
class CancelLogTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(strings = {"trader", "amendment", "move", "kill switch"})
    void aCancelLeavesWithItsFirstCommitAndNotBefore(String cause) {
        long order = shard.restOnA();
        shard.logStalled = true;
        switch (cause) {
            case "trader" -> shard.cancel(order);
            case "amendment" -> shard.amend(order, new Amendment("r1", 0, 5_000));
            case "move" -> shard.b.asks(5_100, 100);
            default -> shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), true));
        }
        shard.waitMillis(300);
        shard.a.reports(WORKING, 0);
        shard.a.drop();
        shard.a.logOn();
        assertThat(shard.a.cancels).isEmpty();

        shard.logStalled = false;
        shard.commit();
        assertThat(shard.a.cancels).hasSize(1);

        confirmCancel();
        assertThat(shard.ledger.alerts()).isEmpty();
        assertThat(shard.order(order).isFinal()).isEqualTo(cause.equals("trader"));
        assertThat(shard.ledger.frozenState().get().history().cancels()).isEmpty();
    }

    @Test
    void aStopAndItsCancelShareOneEntry() {
        long order = shard.restOnA();
        shard.leader.propose(new OrderEdit.StopOrder(order, Stop.TRADER, "T"));

        assertThat(shard.leader.nextEntries())
                .singleElement()
                .satisfies(entry -> assertThat(entry.commands()).hasExactlyElementsOfTypes(OrderEdit.StopOrder.class));
        assertThat(shard.leader.nextEntries()).isEmpty();
    }

    @Test
    void aNewLeaderFinishesALoggedCancel() {
        long order = shard.restOnA();
        shard.logStalled = true;
        shard.b.asks(5_100, 100);
        shard.waitMillis(5);
        shard.b.asks(5_100, 0);
        shard.newLeader();
        assertThat(shard.a.cancels).hasSize(1);

        confirmCancel();
        assertThat(shard.order(order).children()).hasSize(2);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void aCancelThatTheLogLacksEndsTheOrderAndStopsTradingUntilTheDeskIsSwitchedOn() {
        long order = shard.restOnA();
        shard.newLeader();
        confirmCancel();

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).children()).hasSize(1);
        assertThat(shard.ledger.history().loss())
                .contains(
                        "A cancelled " + shard.a.child().childId(),
                        "revoked keys",
                        "kill switches",
                        "admin unkill desk");
        assertThatThrownBy(() -> shard.buy(TimeInForce.GTC)).hasMessageContaining("lost history");

        shard.change(new DeskChange.SetKill(Kill.DESK, true));
        shard.change(new DeskChange.SetKill(Kill.DESK, false));
        assertThat(shard.order(shard.buy(TimeInForce.GTC)).children()).hasSize(1);
    }

    @Test
    void aForgottenCancelOfAnOrderThatWaitsForTheSweepDoesNotStopTradingAgain() {
        long last = 0;
        for (int i = 0; i < 600; i++) {
            last = shard.restOnA();
            shard.waitMillis(2);
        }
        shard.newLeader();
        confirmCancel();
        assertThat(shard.ledger.history().loss()).isNotEmpty();
        shard.change(new DeskChange.SetKill(Kill.DESK, true));
        shard.change(new DeskChange.SetKill(Kill.DESK, false));
        assertThat(shard.order(last).stop()).as("the sweep has yet to reach it").isNull();

        confirmCancel(shard.a.child().childId());
        assertThat(shard.ledger.history().loss()).isEmpty();

        shard.waitMillis(1_000);
        assertThat(shard.order(last).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(last).children()).hasSize(1);
    }

    @Test
    void switchesFromBeforeTheLossDoNotLiftIt() {
        shard.leader.propose(new HistoryCommand.HistoryLost(1, 0, "a disk was vouched away"));
        for (boolean on : List.of(true, false)) {
            shard.leader.propose(new DeskCommand.Revise(new Revision(
                    shard.leader.ahead().desk().revision() + 1, 0, "ops", 1, new DeskChange.SetKill(Kill.DESK, on))));
        }
        shard.commit();

        assertThat(shard.ledger.history().loss()).contains("vouched away");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aPullExplainsCancelsAndNothingElse(boolean forgottenChild) {
        shard.restOnA();
        shard.newLeader();
        confirmCancel();
        if (forgottenChild) {
            shard.leader.propose(new HistoryCommand.HistoryLost(0, 9, "A has a child"));
        }

        shard.leader.propose(new DeskCommand.Revise(new Revision(
                shard.leader.ahead().desk().revision() + 1,
                0,
                "pull by ops",
                shard.ledger.alerts().get(0).atMicros(),
                new DeskChange.SetKill(Kill.DESK, true))));
        shard.commit();

        assertThat(shard.ledger.history().loss().startsWith("history was lost")).isEqualTo(forgottenChild);
        assertThat(shard.ledger.history().loss().isEmpty()).isNotEqualTo(forgottenChild);
        assertThat(shard.ledger.history().lastLossMicros() != 0).isEqualTo(forgottenChild);
    }

    @Test
    void aVenuesOwnCancelIsRoutedAgain() {
        long order = shard.restOnA();
        shard.a.reports(CANCELLED, 0);
        shard.waitMillis(2_000);

        assertThat(shard.order(order).children()).hasSize(2);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void afterAStartWithNoWitnessAnOpenOrderSendsNothingUntilAllItsVenuesHaveListed() {
        long order = shard.restOnA();
        restart();
        shard.b.asks(5_100, 100);
        shard.waitMillis(1_000);
        assertThat(shard.a.cancels).isEmpty();

        shard.a.reports(CANCELLED, 0);
        listed("B");
        shard.waitMillis(5_000);
        assertThat(shard.b.orders).isEmpty();

        listed("A");
        assertThat(shard.b.child().childId()).isEqualTo(shard.order(order).id() + "-2");
    }

    @Test
    void anAmendmentAfterARestoreDoesNotHideAForgottenCancel() {
        long order = shard.restOnA();
        restart();
        shard.amend(order, new Amendment("r1", 0, 5_000));
        confirmCancel();

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.ledger.history().loss()).isNotEmpty();
    }

    /** A venue reports a pull's cancel just as it does a move that 0.1.0 did not log. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPullJustAfterTheUpgradeEndsTheOrderWithNoAlarm(boolean listedOnce) {
        long order = shard.restOnA();
        shard.leader.propose(new HistoryCommand.BeginChecks(1));
        if (listedOnce) {
            listed("A");
        }
        confirmCancel();
        shard.waitMillis(2_000);

        assertThat(shard.order(order).children()).hasSize(1);
        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.order(order).stop()).isEqualTo(Stop.OPERATOR);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void soAPullJustAfterAnUpgradeStopsOnlyTheOrderWhoseChildItCancelled() {
        List<Long> orders = List.of(shard.restOnA(), shard.restOnA());
        shard.leader.propose(new HistoryCommand.BeginChecks(1));
        confirmCancel();

        assertThat(orders)
                .filteredOn(order -> shard.order(order).stop() != null)
                .hasSize(1);
    }

    @Test
    void afterALongOutageARecalledChildIsNotReplacedUntilAnOperatorReopens() {
        long order = shard.restOnA();
        shard.amend(order, new Amendment("r1", 0, 5_000));
        shard.waitMillis(1_000);
        shard.leader.propose(new HistoryCommand.LongOutage("it was away", null));

        shard.a.answers(CANCELLED, 0);
        shard.waitMillis(2_000);
        assertThat(shard.order(order).children()).hasSize(1);

        shard.leader.propose(new HistoryCommand.ReopenAfterOutage("ops", "has reopened"));
        shard.waitMillis(100);
        assertThat(shard.order(order).children()).hasSize(2);
    }

    @Test
    void withNoWitnessAnEarlierReleasesUnloggedCancelEndsThatOrderAlone() {
        long order = shard.restOnA();
        shard.leader.propose(new HistoryCommand.BeginChecks(1));
        restart();
        confirmCancel();

        assertThat(shard.order(order).status()).isEqualTo(Status.CANCELLED);
        assertThat(shard.ledger.alerts()).isEmpty();
    }

    @Test
    void anEarlierReleasesOrderIsHeldToTheRuleOnceItsCancelsHaveHadTimeToShow() {
        shard.restOnA();
        shard.leader.propose(new HistoryCommand.BeginChecks(1));
        listed("A");
        listed("A");
        shard.newLeader();
        confirmCancel();

        assertThat(shard.ledger.history().loss()).isNotEmpty();
    }

    @Test
    void cancelsThatWaitForAListCostNoTimerEach() {
        shard.b.drop();
        long last = 0;
        for (int i = 0; i < 200; i++) {
            last = shard.restOnA();
        }
        restart();
        shard.change(new DeskChange.SetKill(new Kill(Kill.Scope.VENUE, "A"), true));
        shard.waitMillis(1_000);

        int before = shard.time.alarmsSet;
        shard.waitMillis(1_000);
        assertThat(shard.time.alarmsSet - before).isLessThan(400);
        assertThat(shard.a.cancels).isEmpty();

        shard.cancel(last);
        shard.waitMillis(1);
        assertThat(shard.a.cancels).containsExactly(shard.a.child());

        listed("A");
        shard.waitMillis(100);
        assertThat(shard.a.cancels).hasSize(200);
    }

    private void restart() {
        shard.leader.propose(new HistoryCommand.Restarted(1, 0, List.of("A", "B"), false, false, 0, null));
        shard.commit();
    }

    private void listed(String venue) {
        shard.leader.propose(new HistoryCommand.Listed(venue, shard.a.now()));
        shard.commit();
    }

    private void confirmCancel() {
        confirmCancel(shard.a.orders.get(0).childId());
    }

    private void confirmCancel(String childId) {
        long now = shard.a.now();
        shard.a.says(new VenueReport.Found(
                childId, now, 0, now, CANCELLED, 0, List.of(), VenueReport.Trouble.NONE, VenueReport.Found.REQUESTED));
    }
}
