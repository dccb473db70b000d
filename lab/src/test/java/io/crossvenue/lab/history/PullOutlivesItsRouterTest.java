package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Status;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Only the router that pulls knows of it. The others come back while that one is down. */
class PullOutlivesItsRouterTest {
    private Routers routers = Routers.trading(1);
    private Routers.Node third = routers.follower();

    /** How the order stands when the majority is lost. */
    private enum State {
        RESTING,
        /** An amendment has logged its child's cancel, which has not left. */
        RECALLED,
        UNACKNOWLEDGED,
        NO_CHILD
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
    void anOrderTradesNoMoreAndTheDeskStopsWhenThatRouterReturns(State state, Loss loss) {
        place(state);
        long children = routers.childrenAtVenue();

        outage(loss, true);

        assertThat(routers.childrenAtVenue()).isEqualTo(children);
        third.start();
        routers.runFor(5_000);
        assertThat(routers.childrenAtVenue()).isEqualTo(children);
        assertThat(routers.order("o").status()).isEqualTo(Status.CANCELLED);
        assertThat(routers.ask(front -> front.health(0)).kills()).containsExactly(Kill.DESK);
    }

    @ParameterizedTest
    @EnumSource(Loss.class)
    void withNoPullALiveChildLetsTheOrderGoOnWithoutAnOperator(Loss loss) {
        place(State.RECALLED);

        outage(loss, false);

        assertThat(routers.order("o").terms().limit()).isEqualTo(3_000);
        assertThat(routers.liveAtVenue()).isEqualTo(1);
    }

    @Test
    void soDoesAnotherOrdersChild() {
        routers.rest("other");
        place(State.NO_CHILD);

        outage(Loss.CRASH, false);

        assertThat(routers.liveAtVenue()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withNoSuchSignItWaitsForThatRouterOrAnOperatorWhileNewOrdersTrade(boolean routerReturns) {
        place(State.NO_CHILD);
        outage(Loss.CRASH, false);
        routers.leader().router.handOver();
        routers.runFor(3_000);
        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);
        assertThat(routers.ask(front -> front.health(0)).alerts())
                .anyMatch(alert -> alert.text().contains("admin unkill desk"));
        assertThat(routers.trade("new", 10).filled()).isEqualTo(10_00);

        if (routerReturns) {
            third.start();
        } else {
            routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        }

        routers.await(() -> routers.liveAtVenue() == 1);
    }

    @Test
    void aChildFromBetweenTwoOutagesRulesOutOnlyTheSecondPull() {
        place(State.NO_CHILD);
        outage(Loss.CRASH, false);
        routers.rest("between");
        Routers.Node second = routers.follower();
        second.host.kill();
        routers.runFor(5_000);
        second.start();
        routers.runFor(5_000);

        routers.ask(front ->
                front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("between")), new Amendment("r1", 0, 6_000)));
        routers.runFor(1_000);

