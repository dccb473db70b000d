package io.crossvenue.lab.sim;

import io.crossvenue.lab.audit.Violations;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.call.Timing;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The operator who runs {@code admin reopen}, but only if it has itself seen a cause. A hold with none is a violation. */
final class Reopener {
    private static final long LOOK_NS = Duration.ofMillis(100).toNanos();

    /** A leader whose followers' disks hang takes 3 s to say so, and the routers count from up to a second earlier. */
    private static final long LONG_NS = Duration.ofSeconds(25).toNanos();

    /** The smallest error of a clock that could make an outage of the campaign look long. */
    private static final long WRONG_MICROS = 10_000_000;

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final Consumer<String> story;
    private final Map<Integer, Long> ledAtNs = new HashMap<>();
    private final List<String> needless = new ArrayList<>();
    private long holdsSeen;
    private boolean hasCause;
    private boolean restored;
    private boolean away;

    Reopener(World world, Loop desk, SimCluster cluster, Consumer<String> story) {
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
        this.story = story;
    }

    /** The operator watches, but gives no word until the result has run. An earlier cause explains no new hold. */
    Runnable leave() {
        hasCause = cluster.routers.stream().anyMatch(SimRouter::awaitsReopen);
        away = true;
        return () -> away = false;
    }

    /** From now on, the disks may be from any time. */
    void backupsRestored() {
        restored = true;
    }

    void judge(Violations violations) {
        needless.forEach(what -> violations.add("needless-hold", what));
    }

    /** Call it once. It goes on for as long as the world does. */
    void watch() {
        world.schedule(LOOK_NS, this::watch);
        boolean allLed = true;
        for (int shard = 0; shard < cluster.shards(); shard++) {
            long lastNs = ledAtNs.computeIfAbsent(shard, first -> world.nowNs());
            hasCause |= world.nowNs() - lastNs >= LONG_NS || lacksTheTime(shard);
            if (isLed(shard)) {
                ledAtNs.put(shard, world.nowNs());
            } else {
                allLed = false;
            }
        }
        long holds = world.countOf(RouterEvent.LONG_OUTAGE);
        if (holds > holdsSeen && !hasCause && !restored) {
            needless.add("a shard waited for 'admin reopen' with no long outage, at " + world.wallMicros());
        }
        holdsSeen = holds;
        if (!away && allLed && (hasCause || restored)) {
            cluster.routers.stream().filter(SimRouter::awaitsReopen).findFirst().ifPresent(this::reopenAt);
        }
    }

    private void reopenAt(SimRouter router) {
        Channel.callOnce(
                desk,
                router,
                front -> front.reopen(SimCluster.OPERATOR, Timing.NONE),
                saved -> story.accept("The operator has run 'admin reopen'"),
                why -> {});
    }

    private boolean isLed(int shard) {
        SimRouter leader = cluster.leader(shard);
        Incarnation running = leader.running();
        return running != null
                && leader.awake()
                && running.front.replicas().stream()
                        .anyMatch(view -> view.shard() == shard
                                && view.status().role().equals("leader")
                                && !view.status().lacksMajority());
    }

    /** A clock is far off, and too few right ones are running and linked to outvote it. */
    private boolean lacksTheTime(int shard) {
        List<SimRouter> replicas = cluster.replicasOf(shard);
        List<SimRouter> wrong = replicas.stream()
                .filter(router -> Math.abs(router.skewMicros()) >= WRONG_MICROS)
                .toList();
        return wrong.stream()
                .anyMatch(off -> replicas.stream()
                                .filter(router -> router.awake()
                                        && !wrong.contains(router)
                                        && router.machine().linkedTo(off.machine()))
                                .count()
                        <= replicas.size() / 2);
    }
}
