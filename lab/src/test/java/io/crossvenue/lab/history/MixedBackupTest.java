package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.virtual.Storage;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster is restored from parts that were copied at different times. */
class MixedBackupTest {
    private static final Path ARCHIVE = Path.of("/data/shard-0/archive");

    private final Routers routers = Routers.trading(1);

    @Test
    void anOrderThatEndedBetweenTheCopiesOfTheLogAndTheArchiveCountsOnce() {
        IntStream.range(0, 30).forEach(i -> routers.trade("before" + i, 1));
        routers.rest("resting");
        List<Storage.Image> logs = copies();
        routers.offerAt("0.40");
        routers.await(() -> routers.order("resting").isFinal());
        routers.runFor(2_000);

        for (Routers.Node node : routers.nodes) {
            ByteBuffer later = WholeFiles.read(node.host.disk(), ARCHIVE.resolve("journal"));
            node.machine.powerOff();
            node.machine.disk().restore(logs.get(node.id));
            Disk disk = node.machine.start().disk();
            byte[] bytes = new byte[later.remaining()];
            later.get(bytes);
            WholeFiles.replace(disk, ARCHIVE, "journal", bytes);
        }
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(5_000);

        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 1_000)))
                .hasSize(31)
                .extracting(Order::id)
                .doesNotHaveDuplicates();
        assertThat(routers.order("resting").filled()).isEqualTo(100_00);
    }

    @Test
    void aDiskFromBeforeARestoreBringsNoOrderBack() {
        List<Storage.Image> backups = copies();
        IntStream.range(0, 60).forEach(i -> routers.trade("forgotten" + i, 1));
        List<Storage.Image> abandoned = copies();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();
        routers.runFor(2_000);
        routers.ask(front -> front.change("ops", new DeskChange.SetKill(Kill.DESK, false)));
        IntStream.range(0, 20).forEach(i -> routers.trade("since" + i, 1));
        routers.runFor(2_000);

        Routers.Node old = routers.follower();
        old.machine.powerOff();
        old.machine.disk().restore(abandoned.get(old.id));
        old.start();
        routers.awaitReady();
        routers.runFor(2_000);

        assertThat(routers.refusal(old.send(front -> front.order(Routers.ANN, new OrderRef.ByKey(key("forgotten0"))))))
                .isEqualTo(Refusal.Kind.FORGOTTEN);
        Order since = routers.result(old.send(front -> front.order(Routers.ANN, new OrderRef.ByKey(key("since0")))));
        assertThat(since.filled()).isEqualTo(1_00);
    }

    @Test
    void oneDiskThatSurvivesKeepsEverythingSinceTheOthersBackups() {
        List<Storage.Image> backups = copies();
        IntStream.range(0, 60).forEach(i -> routers.trade("since" + i, 1));
        routers.runFor(2_000);

        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.subList(0, 2).forEach(node -> node.machine.disk().restore(backups.get(node.id)));
        routers.nodes.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(routers.allPages((front, from) -> front.allFinishedOrders(0, from, 1_000)))
                .hasSize(60);
        assertThat(routers.trade("next", 1).filled()).isEqualTo(1_00);
    }

    private List<Storage.Image> copies() {
        routers.runFor(2_000);
        return routers.nodes.stream().map(node -> node.machine.disk().copy()).toList();
    }
}
