package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.ClusterFolders.DATA;
import static io.crossvenue.lab.history.ClusterFolders.NO_SNAPSHOTS;
import static io.crossvenue.lab.history.ReleasedFolders.filesIn;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.order.Hold;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueEvent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Opens the clusters in {@code recovered-folders}, whose shard 0 was restored from a backup, and which then lost their majority
 * twice. Those of 0.6.0 hold a repair of the desk and a possible pull: one in snapshots, and one in the log alone. A failure means
 * that an upgrade would not read a desk's data: fix the code, not the folder. {@code -Dfolder=VERSION} adds a release's pair.
 */
@Tag("slow")
class RecoveredFoldersTest {
    private static final Path RELEASES = Path.of("src/test/resources/recovered-folders");
    private static final int SHARDS = 4;

    @Test
    void theRecoveredClusterOfEachReleaseHasTheSameDeskOrdersAndPositions() throws IOException {
        String adding = System.getProperty("folder");
        if (adding != null) {
            write(routers(1, 20), RELEASES.resolve(adding + "-snapshot.zip"));
            write(routers(1, NO_SNAPSHOTS), RELEASES.resolve(adding + "-log.zip"));
        }
        assertThat(filesIn(RELEASES)).isNotEmpty();
        for (Path zip : filesIn(RELEASES)) {
            Routers routers = routers(2, NO_SNAPSHOTS);
            String then = ClusterFolders.open(zip, routers);

            assertThat(shown(routers)).as(zip.toString()).isEqualTo(then);
            if (zip.getFileName().toString().startsWith("0.6.0")) {
                checkDefaults(routers.ask(Front::confirmDesk));
            }

            routers.runFor(2_000);
            assertThat(routers.childrenAtVenue())
                    .as("children of the order that may have been pulled")
                    .isZero();
            routers.reopen();
            routers.await(() -> routers.liveAtVenue() == 1);
        }
    }

    /** Of what 0.7.0 added. A contract's missing shard must not read as shard 0. */
    private static void checkDefaults(Desk desk) {
        assertThat(desk.contract("C0").shard()).isNull();
        assertThat(desk.limits()).isEqualTo(Limits.DEFAULT);
        assertThat(desk.trader("ann").loss()).isNull();
        assertThat(desk.venue("alder").selfTradeScope()).isEqualTo(SelfTradeScope.DESK);
        assertThat(desk.venue("alder").retired()).isFalse();
        assertThat(desk.adjustments().all()).extracting(Adjustment::holder).containsExactly("ann");
    }

    private static Routers routers(long seed, int snapshotEntries) {
        Routers routers = ClusterFolders.routers(seed, SHARDS, snapshotEntries);
        routers.startVenue();
        return routers;
    }

    private static void write(Routers routers, Path zip) throws IOException {
        routers.nodes.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
        routers.trade("bought", 10);
        loseRevisions(routers);

        routers.rest("outlasted");
        loseMajority(routers, 5_000);
        routers.cancel("outlasted");
        routers.nodes.get(2).start();
        routers.awaitReady();

        routers.play(new VenueEvent.Cut(2.0));
        routers.ask(front -> front.submit(key("held"), Routers.RESTING));
        routers.runFor(200);
        loseMajority(routers, 31_000);
        for (int n = 0; n < 30; n++) { // Enough entries for a snapshot of each shard to cover the rest.
            change(routers, new DeskChange.AddKey("ann", "filler-" + n));
            change(routers, new DeskChange.RevokeKey("ann", "filler-" + n));
        }
        routers.runFor(1_000);
        assertThat(routers.order("held").hold()).isEqualTo(Hold.AWAITS_REOPEN);
        ClusterFolders.pack(routers, shown(routers), zip);
    }

    private static void loseRevisions(Routers routers) {
        change(routers, new DeskChange.AddKey("ann", "stolen"));
        routers.runFor(1_000);
        List<FolderBackup> backups = routers.nodes.stream()
                .map(node -> FolderBackup.of(node, DATA.resolve("shard-0")))
                .toList();
        change(routers, new DeskChange.RevokeKey("ann", "stolen"));
        change(routers, new DeskChange.SetKill(new Kill(Kill.Scope.CONTRACT, Routers.onAnotherShard(SHARDS)), true));
        Adjustment opening = new Adjustment("opening", "ann", "C0", "alder", 70_00, 4_000, 0, "", "ops", 0);
        change(routers, new DeskChange.Adjust(List.of(opening)));
        routers.runFor(100);
        routers.nodes.forEach(node -> node.machine.powerOff());
        backups.forEach(FolderBackup::restoreAndStart);
        routers.awaitReady();
        routers.runFor(10_000);
    }

    /** Router 2 is the last to stop, and stays away. */
    private static void loseMajority(Routers routers, int millis) {
        List<Routers.Node> majority = routers.nodes.subList(0, 2);
        majority.forEach(node -> node.host.kill());
        routers.runFor(millis);
        routers.nodes.get(2).host.kill();
        majority.forEach(Routers.Node::start);
        routers.runFor(10_000);
    }

    private static void change(Routers routers, DeskChange change) {
        routers.ask(front -> front.change("ops", change));
    }

    private static String shown(Routers routers) {
        StringBuilder text = new StringBuilder();
        Desk desk = routers.ask(Front::confirmDesk);
        desk.history().forEach(each -> text.append("revision %d by %s%n".formatted(each.number(), each.by())));
        desk.kills().forEach(kill -> text.append("killed %s%n".formatted(kill.name())));
        text.append("hash %x, stolen key revoked: %s%n".formatted(desk.version().hash(), desk.revoked("stolen")));
        routers.allPages((front, from) -> front.orders("ann", false, from, 100)).stream()
                .map(order -> "%s %s: filled %d, %s%n"
                        .formatted(
                                order.id(),
                                order.key().clientOrderId(),
                                order.filled(),
                                order.isFinal() ? order.status() : "open"))
                .sorted()
                .forEach(text::append);
        routers.ask(front -> front.positions("ann", "", "", 100))
                .rows()
                .forEach(row ->
                        text.append("holds %d %s, cash %d%n".formatted(row.size(), row.name(), row.cashMicros())));
        return text.toString();
    }
}
