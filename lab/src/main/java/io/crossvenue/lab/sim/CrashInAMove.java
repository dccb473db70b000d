package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * After trading, some seeds move a replica, or go from three replicas to five, and one router fails just after the step.
 * It is the only fault, so the others must serve without it, and with no operator if it has lost its disk.
 */
final class CrashInAMove {
    /** Each is counted when it really happens. */
    enum Happening {
        DOWN_FROM_A_STEP_ON,
        DISK_LOST_AT_A_STEP
    }

    private static final double SHARE_OF_SEEDS = 0.15;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long SOON_NS = 100_000_000;

    private final World world;
    private final SimCluster cluster;
    private final InvariantChecker checker;
    private final Consumer<String> story;
    private final RandomGenerator random;

    CrashInAMove(World world, SimCluster cluster, InvariantChecker checker, long seed, Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.checker = checker;
        this.story = story;
        random = new SplittableRandom(seed ^ "crash in a move".hashCode()).split();
    }

    /** Call it with the cluster at rest. Returns whether it struck. */
    boolean perhapsStrike() {
        if (cluster.membership().replicas() == 1 || random.nextDouble() >= SHARE_OF_SEEDS) {
            return false;
        }
        Placement before = cluster.placement();
        int next = cluster.routers.size();
        List<Integer> outside = before.active().stream()
                .filter(router -> !before.replicasOf(0).contains(router))
                .toList();
        if (outside.size() >= 2 && before.replicasOf(0).size() == 3 && random.nextBoolean()) {
            cluster.place(new ScenarioEvent.Place(0, List.of(), null, null, 5));
        } else {
            cluster.place(new ScenarioEvent.Place(0, List.of(next), null, null, null));
            cluster.place(new ScenarioEvent.Place(0, List.of(), null, any(before.active()), null));
        }
        world.runUntil(() -> joining() || !cluster.growth.isBusy(), PATIENCE);
        if (!joining()) {
            return true;
        }
        int shard = cluster.placement().shards().indexOf(stepped().findFirst().orElseThrow());
        SimRouter victim = cluster.routers.get(
                any(Stream.concat(before.replicasOf(shard).stream(), cluster.placement().replicasOf(shard).stream())
                        .toList()));
        world.runFor(Duration.ofNanos(random.nextLong(SOON_NS) >> random.nextInt(8)));
        Runnable restart = random.nextBoolean() ? victim.kill() : victim.powerOff();
        if (random.nextBoolean()) {
            tell(Happening.DISK_LOST_AT_A_STEP, victim);
            victim.tamper(Storage::erase);
        } else {
            tell(Happening.DOWN_FROM_A_STEP_ON, victim);
            world.runFor(Duration.ofSeconds(1));
            if (!world.runUntil(this::isServing, PATIENCE)) {
                checker.notRecovered("a shard stopped with only " + victim.machine() + " down, in a move");
            }
        }
        restart.run();
        return true;
    }

    private boolean joining() {
        return stepped().findAny().isPresent();
    }

    private Stream<ShardPlacement> stepped() {
        return cluster.placement().shards().stream()
                .filter(shard -> !shard.joining().isEmpty());
    }

    private boolean isServing() {
        return cluster.routers.stream()
                .map(SimRouter::running)
                .anyMatch(running -> running != null && running.front.ready());
    }

    private void tell(Happening kind, SimRouter victim) {
        world.count(kind);
        story.accept("After trading: " + kind + ", " + victim.machine() + ", with "
                + stepped().toList());
    }

    private int any(List<Integer> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
