package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.PATIENCE;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderRef;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.venuefix.FixAdapter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A minority of the routers is down, or some are cut off from the venues, while replicas move. */
class CrashInAMoveTest {
    private Routers routers;

    @Test
    void oneCrashOfFourRoutersDuringAMoveStopsNoCancel() {
        routers = Routers.spread(1, 1, 4);
        routers.rest("resting");
        Routers.Node leader = routers.leader();
        List<Routers.Node> followers = routers.others(leader);
        change(now -> PlacementPlanner.move(now, 0, followers.get(0).id, 3));
        assertThat(routers.world.runUntil(
                        () -> leader.router.placement().replicasOf(0).contains(3), PATIENCE))
                .isTrue();

        followers.get(1).host.kill();
        routers.runFor(PATIENCE.toMillis());
        CompletableFuture<?> cancel = leader.send(front -> front.cancel(ANN, new OrderRef.ByKey(key("resting"))));
        routers.await(cancel::isDone);

        assertThat(cancel).isCompleted();
    }

    @Test
    void twoDeadRoutersOfFiveCanBeRetired() {
        routers = Routers.spread(1, 1, 7);
        change(now -> PlacementPlanner.setReplicas(now, 5));
        routers.await(() -> !placement().isMoving());
        List<Integer> dead = placement().replicasOf(0).subList(3, 5);
        dead.forEach(router -> routers.nodes.get(router).machine.powerOff());
        assertThat(routers.trade("with three", 1).filled()).isEqualTo(1_00);

        dead.forEach(router -> change(now -> PlacementPlanner.retire(now, router)));
        routers.runFor(PATIENCE.toMillis());

        assertThat(placement().replicasOf(0)).doesNotContainAnyElementsOf(dead);
    }

    @Test
    void theLeadComesToRestIfOnlyTheLeaverReachesTheVenues() {
        routers = Routers.spread(1, 1, 4);
        Routers.Node leaver = routers.leader();
        routers.others(leaver).stream()
                .filter(node -> node.id != 3)
                .forEach(node -> routers.world.partition(node.machine, routers.world.machine("alder")));
        routers.runFor(1_000);
        long term = leaver.status().term();

        change(now -> PlacementPlanner.move(now, 0, leaver.id, 3));
        routers.runFor(10_000);

        assertThat(routers.others(leaver).get(0).status().term() - term)
                .as("elections")
                .isLessThan(10);
        assertTheMoveWaitsUntilAnotherReachesThem(leaver);
    }

    @Test
    void aLeaverKeepsTheLeadIfOnlyItReachesOneOfTheVenues() {
        routers = Routers.withBirch(1, 1, 4, router -> new FixAdapter());
        Routers.Node leaver = routers.leader();
        routers.others(leaver).forEach(node -> routers.world.partition(node.machine, routers.world.machine("birch")));
        routers.runFor(1_000);
        long term = leaver.status().term();

        change(now -> PlacementPlanner.move(now, 0, leaver.id, 3));
        routers.runFor(10_000);

        assertThat(routers.others(leaver).get(0).status().term()).isEqualTo(term);
        assertTheMoveWaitsUntilAnotherReachesThem(leaver);
    }

    private void assertTheMoveWaitsUntilAnotherReachesThem(Routers.Node leaver) {
        assertThat(routers.result(leaver.router.placementKeeper().progress()).waitingFor())
                .containsExactly("another replica to reach the venues as well as router " + leaver.id
                        + " does; check their links, and that each venue allows a feed for every router");
        assertThat(routers.trade("meanwhile", 1).filled()).isEqualTo(1_00);

        routers.world.healAll();
        routers.await(() -> !placement().isMoving());
        assertThat(placement().replicasOf(0)).doesNotContain(leaver.id);
    }

    private void change(UnaryOperator<Placement> command) {
        routers.result(routers.nodes.get(0).router.placementKeeper().change(command));
    }

    private Placement placement() {
        return routers.nodes.get(0).router.placement();
    }
}
