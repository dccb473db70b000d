package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Disk;
import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The venues remember children that a cluster has forgotten, so no id may be given out again. */
class LostHistoryTest {
    private final Routers routers = Routers.trading(1);

    @Test
    void aClusterRestoredFromBackupsGivesOutNoIdAgain() {
        routers.trade("kept", 1);
        routers.runFor(1_000);
        List<Storage.Image> backups =
                routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
        Order forgotten = routers.trade("forgotten", 7);

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        assertNextIsNewAndArchived(forgotten);
    }

    @Test
    void vouchingAwayTheOnlyLogsThatHeldAnOrderLeavesNoHoleInASurvivingArchive() {
        routers.nodes.get(2).host.kill();
        routers.awaitReady();
        Order forgotten = routers.trade("forgotten", 7);
        routers.runFor(1_000);

        Routers.Node survivor = routers.nodes.get(0);
        routers.nodes.get(1).machine.powerOff();
        survivor.machine.powerOff();
        Disk disk = survivor.machine.start().disk();
        Path shard = Path.of("/data/shard-0");
        disk.list(shard).stream()
                .filter(name -> !name.equals("archive"))
                .forEach(name -> disk.delete(shard.resolve(name)));
        survivor.start();
        routers.nodes.get(2).start();
        routers.runFor(2_000);
        survivor.router.vouchWithout(1);
        routers.awaitReady();

        assertNextIsNewAndArchived(forgotten);
    }

    private void assertNextIsNewAndArchived(Order forgotten) {
        assertThat(routers.ask(front -> front.health(0)).lostHistory()).contains("may be missing");
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        Order next = routers.trade("next", 100);

        assertThat(next.number()).isGreaterThan(forgotten.number());
        assertThat(next.version()).isGreaterThan(forgotten.version());
        assertThat(next.filled()).isEqualTo(100);
        routers.runFor(2_000);
        assertThat(routers.order("next")).isEqualTo(next);
    }
}
