package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 4 takes a command to move a shard from routers 0, 1 and 2. All others are then restored from before that. */
class UndoneMoveTest {
    private final Routers routers = Routers.spread(1, 1, 6);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void aMoveDoesNotComeBackWhicheverClockWasFast(int fast) {
        Routers.Node late = routers.nodes.get(4);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        routers.nodes.get(fast).host.skewClock(Duration.ofDays(1).toMillis());
        routers.runFor(1_000);
        move(late, 2, 3);
        move(late, 1, 4);
        routers.nodes.forEach(node -> node.machine.powerOff());
        for (Routers.Node node : routers.others(late)) {
            node.machine.disk().restore(backups.get(node.id));
            node.start();
            node.host.skewClock(0);
        }
        routers.runFor(2_000);
        var unused = routers.nodes.get(0).router.vouchWithout(late.id);
        routers.awaitReady();
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        Order since = routers.trade("since the restore", 7);

        late.start();
        routers.runFor(5_000);

        assertThat(routers.nodes)
                .allSatisfy(node ->
                        assertThat(node.router.placement().replicasOf(0)).containsExactly(0, 1, 2));
        assertThat(routers.order("since the restore")).isEqualTo(since);
    }

    private void move(Routers.Node at, int from, int to) {
        routers.result(at.router.placementKeeper().change(now -> PlacementPlanner.move(now, 0, from, to)));
        routers.await(() -> !at.router.placement().isMoving());
    }
}
