package io.crossvenue.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.placement.MoveReport.Stage;
import io.crossvenue.virtual.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void threeRoutersBecomeSixWithEvenReplicasAndLeaders() {
        Placement grown = carryOut(PlacementPlanner.add(first(3, 6), members(3, 4, 5), router -> true));

        for (int router : grown.active()) {
            assertThat(grown.shards())
                    .filteredOn(shard -> shard.routers().contains(router))
                    .hasSize(3);
            assertThat(grown.shards())
                    .filteredOn(shard -> shard.firstChoice() == router)
                    .hasSize(1);
        }
    }

    @Test
    void aRepeatedCommandChangesNothingAndEveryGoalIsReached() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            Placement placement = first(random.nextInt(3, 6), random.nextInt(1, 9));
            int next = placement.routers().size();
            int retired = random.nextInt(next);
            for (UnaryOperator<Placement> command : List.<UnaryOperator<Placement>>of(
                    now -> PlacementPlanner.add(now, members(next, next + 1, next + 2), router -> true),
                    now -> PlacementPlanner.retire(now, retired),
                    now -> PlacementPlanner.setReplicas(now, 5))) {
                placement = command.apply(random.nextBoolean() ? carryOut(placement) : placement);
                assertThat(command.apply(placement)).isEqualTo(placement);
            }
            assertThat(carryOut(placement).shards())
                    .allSatisfy(shard -> assertThat(shard.routers())
                            .hasSize(5)
                            .doesNotHaveDuplicates()
                            .doesNotContain(retired)
                            .contains(shard.firstChoice()));
        }
    }

    @Test
    void whatCannotBeDoneIsRefusedWithItsReason() {
        Placement three = first(3, 1);
        assertThatThrownBy(() -> PlacementPlanner.retire(three, 0)).hasMessageContaining("add a router first");
        assertThatThrownBy(() -> PlacementPlanner.setReplicas(three, 5)).hasMessageContaining("add a router first");
        assertThatThrownBy(() -> PlacementPlanner.setReplicas(three, 4)).hasMessageContaining("odd");
        assertThatThrownBy(() -> PlacementPlanner.setReplicas(first(7, 1), 7)).hasMessageContaining("only from 3 to 5");
        assertThatThrownBy(() -> PlacementPlanner.setReplicas(three, 1)).hasMessageContaining("cannot be lowered");
        assertThatThrownBy(() -> PlacementPlanner.add(three, members(4), router -> true))
                .hasMessageContaining("number is 3");
        assertThatThrownBy(() -> PlacementPlanner.move(three, 0, 0, 1)).hasMessageContaining("already has");
        assertThatThrownBy(() -> PlacementPlanner.move(three, 1, 0, 1)).hasMessageContaining("no shard 1");
    }

    @Test
    void aStepWaitsForTheArchiveForThoseThatStayAndForTheLeaverToStopLeading() {
        Placement moving = PlacementPlanner.move(first(4, 1), 0, 2, 3);
        MoveReport following = new MoveReport(0, 0, Stage.FOLLOWING, 100);
        MoveReport copied = new MoveReport(0, 0, Stage.COPIED, 100);

        assertThat(steps(moving, Map.of(0, following, 1, following, 3, copied)).next(1))
                .isPresent();
        for (Map<Integer, MoveReport> reports : List.of(
                Map.of(0, following, 1, following, 3, new MoveReport(0, 0, Stage.COPYING, 40)),
                Map.of(0, following, 2, following, 3, copied),
                Map.of(0, following, 1, new MoveReport(0, 7, Stage.FOLLOWING, 100), 3, copied),
                Map.of(0, following, 1, following, 2, new MoveReport(0, 0, Stage.LEADING, 100), 3, copied))) {
            assertThat(steps(moving, reports).next(1)).as("%s", reports).isEmpty();
        }
    }

    @Test
    void ofFiveReplicasAStepWaitsForThreeThatStayAndForTheLastStepsNewcomer() {
        Placement five = carryOut(PlacementPlanner.setReplicas(first(7, 1), 5));
        ShardPlacement moving = PlacementPlanner.move(five, 0, 4, 5).shard(0);
        for (int voters = 0; voters < 1 << 5; voters++) {
            for (List<Integer> joining : List.of(List.<Integer>of(), List.of(3))) {
                Map<Integer, MoveReport> reports = new TreeMap<>();
                reports.put(5, new MoveReport(0, moving.epoch(), Stage.COPIED, 100));
                BitSet.valueOf(new long[] {voters}).stream()
                        .forEach(
                                router -> reports.put(router, new MoveReport(0, moving.epoch(), Stage.FOLLOWING, 100)));
                Placement now =
                        five.with(0, new ShardPlacement(moving.epoch(), moving.routers(), joining, moving.goal(), 0));

                assertThat(steps(now, reports).waitingFor(0).equals("the step to commit"))
                        .as("%s vote, and %s joins", reports.keySet(), joining)
                        .isEqualTo(Integer.bitCount(voters & 0b1111) >= 3
                                && reports.keySet().containsAll(joining));
            }
        }
    }

    @Test
    void aNewShardBlamesOnlyTheRoutersThatAreSilent() {
        Placement grown = PlacementPlanner.addShards(first(3, 1), 2, false, router -> true);
        MoveReport unready = new MoveReport(1, grown.shard(1).epoch(), Stage.NOT_READY, 0);

        assertThat(steps(grown, Map.of(0, unready, 1, unready)).waitingFor(1))
                .isEqualTo("word from routers [2], which must be running");
        assertThat(steps(grown, Map.of(0, unready, 1, unready, 2, unready)).waitingFor(1))
                .contains("/v1/status", "vouch")
                .doesNotContain("running");
    }

    @Test
    void addingRoutersWaitsForNoneThatIsDown() {
        for (int dead = 0; dead < 3; dead++) {
            for (int shards = 1; shards < 9; shards++) {
                for (SortedMap<Integer, Placement.Member> added : List.of(members(3), members(3, 4, 5))) {
                    Predicate<Integer> running = Predicate.not(Predicate.isEqual(dead));
                    Placement grown = carryOut(PlacementPlanner.add(first(3, shards), added, running), running);

                    IntSummaryStatistics held = grown.active().stream()
                            .filter(running)
                            .mapToInt(router -> (int) grown.shards().stream()
                                    .filter(shard -> shard.routers().contains(router))
                                    .count())
                            .summaryStatistics();
                    assertThat(held.getMax() - held.getMin()).isLessThanOrEqualTo(1);
                }
            }
        }
    }

    @Test
    void ofTwoRevisionsOfOneVersionOnlyTheFirstCountsEvenAcrossASnapshot() {
        List<Long> decided = new ArrayList<>();
        PlacementLog log = log(decided);
        log.apply(1, revision(0, 5));
        PlacementLog restored = log(decided);
        restored.restore(log.snapshot().get());

        restored.apply(1, revision(0, 6));
        restored.apply(1, revision(5, 7));

        assertThat(decided).containsExactly(5L, 5L, 7L);
    }

    private static Placement carryOut(Placement start) {
        return carryOut(start, router -> true);
    }

    /** Takes every step with routers that are ready if they run, and checks that a majority stays through each. */
    private static Placement carryOut(Placement start, Predicate<Integer> running) {
        Placement placement = start;
        while (placement.isMoving()) {
            Placement before = placement;
            placement = new MoveSteps(
                            before,
                            (shard, router) -> !running.test(router)
                                    ? null
                                    : new MoveReport(
                                            shard,
                                            before.shard(shard).epoch(),
                                            before.shard(shard).expects(router) ? Stage.COPIED : Stage.FOLLOWING,
                                            100))
                    .next(1)
                    .orElseThrow();
            for (int shard = 0; shard < before.shards().size(); shard++) {
                List<Integer> old = before.replicasOf(shard);
                ShardPlacement now = placement.shard(shard);
                long keptRanks = IntStream.range(0, old.size())
                        .filter(rank -> old.get(rank).equals(now.routers().get(rank)))
                        .count();
                assertThat(keptRanks)
                        .isGreaterThanOrEqualTo(old.size() - (now.routers().size() > old.size() ? 0 : 1));
                assertThat(keptRanks).isGreaterThan(now.routers().size() / 2);
            }
        }
        return placement;
    }

    private static MoveSteps steps(Placement placement, Map<Integer, MoveReport> reports) {
        return new MoveSteps(placement, (shard, router) -> reports.get(router));
    }

    private static byte[] revision(long base, long version) {
        Placement any = first(3, 1);
        return PlacementFormat.encode(
                new PlacementFormat.Revision(base, new Placement(version, any.routers(), any.shards())));
    }

    private static PlacementLog log(List<Long> decided) {
        StateMachine machine = new StateMachine() {
            @Override
            public void apply(long term, byte[] entry) {
                throw new AssertionError("the shard saw a placement");
            }

            @Override
            public Supplier<byte[]> snapshot() {
                return () -> new byte[] {2, 3};
            }

            @Override
            public void restore(byte[] snapshot) {
                assertThat(snapshot).containsExactly(2, 3);
            }

            @Override
            public void startLeading(long term) {}

            @Override
            public void stopLeading() {}
        };
        return new PlacementLog(
                machine,
                new World(1).machine("n0").start().newLoop("shard"),
                () -> false,
                () -> 0,
                () -> first(3, 1),
                placement -> decided.add(placement.version()));
    }

    private static Placement first(int routers, int shards) {
        return new Membership(
                        0,
                        IntStream.range(0, routers)
                                .mapToObj(id -> new Address("r" + id, 1))
                                .toList(),
                        shards,
                        3)
                .firstPlacement();
    }

    private static SortedMap<Integer, Placement.Member> members(int... ids) {
        SortedMap<Integer, Placement.Member> members = new TreeMap<>();
        IntStream.of(ids).forEach(id -> members.put(id, new Placement.Member(new Address("r" + id, 1), "", false)));
        return members;
    }
}
