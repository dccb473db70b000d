package io.crossvenue.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import java.nio.ByteBuffer;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
    @ParameterizedTest
    @CsvSource({"3, 1, 3", "6, 2, 3", "6, 6, 3", "6, 3, 5", "9, 3, 3", "9, 3, 5", "9, 9, 5", "15, 16, 3"})
    void aNewClusterOutlastsAnyOneOfThreeZonesAndIsEvenlyLoaded(int routers, int shards, int replicas) {
        Placement placement = made(routers, shards, replicas, byZone(routers, 3));

        assertOutlastsAnyZone(placement);
        IntSummaryStatistics held = IntStream.range(0, routers)
                .map(router -> (int) placement.shards().stream()
                        .filter(shard -> shard.routers().contains(router))
                        .count())
                .summaryStatistics();
        assertThat(held.getMax() - held.getMin()).isLessThanOrEqualTo(1);
        assertThat(PlacementFormat.next(ByteBuffer.wrap(PlacementFormat.encode(placement)))
                        .placement())
                .isEqualTo(placement);
    }

    @Test
    void twoZonesAreWarnedOfUntilARouterIsAddedInAThird() {
        Placement two = made(4, 2, 3, byZone(4, 2));
        assertThat(Zones.warnings(two)).isNotEmpty().allMatch(warning -> warning.contains("add routers"));

        Placement three = settle(PlacementPlanner.add(two, added(4, "z2"), router -> true), step -> {});

        assertOutlastsAnyZone(three);
    }

    @Test
    void aClusterThatHadNoZonesIsSpreadOnceItIsToldThem() {
        Placement told = PlacementPlanner.setZones(membership(9, 3, 5).firstPlacement(), byZone(9, 3), router -> true);
        assertThat(Zones.warnings(told)).first().asString().contains("zone z0 holds a majority of shards [0]");

        assertOutlastsAnyZone(settle(told, step -> {}));
        assertThat(PlacementPlanner.setZones(told, byZone(9, 3), router -> true))
                .isEqualTo(told);
    }

    @Test
    void aMoveThatWouldGiveAZoneAMajorityIsRefused() {
        Placement placement = made(4, 1, 3, List.of("a", "b", "c", "a"));

        assertThatThrownBy(() -> PlacementPlanner.move(placement, 0, 1, 3))
                .hasMessageContaining("zone a a majority of shard 0");
        assertThat(PlacementPlanner.move(placement, 0, 0, 3).shard(0).goal()).containsExactly(3, 1, 2);
    }

    @Test
    void noStepOfAnyCommandsGivesAZoneAMajority() {
        for (int seed = 0; seed < 200; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            Placement placement = made(9, random.nextInt(1, 8), 3, byZone(9, 3));
            for (int next = 9; next < 12; next++) {
                placement = PlacementPlanner.add(placement, added(next, "z" + random.nextInt(4)), router -> true);
            }
            placement = PlacementPlanner.retire(placement, random.nextInt(12));
            placement = PlacementPlanner.setReplicas(placement, random.nextBoolean() ? 3 : 5);

            settle(placement, ZonesTest::assertOutlastsAnyZone);
        }
    }

    private static void assertOutlastsAnyZone(Placement placement) {
        for (ShardPlacement shard : placement.shards()) {
            Map<String, Long> held = shard.routers().stream()
                    .collect(Collectors.groupingBy(
                            router -> placement.routers().get(router).zone(), Collectors.counting()));
            assertThat(held.values())
                    .as("%s", shard)
                    .allMatch(count -> 2 * count < shard.routers().size());
        }
        assertThat(Zones.warnings(placement)).isEmpty();
    }

    /** Takes every step, with all routers ready for it. */
    private static Placement settle(Placement placement, Consumer<Placement> afterEachStep) {
        MoveSteps.Reports ready = (shard, router) -> new MoveReport(
                shard,
                placement.shard(shard).epoch(),
                placement.shard(shard).expects(router) ? MoveReport.Stage.COPIED : MoveReport.Stage.FOLLOWING,
                100);
        Optional<Placement> next = new MoveSteps(placement, ready).next(2);
        next.ifPresent(afterEachStep);
        assertThat(next.isPresent()).isEqualTo(placement.isMoving());
        return next.map(step -> settle(step, afterEachStep)).orElse(placement);
    }

    private static Placement made(int routers, int shards, int replicas, List<String> zones) {
        return PlacementPlanner.first(membership(routers, shards, replicas), zones)
                .orElseThrow();
    }

    private static Membership membership(int routers, int shards, int replicas) {
        return new Membership(
                0,
                IntStream.range(0, routers)
                        .mapToObj(id -> new Address("n" + id, 1))
                        .toList(),
                shards,
                replicas);
    }

    private static List<String> byZone(int routers, int zones) {
        return IntStream.range(0, routers)
                .mapToObj(id -> "z" + id * zones / routers)
                .toList();
    }

    private static SortedMap<Integer, Placement.Member> added(int id, String zone) {
        return new TreeMap<>(Map.of(id, new Placement.Member(new Address("n" + id, 1), "", false, zone)));
    }
}
