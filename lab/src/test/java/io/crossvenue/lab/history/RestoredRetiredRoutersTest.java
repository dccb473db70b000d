package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.venuefix.FixAdapter;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Storage;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Three founders are replaced by three added routers, and are then restored from before that. Replication cannot tell this from
 * a restore of the whole cluster, so each side can get a leader. No venue has seen an order that would show it either.
 */
class RestoredRetiredRoutersTest {
    private int listedByFounders = 6;
    private final Routers routers =
            new Routers(1, this::settings, host -> folder -> new OrderStore(new DiskTables(host.disk(), folder)));
    private final List<Routers.Node> founders = routers.nodes.subList(0, 3);
    private final List<Routers.Node> added = routers.nodes.subList(3, 6);

    @BeforeEach
    void growAndRestoreTheFounders() {
        listedByFounders = 3;
        routers.startVenue();
        founders.forEach(Routers.Node::startAsCreated);
        routers.awaitReady();
        List<Storage.Image> backups =
                founders.stream().map(node -> node.machine.disk().copy()).toList();

        SortedMap<Integer, Placement.Member> members = new TreeMap<>();
        added.forEach(node -> members.put(
                node.id,
                new Placement.Member(settings(node.id).membership().routers().get(node.id), "", false)));
        place(now -> PlacementPlanner.add(now, members, router -> true));
        added.forEach(Routers.Node::start);
        for (Routers.Node founder : founders) {
            routers.runFor(10_000);
            place(now -> PlacementPlanner.retire(now, founder.id));
        }
        routers.await(() -> added.get(0).router.placement().inUse().equals(List.of(3, 4, 5)));
        routers.runFor(5_000);

        founders.forEach(node -> node.machine.powerOff());
        founders.forEach(node -> node.machine.disk().restore(backups.get(node.id)));
    }

    @Test
    void theyDoNotTradeWhileTheAddedRoutersAreDown() {
        added.forEach(node -> node.machine.powerOff());
        founders.forEach(Routers.Node::start);
        routers.awaitReady();

        assertThat(routers.refused(submitAt(founders.get(0))).code()).isEqualTo(RefusalCode.AWAITS_REOPEN);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    @Test
    void addedRoutersThatWereFrozenWhileTheRestoredOnesReopenedTradeNothingAfterIt() {
        added.forEach(node -> node.host.pause());
        founders.forEach(Routers.Node::start);
        routers.reopen();
        routers.runFor(30_000);

        added.forEach(node -> node.host.resume());
        List<CompletableFuture<?>> submits =
                added.stream().<CompletableFuture<?>>map(this::submitAt).toList();

        submits.forEach(routers::refused);
        routers.runFor(5_000);
        assertThat(routers.childrenAtVenue()).isZero();
    }

    /** The retired routers may be further away than the venue. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 150})
    void norDoTheyIfTheyWereFrozenOnlyBriefly(int oneWayMillis) {
        added.forEach(node -> founders.forEach(
                founder -> node.machine.setQualityTo(founder.machine, LinkQuality.ofMillis(oneWayMillis, 0))));
        added.forEach(node -> node.host.pause());
        founders.forEach(Routers.Node::start);
        routers.reopen();

        added.forEach(node -> node.host.resume());
        List<CompletableFuture<?>> submits =
                added.stream().<CompletableFuture<?>>map(this::submitAt).toList();

        routers.await(() -> submits.stream().allMatch(CompletableFuture::isDone));
        routers.runFor(5_000);
        assertThat(routers.childrenAtVenue()).isZero();
        assertThat(submits).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private CompletableFuture<?> submitAt(Routers.Node node) {
        return node.send(front -> front.submit(Routers.key("at-" + node.id), Routers.RESTING));
    }

    private void place(UnaryOperator<Placement> change) {
        routers.result(founders.get(2).router.placementKeeper().change(change));
    }

    private RouterSettings settings(int id) {
        RouterSettings usual = RouterFile.forgetful(
                id,
                Finality.ORDERED,
                ArchiveOptions.DEFAULT,
                1,
                id < 3 ? listedByFounders : 6,
                new FixAdapter(),
                "alder");
        return new RouterSettings(
                new Membership(id, usual.membership().routers(), 1, 3, 3),
                usual.dataDir(),
                usual.witnessDir(),
                usual.peerTls(),
                usual.replication(),
                usual.venues(),
                usual.firstDesk(),
                usual.keepInMemoryMillis(),
                usual.archive(),
                usual.answers(),
                usual.batching());
    }
}
