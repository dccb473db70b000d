package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.venues.PullReport;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Only the router that pulls knows of it. It dies once it has called the desk stopped, and the others come back. */
@Tag("slow")
class PullOutlivesItsRouterTest {
    private Routers routers = Routers.trading(1);
    private Routers.Node third = routers.follower();

    /** How the order stands when the majority is lost. */
    private enum State {
        RESTING,
        /** An amendment has logged its child's cancel, which its venue has not read. */
        RECALLED,
        /** It was amended while its venue had no session, so no cancel is logged. */
        AMENDED,
        UNACKNOWLEDGED,
        NO_CHILD;

        boolean amended() {
            return this == RECALLED || this == AMENDED;
        }
    }

    private enum Loss {
        CRASH,
        PARTITION,
        PAUSE
    }

    static Stream<Arguments> everyStateAndLoss() {
        return Stream.of(State.values())
                .flatMap(state -> Stream.of(Loss.values()).map(loss -> Arguments.of(state, loss)));
    }

    @ParameterizedTest
    @MethodSource("everyStateAndLoss")
    void anOrderTradesNoMoreEvenOnceThatRouterReturns(State state, Loss loss) {
        place(state);
        long children = routers.childrenAtVenue();

        outage(loss, true);

        assertThat(routers.childrenAtVenue()).isEqualTo(children);
        third.start();
        routers.runFor(5_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(children);
        assertTakesNoOrder();

        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, true)));
        routers.await(() -> routers.order("o").status() == Status.CANCELLED);
    }

    @ParameterizedTest
    @MethodSource("everyStateAndLoss")
    void afterAShortOutageAnOrderGoesOnWithoutAnOperator(State state, Loss loss) {
        place(state);
        outage(loss, false);

        assertThat(routers.order("o").terms().limit()).isEqualTo(state.amended() ? 3_000 : 4_000);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource(Loss.class)
    void noNewOrderTradesAfterAPull(Loss loss) {
        outage(loss, true);

        assertTakesNoOrder();
        routers.reopen();
        assertThat(routers.trade("after", 10).filled()).isEqualTo(10_00);
    }

    @Test
    void theAlertDoesNotPromiseThatTheRoutersReturnEndsTheStop() {
        place(State.RESTING);
        outage(Loss.CRASH, true);

        third.start();
        routers.runFor(10_000);

        assertThat(routers.ask(front -> front.health(0)).lostHistory())
                .contains("After an admin pull that is expected", "crossvenue admin unkill desk")
                .doesNotContain("clears");
    }

    @ParameterizedTest
    @EnumSource(names = {"RECALLED", "NO_CHILD"})
    void aPullOutlivesItsRoutersMachineAndARestartOfAll(State state) {
        place(state);
        outage(Loss.CRASH, true);

        third.machine.powerOff();
        third.machine.disk().erase();
        third.start();
        routers.runFor(10_000);
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(10_000);

        assertStaysStopped();
    }

    @Test
    void aPullOutlivesARebootOntoAnOldDisk() {
        place(State.RECALLED);
        Storage.Image old = third.machine.disk().copy();
        outage(Loss.CRASH, true);

        third.machine.powerOff();
        third.machine.disk().restore(old);
        third.start();
        routers.runFor(10_000);

        assertStaysStopped();
    }

    @Test
    void aPullFromAFullDiskOutlivesAReboot() {
        place(State.RECALLED);
        third.machine.disk().setFull(true);
        outage(Loss.CRASH, true);

        third.machine.powerOff();
        third.machine.disk().setFull(false);
        third.start();
        routers.runFor(10_000);

        assertStaysStopped();
    }

    @Test
    void aPullDoesNotCallTheDeskStoppedWhileReturningRoutersWouldTrade() {
        List<Routers.Node> others = routers.others(third);
        others.forEach(node -> node.host.kill());
        routers.result(third.router.pull("ops"));
        routers.runFor(20_000);
        assertThat(routers.result(third.router.pullReport()).done()).isTrue();
        assertThat(stop()).isEqualTo(PullReport.Stop.NOT_YET);

        others.forEach(Routers.Node::start);
        routers.await(() -> stop() == PullReport.Stop.KILL_SWITCH);
        third.host.kill();

        routers.await(() -> routers.ask(front -> CompletableFuture.completedFuture(front.ready())));
        assertThat(routers.ask(front -> front.health(0)).kills()).containsExactly(Kill.DESK);
    }

    @Test
    void norBecauseItsOwnProcessWasPaused() {
        routers.partition(third);
        routers.runFor(1_000);
        routers.result(third.router.pull("ops"));
        third.host.pause();
        routers.runFor(40_000);
        third.host.resume();
        routers.runFor(1_000);

        assertThat(stop()).isEqualTo(PullReport.Stop.NOT_YET);
    }

    @Test
    void theLossOfAMinorityHoldsNothing() {
        third.host.kill();
        third.start();
        routers.awaitReady();
        place(State.NO_CHILD);

        routers.leader().host.kill();

        routers.await(() -> routers.liveAtVenue() == 1);
    }

    @Test
    void norDoesAFollowersPauseJustBeforeItLeads() {
        Routers.Node leader = routers.leader();
        third.host.pause();
        routers.runFor(4_000);
        routers.play(new VenueEvent.Cut(2.0));
        routers.result(leader.send(front -> front.submit(Routers.key("o"), Routers.RESTING)));
        third.host.resume();
        routers.runFor(500);

        routers.nodes.get(3 - leader.id - third.id).host.kill();
        routers.runFor(10);
        leader.router.handOverTo(third.id);

        routers.await(() -> routers.liveAtVenue() == 1);
        assertThat(third.leads()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 30", "false, 60", "true, 0", "true, 30"})
    void norDoesItsPauseOrRestartIfTheLeaderDiesAsItReturns(boolean restarts, int millisBetween) {
        Routers.Node leader = routers.leader();
        routers.runFor(6_000);
        routers.play(new VenueEvent.Cut(6.0));
        routers.result(leader.send(front -> front.submit(Routers.key("o"), Routers.RESTING)));
        routers.runFor(200);
        if (restarts) {
            third.host.kill();
            third.start();
        } else {
            third.host.pause();
            routers.runFor(4_000);
            third.host.resume();
        }
        routers.runFor(millisBetween);

        leader.host.kill();
        routers.leader().router.handOverTo(third.id);

        routers.await(() -> routers.liveAtVenue() == 1);
    }

    @Test
    void ordersGoOnAfterAFullRestartInWhichARouterHasANewPeerAddress() {
        place(State.NO_CHILD);
        routers.nodes.forEach(node -> node.host.kill());

        routers.nodes.forEach(node -> node.file.movedPeer = third.id);
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isEqualTo(1);
    }

    @Test
    void retiringTheRouterThatPulledFreesNoOrder() {
        routers = Routers.spread(1, 1, 4);
        third = routers.nodes.get(2);
        place(State.RECALLED);
        outage(Loss.CRASH, true);

        routers.result(routers.leader().router.placementKeeper().change(now -> PlacementPlanner.retire(now, third.id)));
        routers.await(() -> !routers.nodes.get(0).router.placement().inUse().contains(third.id));
        routers.runFor(10_000);

        assertStaysStopped();
    }

    @Test
    void aPullFromARouterThatIsNotInUseCountsToo() {
        routers = Routers.spread(1, 2, 4);
        third = routers.nodes.get(3);
        routers.result(routers.leader().router.placementKeeper().change(now -> PlacementPlanner.retire(now, third.id)));
        routers.await(() -> !third.router.placement().inUse().contains(third.id));
        routers.runFor(5_000);
        place(State.RECALLED);

        outage(Loss.CRASH, true);

        assertStaysStopped();
    }

    @Test
    void soDoesOneFromALeaderWhoseFollowersDisksHaveStalled() {
        third = routers.leader();
        place(State.NO_CHILD);
        routers.others(third).forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(50_000)));
        routers.runFor(9_000);
        routers.others(third).forEach(node -> node.machine.disk().setSyncDelay(null));
        pull();
        third.host.kill();
        routers.runFor(30_000);

        assertStaysStopped();
    }

    private void assertStaysStopped() {
        assertThat(routers.order("o").hold()).isEqualTo(Hold.AWAITS_REOPEN);
        assertTakesNoOrder();
    }

    private void assertTakesNoOrder() {
        var submit = routers.send(front -> front.submit(Routers.key("new"), Routers.RESTING));
        assertThat(routers.refused(submit).detail()).contains("crossvenue admin reopen");
        routers.runFor(1_000);
        assertThat(routers.liveAtVenue()).isZero();
    }

    private void pull() {
        routers.result(third.router.pull("ops"));
        routers.await(() -> routers.result(third.router.pullReport()).done());
        assertThat(routers.liveAtVenue()).isZero();
        routers.runFor(15_000);
        routers.await(() -> stop() == PullReport.Stop.LONG_OUTAGE);
    }

    private PullReport.Stop stop() {
        return routers.result(third.router.pullReport()).stop();
    }

    private void place(State state) {
        if (state == State.RESTING || state.amended()) {
            routers.rest("o");
        }
        if (state == State.UNACKNOWLEDGED) {
            routers.play(
                    new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ACK, 1).with(Fault.LOST_ANSWER, 1), 2.0));
        } else {
            routers.play(state == State.RECALLED ? new VenueEvent.Stall(2.0) : new VenueEvent.Cut(2.0));
        }
        if (state.amended()) {
            routers.ask(front ->
                    front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("o")), new Amendment("r1", 0, 3_000)));
        } else {
            routers.ask(front -> front.submit(Routers.key("o"), Routers.RESTING));
        }
        if (state == State.RECALLED) {
            routers.runFor(20);
            routers.play(new VenueEvent.Cut(2.0));
        }
        routers.runFor(200);
    }

    /** The other two routers are away for five seconds, or until a pull has called the desk stopped, and the third dies before they return. */
    private void outage(Loss loss, boolean pulls) {
        List<Routers.Node> others = routers.others(third);
        others.forEach(
                switch (loss) {
                    case CRASH -> node -> node.host.kill();
                    case PARTITION -> routers::partition;
                    case PAUSE -> node -> node.host.pause();
                });
        routers.runFor(5_000);
        if (pulls) {
            pull();
        }
        third.host.kill();
        others.forEach(
                switch (loss) {
                    case CRASH -> Routers.Node::start;
                    case PARTITION -> node -> routers.world.healAll();
                    case PAUSE -> node -> node.host.resume();
                });
        routers.runFor(10_000);
    }
}
