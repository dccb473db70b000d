package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Two shards, of which a router has only one in reach. */
@Tag("slow")
class OneShardAwayTest {
    private static final long SLOW_START_MILLIS = 5_000;

    private Routers routers;

    @Test
    void sessionsThatCanHearNoFillsOfAShardAreEnded() {
        List<List<Integer>> told = watchRouter0();

        for (Routers.Node near : routers.nodes.subList(0, 2)) {
            routers.nodes.subList(2, 5).forEach(far -> routers.world.partition(near.machine, far.machine));
        }
        routers.runFor(15_000);

        assertThat(told).containsExactly(List.of(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void theyStayThroughTheLossOfAnyOneOfItsReplicas(int router) {
        List<List<Integer>> told = watchRouter0();

        routers.nodes.get(router).host.kill();
        routers.runFor(15_000);

        assertThat(told).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRouterThatHasLostShard0LearnsWhetherOthersReachIt(boolean itRuns) {
        routers = Routers.spread(1, 2, 5);
        Routers.Node asker = routers.nodes.get(4);
        assertThat(asker.router.placement().replicasOf(0)).containsExactly(0, 1, 2);
        for (Routers.Node far : routers.nodes.subList(0, 2)) {
            if (itRuns) {
                routers.world.partition(asker.machine, far.machine);
            } else {
                far.host.kill();
            }
        }
        routers.runFor(10_000);

        List<Boolean> answers = inquireFiveTimes(asker);

        assertThat(answers.subList(2, 5)).containsOnly(itRuns);
        assertThat(answers.contains(true)).isEqualTo(itRuns);
    }

    @Test
    void routersThatAreCutOffFromAllWhoReachShard0TakeItForDown() {
        routers = Routers.spread(1, 2, 5);
        for (Routers.Node near : routers.nodes.subList(3, 5)) {
            routers.nodes.subList(0, 3).forEach(far -> routers.world.partition(near.machine, far.machine));
        }
        routers.runFor(10_000);

        List<Boolean> answers = inquireFiveTimes(routers.nodes.get(4));

        assertThat(answers).containsOnly(false);
    }

    /** It hears the same in both cases. Across a partition, its sessions would only be deaf to the other shard instead. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void thatOneHasTheOnlySessionsThatCanReachTheOtherShard(boolean othersRun) {
        routers = Routers.spread(1, 2, 5);
        List<Routers.Node> near = routers.nodes.subList(3, 5);
        for (Routers.Node far : routers.nodes.subList(0, 3)) {
            near.forEach(each -> routers.world.partition(each.machine, far.machine));
            if (!othersRun) {
                far.machine.powerOff();
            }
        }
        routers.runFor(10_000);

        assertThat(near).allMatch(node -> outOfReachOf(node).equals(List.of(0)));
        if (othersRun) {
            assertThat(routers.nodes.subList(0, 3))
                    .allMatch(node -> outOfReachOf(node).equals(List.of(1)));
        } else {
            assertThat(inquireFiveTimes(near.get(1))).containsOnly(false);
        }
    }

    private List<Integer> outOfReachOf(Routers.Node node) {
        return routers.result(node.send(front -> CompletableFuture.completedFuture(front.shardsOutOfReach())));
    }

    private List<Boolean> inquireFiveTimes(Routers.Node asker) {
        return Stream.generate(() -> routers.result(asker.send(Front::anotherRouterIsBetter)))
                .limit(5)
                .toList();
    }

    /** Returns the shards that router 0, which has only shard 0, comes to be cut off from. */
    private List<List<Integer>> watchRouter0() {
        routers = Routers.spread(1, 2, 5);
        Routers.Node node = routers.nodes.get(0);
        assertThat(node.router.placement().replicasOf(1)).containsExactly(2, 3, 4);
        List<List<Integer>> told = new ArrayList<>();
        Loop loop = node.host.newLoop("sessions");
        ApiThread sessions = new ApiThread(loop, node.router.front(loop), node.host.newRandom());
        loop.execute(() -> CutOff.watch(sessions, new CutOff.Listener() {
            @Override
            public void fromAll() {
                told.add(List.of(0, 1));
            }

            @Override
            public void from(List<Integer> shards) {
                told.add(shards);
            }
        }));
        routers.runFor(1_000);
        return told;
    }

    /** Shard 0 may have been restored, and only shard 1 may know that the key was revoked. */
    @Test
    void afterAPowerCutNoKeyWorksUntilEveryShardHasHadALeader() {
        OrderRef order = restOnShard0AndCutThePower();

        Routers.Node node = routers.nodes.get(0);
        assertThat(routers.refusal(node.send(front -> front.cancel(ANN, order))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.refusal(
                        node.send(front -> front.change(ANN.name(), new DeskChange.SetKill(Kill.DESK, true)))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.liveAtVenue()).isOne();

        routers.nodes.get(5).start();
        routers.awaitReady();
        assertStoppedBy(front -> front.cancel(ANN, order));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butAShardThatHasALeaderTakesAKillWithTheRescueKey(boolean ofTheDesk) {
        restOnShard0AndCutThePower();
        Kill kill = ofTheDesk ? Kill.DESK : new Kill(Kill.Scope.TRADER, ANN.name());

        assertStoppedBy(front -> front.change(DeskStop.RESCUER, new DeskChange.SetKill(kill, true)));

        routers.nodes.get(5).start();
        routers.awaitReady();
        assertThat(routers.ask(Front::confirmDesk).kills()).containsExactly(kill);
    }

    @Test
    void aPullStopsItAndTurnsOnTheKillSwitch() {
        OrderRef order = restOnShard0AndCutThePower();

        routers.result(routers.nodes.get(0).router.pull("ops"));
        routers.runFor(5_000); // A longer wait would let the shard withdraw the child by itself.
        assertThat(routers.liveAtVenue()).isZero();
        routers.nodes.get(5).start();
        routers.awaitReady();

        routers.await(() -> routers.ask(front -> front.order(ANN, order)).isFinal());
        assertThat(routers.ask(Front::confirmDesk).kills()).containsExactly(Kill.DESK);
        assertThat(routers.childrenAtVenue()).isOne();
    }

    @Test
    void afterAPowerCutACancelledOrderLeavesItsVenueThoughAnotherShardIsDown() {
        OrderRef order = restOnShard0AndCutThePower();
        routers.runFor(PATIENCE.toMillis() - SLOW_START_MILLIS);

        assertStoppedBy(front -> front.cancel(ANN, order));
    }

    @Test
    void aHandoverDoesNotPutOffTheWithdrawal() {
        restOnShard0AndCutThePower();
        routers.runFor(10_000);
        Routers.Node first = routers.leader();
        Routers.Node next = routers.nodes.get((first.id + 1) % 3);
        first.router.handOverTo(next.id);
        routers.runFor(2_000);
        assertThat(next.leads()).isTrue();
        assertThat(routers.liveAtVenue()).isOne();

        routers.runFor(11_000);

        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue()).isZero());
    }

    @Test
    void anOrderThatWasWithdrawnMeanwhileRestsAgainOnceThatShardIsBack() {
        restOnShard0AndCutThePower();
        routers.await(() -> routers.liveAtVenue() == 0);

        routers.nodes.get(5).start();

        routers.await(() -> routers.liveAtVenue() == 1);
        assertThat(routers.ask(Front::confirmDesk).kills()).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "replicas that have lost their witnesses wait for every router in use",
            withExceptions = MultipleFailuresError.class)
    void afterAPowerCutTheRescueKeyStopsAShardWhoseReplicasAreAllBack() {
        restOnShard0();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.subList(0, 3).forEach(Routers.Node::start);
        routers.runFor(PATIENCE.toMillis());

        assertStoppedBy(front -> front.change(DeskStop.RESCUER, new DeskChange.SetKill(Kill.DESK, true)));
    }

    private OrderRef restOnShard0() {
        routers = Routers.spread(1, 2, 6);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        String contract = OrderIds.shardOfContract("C0", 2) == 0 ? "C0" : Routers.onAnotherShard(2);
        OrderKey key = new OrderKey(ANN.name(), contract, "resting");
        routers.ask(front -> front.submit(key, Routers.RESTING));
        routers.await(() -> routers.liveAtVenue() == 1);
        return new OrderRef.ByKey(key);
    }

    /** All routers come back, but one of shard 1's only for a moment, so that shard elects no leader. */
    private OrderRef restOnShard0AndCutThePower() {
        OrderRef order = restOnShard0();

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(300);
        routers.nodes.get(5).machine.powerOff();
        routers.runFor(SLOW_START_MILLIS);

        assertThat(routers.nodes.subList(0, 3)).anyMatch(Routers.Node::leads);
        assertThat(routers.nodes.subList(3, 5)).noneMatch(Routers.Node::leads);
        assertThat(routers.liveAtVenue()).isOne();
        return order;
    }

    private <T> void assertStoppedBy(Function<Front, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = routers.nodes.get(0).send(call);
        routers.await(answer::isDone);
        routers.runFor(5_000);

        assertSoftly(promise -> promise.assertThat(routers.liveAtVenue())
                .as("children left after %s", answer)
                .isZero());
    }
}
