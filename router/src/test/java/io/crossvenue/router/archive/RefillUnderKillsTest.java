package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.range;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** All archives but one have accepted a gap. They are refilled from that one, while any of them is killed and restarted. */
@Tag("slow")
class RefillUnderKillsTest {
    private static final int GAP_ENDS = 3_000;
    private static final int LAST = 4_000;

    static LongStream seeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyArchiveEndsWholeAndTheCopyingStops(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Archives cluster = new Archives(seed, seed % 2 == 0 ? 3 : 5);
        Archives.Node whole = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
        List<Archives.Node> others =
                cluster.nodes.stream().filter(node -> !node.equals(whole)).toList();
        cluster.nodes.forEach(node -> node.add(range(1, 5)));
        cluster.runFor(1);
        cluster.nodes.forEach(Archives.Node::restart);
        others.forEach(node -> node.replayed(GAP_ENDS, range(GAP_ENDS + 1, LAST)));
        others.get(0).run(Archive::acceptLoss);
        cluster.runFor(5);
        load(whole, 5);

        for (int kill = 0; kill < 8; kill++) {
            cluster.world.runFor(Duration.ofMillis(random.nextInt(1, 900)));
            Archives.Node killed = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
            killed.restart();
            load(killed, killed.equals(whole) ? 5 : GAP_ENDS);
        }
        cluster.runFor(20);
        long refills = cluster.count(ArchiveEvent.GAP_REFILLED);
        cluster.runFor(20);

        assertThat(cluster.count(ArchiveEvent.GAP_REFILLED)).isPositive().isEqualTo(refills);
        cluster.nodes.forEach(node -> node.assertHas(1, LAST));
    }

    private static void load(Archives.Node node, int evicted) {
        node.restored(evicted);
        node.add(range(evicted + 1, LAST));
        node.run(archive -> archive.addedThrough(Long.MAX_VALUE));
    }
}
