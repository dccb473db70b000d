package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every archive ends at order 5. The replicas' snapshots have evicted the first 10, 15 and 20, and their logs have the rest. */
class UnequalGapsTest {
    private final Archives cluster = new Archives(1, 3);

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "2, 1", "0, 20", "1, 20", "2, 20"})
    void onlyWhatNoLogHasIsLostWhoeverIsToldAndHoweverOften(int vouched, int times) {
        restore(30);

        for (int time = 0; time < times; time++) {
            cluster.nodes.get(vouched).run(Archive::acceptLoss);
            cluster.world.runFor(Duration.ofMillis(200));
        }
        cluster.runFor(5);

        List<Order> kept =
                Stream.concat(range(1, 5).stream(), range(11, 30).stream()).toList();
        for (Archives.Node node : cluster.nodes) {
            assertThat(node.<List<Order>>read(orders -> orders.after(0, 100))).isEqualTo(kept);
            assertThat(node.archive.lostThrough()).isEqualTo(version(10));
        }
    }

    @Test
    void whatTheOldestSnapshotsLogDoesNotBringCanBeGivenUpToo() {
        restore(12);
        Archives.Node newest = cluster.nodes.get(2);

        for (int vouch = 0; vouch < 2; vouch++) {
            assertThat(newest.archive.gap(version(20)).isLoss()).isTrue();
            newest.run(Archive::acceptLoss);
            cluster.runFor(15);
        }

        assertThat(newest.archive.storedThrough()).isEqualTo(version(30));
    }

    @Test
    void aReplicaThatLoadsItsLogAfterTheLossKeepsTheSameOrdersAsTheOthers() {
        cluster.nodes.forEach(node -> node.add(range(1, 5)));
        cluster.runFor(1);
        cluster.nodes.forEach(Archives.Node::restart);
        cluster.nodes.subList(1, 3).forEach(node -> node.replayed(15, range(16, 30)));
        cluster.nodes.get(1).run(Archive::acceptLoss);
        cluster.runFor(5);

        cluster.nodes.get(0).replayed(10, range(11, 30));
        cluster.runFor(5);

        List<List<Order>> kept = cluster.nodes.stream()
                .map(node -> node.<List<Order>>read(orders -> orders.after(0, 100)))
                .toList();
        assertThat(kept).allMatch(range(1, 30)::containsAll).allMatch(orders -> orders.containsAll(range(16, 30)));
        assertThat(kept).containsOnly(kept.get(0));
    }

    @Test
    void archivesAreRefilledOneAtATimeAndOnceWhileOrdersGoOnFinishing() {
        cluster.nodes.forEach(node -> node.add(range(1, 5)));
        cluster.runFor(1);
        cluster.nodes.forEach(Archives.Node::restart);
        cluster.nodes.subList(0, 2).forEach(node -> node.replayed(5_000, range(5_001, 9_000)));
        cluster.nodes.get(1).run(Archive::acceptLoss);
        cluster.runFor(5);
        cluster.nodes.get(2).restored(5);
        cluster.nodes.get(2).add(range(6, 9_000));

        for (int next = 9_001; next <= 10_000; next++) {
            List<Order> finished = range(next, next);
            cluster.nodes.forEach(node -> node.add(finished));
            cluster.world.runFor(Duration.ofMillis(10));
            assertThat(cluster.nodes)
                    .filteredOn(node -> node.archive.storedThrough() >= version(9_000))
                    .hasSizeGreaterThan(1);
        }

        assertThat(cluster.count(ArchiveEvent.GAP_REFILLED)).isEqualTo(2);
        cluster.runFor(5);
        cluster.nodes.forEach(node -> node.assertHas(1, 10_000));
    }

    @Test
    void archivesWhoseGapsDifferTakeTurnsToo() {
        cluster.nodes.forEach(node -> node.add(range(1, 5)));
        cluster.runFor(1);
        cluster.nodes.forEach(Archives.Node::restart);
        cluster.nodes.get(1).replayed(20, range(21, 30));
        cluster.nodes.get(1).run(Archive::acceptLoss);
        cluster.runFor(5);
        cluster.nodes.get(0).replayed(15, range(16, 30));
        cluster.runFor(5);
        cluster.nodes.get(2).restored(5);
        cluster.nodes.get(2).add(range(6, 30));

        for (int millis = 0; millis < 10_000; millis++) {
            cluster.world.runFor(Duration.ofMillis(1));
            assertThat(cluster.nodes)
                    .filteredOn(node -> node.archive.storedThrough() >= version(30))
                    .hasSizeGreaterThan(1);
        }

        cluster.nodes.forEach(node -> node.assertHas(1, 30));
    }

    private void restore(int firstLogEndsAt) {
        cluster.nodes.forEach(node -> node.add(range(1, 5)));
        cluster.runFor(1);
        cluster.nodes.forEach(Archives.Node::restart);
        cluster.nodes.get(0).replayed(10, range(11, firstLogEndsAt));
        cluster.nodes.get(1).replayed(15, range(16, 30));
        cluster.nodes.get(2).replayed(20, range(21, 30));
        cluster.runFor(2);
    }
}