        assertThat(routers.order("between").filled()).isEqualTo(100_00);
        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);
    }

    @ParameterizedTest
    @EnumSource(names = {"RECALLED", "NO_CHILD"})
    void aPullOutlivesItsRoutersMachine(State state) {
        place(state);
        outage(Loss.CRASH, true);
        assertThat(routers.liveAtVenue()).isZero();

        third.machine.powerOff();
        third.machine.disk().erase();
        third.start();
        routers.runFor(10_000);
        routers.nodes.forEach(node -> node.host.kill());
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);
    }

    @Test
    void aPullOutlivesItsRoutersDisk() {
        place(State.RECALLED);
        outage(Loss.CRASH, true);
        assertThat(routers.liveAtVenue()).isZero();

        third.machine.disk().erase();
        third.start();
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.ask(front -> front.health(0)).kills()).containsExactly(Kill.DESK);
    }

    @Test
    @ExpectedToFail(value = "journal/possible-pulls.md", withExceptions = MultipleFailuresError.class)
    void aPullOutlivesARebootOntoAnOldDisk() {
        place(State.RECALLED);
        Storage.Image old = third.machine.disk().copy();
        outage(Loss.CRASH, true);

        third.machine.powerOff();
        third.machine.disk().restore(old);
        third.start();
        routers.runFor(10_000);

        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue()).isZero());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withALastingWitnessItDoesAndIsTakenOnlyOnce(boolean ownDiskAndRequestDeleted) {
        third.file.lastingWitnessDir = Storage.SECOND_DEVICE;
        third.host.kill();
        third.start();
        routers.awaitReady();
        place(State.RECALLED);
        Storage.Image old = third.machine.disk().copy();
        outage(Loss.CRASH, true);

        third.machine.powerOff();
        if (ownDiskAndRequestDeleted) {
            third.machine.start().disk().delete(Path.of("/data/pull/kill-request"));
        } else {
            third.machine.disk().restore(old);
        }
        third.start();
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isEqualTo(ownDiskAndRequestDeleted ? 1 : 0);
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        third.machine.powerOff();
        third.start();
        routers.runFor(10_000);
        assertThat(routers.ask(front -> front.health(0)).kills()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "journal/possible-pulls.md", withExceptions = MultipleFailuresError.class)
    void noNewOrderTradesAfterAPull() {
        outage(Loss.CRASH, true);

        routers.await(routers.send(front -> front.submit(Routers.key("new"), Routers.RESTING))::isDone);
        routers.runFor(1_000);

        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue()).isZero());
    }

    @Test
    void aPullOutlivesAReboot() {
        pullAndReboot(false);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aPullFromAFullDiskOutlivesAReboot() {
        pullAndReboot(true);

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.ask(front -> front.health(0)).kills()).containsExactly(Kill.DESK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestFromAFullDiskCanBeDeletedButAnOldDiskDoesNotPassForThat(boolean deleted) {
        Storage.Image old = third.machine.disk().copy();
        third.machine.disk().setFull(true);
        outage(Loss.CRASH, true);

        third.machine.disk().setFull(false);
        if (deleted) {
            third.machine.start().disk().delete(Path.of("/data/pull/kill-request"));
        } else {
            third.machine.disk().restore(old);
        }
        third.start();
        routers.runFor(10_000);

        assertThat(routers.ask(front -> front.health(0)).kills().isEmpty()).isEqualTo(deleted);
    }

    @Test
    void aBackupFromAfterARequestWasDeletedHidesNoLaterPull() {
        routers.partition(third);
        routers.result(third.router.pull("ops"));
        third.host.kill();
        third.machine.start().disk().delete(Path.of("/data/pull/kill-request"));
        Storage.Image backup = third.machine.disk().copy();
        routers.world.healAll();
        third.start();
        routers.runFor(5_000);
        assertThat(routers.ask(front -> front.health(0)).kills()).isEmpty();
        place(State.RECALLED);
        outage(Loss.CRASH, true);

        third.machine.disk().restore(backup);
        third.start();
        routers.runFor(10_000);

        assertThat(routers.liveAtVenue()).isZero();
    }

    @Test
    void aDiskThatWasReplacedBeforeTheOutageCanSayThatNoPullWasMade() {
        third.machine.powerOff();
        third.machine.disk().erase();
        third.start();
        routers.awaitReady();
        place(State.NO_CHILD);
        outage(Loss.CRASH, false);

        third.start();

        routers.await(() -> routers.liveAtVenue() == 1);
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
    @ExpectedToFail(value = "journal/possible-pulls.md", withExceptions = MultipleFailuresError.class)
    void ordersGoOnAfterAFullRestartInWhichARouterHasANewPeerAddress() {
        place(State.NO_CHILD);
        routers.nodes.forEach(node -> node.host.kill());

        routers.nodes.forEach(node -> node.file.movedPeer = third.id);
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(10_000);

        assertSoftly(promise -> promise.assertThat(routers.order("o").hold()).isNotEqualTo(Hold.POSSIBLE_PULL));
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

        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);
        third.start();
        routers.await(() -> routers.ask(front -> front.health(0)).kills().contains(Kill.DESK));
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

        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);
    }

    @Test
    void soDoesOneFromALeaderWhoseFollowersDisksHaveStalled() {
        third = routers.leader();
        place(State.NO_CHILD);
        routers.others(third).forEach(node -> node.machine.disk().setSyncDelay(Routers.exactly(12_000)));
        routers.runFor(9_000);
        routers.others(third).forEach(node -> node.machine.disk().setSyncDelay(null));
        routers.result(third.router.pull("ops"));
        routers.await(() -> routers.result(third.router.pullReport()).done());

        third.host.kill();
        routers.runFor(20_000);

        assertThat(routers.liveAtVenue()).isZero();
    }

    private void pullAndReboot(boolean diskFull) {
        place(State.RECALLED);
        third.machine.disk().setFull(diskFull);
        outage(Loss.CRASH, true);
        assertThat(routers.liveAtVenue()).isZero();
        assertThat(routers.order("o").hold()).isEqualTo(Hold.POSSIBLE_PULL);

        third.machine.powerOff();
        third.machine.disk().setFull(false);
        third.start();
        routers.runFor(10_000);
    }

    private void place(State state) {
        if (state == State.RESTING || state == State.RECALLED) {
            routers.rest("o");
        }
        if (state == State.UNACKNOWLEDGED) {
            routers.play(
                    new VenueEvent.SetFaults(Faults.NONE.with(Fault.LOST_ACK, 1).with(Fault.LOST_ANSWER, 1), 2.0));
        } else {
            routers.play(new VenueEvent.Cut(2.0));
        }
        if (state == State.RECALLED) {
            routers.ask(front ->
                    front.amend(Routers.ANN, new OrderRef.ByKey(Routers.key("o")), new Amendment("r1", 0, 3_000)));
        } else {
            routers.ask(front -> front.submit(Routers.key("o"), Routers.RESTING));
        }
        routers.runFor(200);
    }

    /** The other two routers are away for five seconds or more, and the third dies before they return. */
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
            routers.result(third.router.pull("ops"));
            routers.await(() -> routers.result(third.router.pullReport()).done());
            assertThat(routers.liveAtVenue()).isZero();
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
