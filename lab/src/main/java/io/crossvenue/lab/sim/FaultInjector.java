package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Step;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Draws one seed's faults, plays them, and undoes each by the end of the traffic. A seed uses only some kinds, so that
 * rare ones meet each other, and often strikes while the last fault is still being recovered from.
 */
final class FaultInjector {
    private static final long MILLIS = 1_000_000;
    private static final int FAULTS_MAX = 10;
    private static final long TAKEOVER_EVERY_NS = 700 * MILLIS;

    private final World world;
    private final SimCluster cluster;
    private final Consumer<String> story;
    private final RandomGenerator random;
    private final RandomGenerator hangs;
    private final MarketTrouble market;
    private final boolean takeovers;
    private final long startNs;
    private final long endNs;

    /** Make it when the traffic starts. */
    FaultInjector(World world, SimCluster cluster, MarketTrouble market, Scenario scenario, Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.story = story;
        random = world.newRandom();
        hangs = Streams.of(scenario.seed(), "hung disk");
        this.market = market;
        takeovers = Hardships.Kind.STOPS_THROUGH_TAKEOVERS.isDrawnBy(scenario.seed());
        startNs = world.nowNs();
        endNs = startNs + scenario.endMicros() * 1_000;
    }

    void start() {
        List<Trouble> kinds = Stream.generate(
                        () -> any(List.copyOf(EnumSet.complementOf(EnumSet.of(Trouble.HUNG_DISK)))))
                .limit(random.nextInt(1, 8))
                .toList();
        long spanNs = endNs - startNs;
        long atNs = 0;
        for (int left = random.nextInt(1, FAULTS_MAX + 1); left > 0; left--) {
            // The first tenth is spared, so that every run has something to audit.
            boolean follows = atNs > 0 && random.nextBoolean();
            atNs = follows ? atNs + between(1, 1_000) : random.nextLong(spanNs / 10, spanNs);
            Trouble kind = any(kinds);
            if (atNs < spanNs) {
                world.schedule(atNs, prepare(kind));
            }
        }
        if (hangs.nextInt(5) == 0) {
            world.schedule(hangs.nextLong(spanNs / 10, spanNs), prepare(Trouble.HUNG_DISK));
        }
        for (long ns = spanNs / 4; takeovers && ns < spanNs; ns += TAKEOVER_EVERY_NS) {
            world.schedule(ns, prepare(Trouble.HANDOVER));
        }
    }

    private void hangADisk() {
        SimRouter router = hangs.nextBoolean()
                ? cluster.leader(hangs.nextInt(cluster.shards()))
                : cluster.routers.get(hangs.nextInt(cluster.routers.size()));
        long forNs = Math.min(hangs.nextLong(2_000, 12_000) * MILLIS, endNs - world.nowNs());
        tell(Trouble.HUNG_DISK, router.machine() + " for " + forNs / MILLIS + " ms");
        router.machine().disk().hangFor(forNs);
    }

    private Runnable prepare(Trouble kind) {
        SimRouter someone = any(cluster.routers);
        int shard = random.nextInt(cluster.shards());
        boolean atLeader = random.nextInt(3) > 0;
        Supplier<SimRouter> victim = () -> atLeader ? cluster.leader(shard) : someone;
        BiPredicate<Step, Machine> toVenue =
                (step, to) -> step == Step.SEND && cluster.venues.machines().contains(to);
        return switch (kind) {
            case CRASH_AT_A_STEP -> () -> atStep(kind, victim.get(), anyStep(), SimRouter::kill);
            case CRASH_BETWEEN_COMMIT_AND_WRITE -> () -> atStep(kind, cluster.leader(shard), toVenue, SimRouter::kill);
            case CRASH_WHILE_STARTING -> () -> crashWhileStarting(victim.get());
            case PAUSE_AT_A_STEP -> () -> pauseAtStep(kind, victim.get(), anyStep());
            case PAUSE_BETWEEN_COMMIT_AND_WRITE -> () -> pauseAtStep(kind, cluster.leader(shard), toVenue);
            case WOKE_CUT_OFF ->
                () -> strikeFor(kind, cluster.leader(shard), forNs -> wakeCutOff(cluster.leader(shard), forNs));
            case POWER_CUT_AT_A_STEP -> () -> atStep(kind, victim.get(), anyStep(), SimRouter::powerOff);
            case POWER_CUT_OF_ALL -> () -> atStep(kind, victim.get(), anyStep(), first -> powerOffAll());
            case MAJORITY_KILLED -> () -> killMajority(shard);
            case ISOLATED -> () -> strike(kind, victim.get(), cluster::isolate);
            case ONE_WAY_PARTITION -> () -> strike(kind, victim.get(), this::cutOneWay);
            case LINK_CUT -> () -> strike(kind, victim.get(), router -> cluster.cutFrom(router, List.of(someone)));
            case ONLY_ONE_REACHES_ALL -> () -> strike(kind, someone, this::cutAllButLinksOf);
            case CUT_FROM_A_VENUE ->
                () -> strike(kind, victim.get(), router -> cutAnyWay(router.machine(), any(cluster.venues.machines())));
            case SKEWED_CLOCK ->
                () -> strike(
                        kind,
                        victim.get(),
                        router -> router.skew((random.nextBoolean() ? 1 : -1) * between(10, 3_600_000) / MILLIS));
            case HANDOVER -> () -> strike(kind, cluster.leader(shard), this::handOver);
            case SLOW_DISK -> () -> strike(kind, victim.get(), this::slowDisk);
            case FULL_DISK -> () -> strike(kind, victim.get(), FaultInjector::fillDisk);
            case HUNG_DISK -> this::hangADisk;
            case OLD_DISK -> oldDisk(someone);
            case EMPTY_DISK -> () -> tamper(kind, victim.get(), Storage::erase);
            case DAMAGED_LOG -> () -> tamper(kind, victim.get(), this::damageLog);
            case DAMAGED_ARCHIVE -> () -> tamper(kind, someone, disk -> someone.damageAnArchive());
            case VENUE_EVENT -> () -> tell(kind, market.playVenueEvent(lastingNs()));
            case KILL_SWITCH -> () -> market.throwKillSwitch(lastingNs(), what -> tell(kind, what));
        };
    }

    private void strike(Trouble kind, SimRouter router, Function<SimRouter, Runnable> fault) {
        strikeFor(kind, router, forNs -> world.schedule(forNs, fault.apply(router)));
    }

    private void strikeFor(Trouble kind, SimRouter router, LongConsumer fault) {
        if (world.nowNs() < endNs) {
            long forNs = lastingNs();
            tell(kind, router.machine() + " for " + forNs / MILLIS + " ms");
            fault.accept(forNs);
        }
    }

    private void atStep(
            Trouble kind, SimRouter router, BiPredicate<Step, Machine> where, Function<SimRouter, Runnable> fault) {
        Incarnation running = router.running();
        if (running != null) {
            running.host.atStep(where, random.nextInt(8), () -> strike(kind, router, fault));
        }
    }

    private void pauseAtStep(Trouble kind, SimRouter router, BiPredicate<Step, Machine> where) {
        Incarnation running = router.running();
        if (running != null) {
            running.host.atStep(
                    where,
                    random.nextInt(8),
                    () -> strikeFor(kind, router, forNs -> running.host.pauseFor(Duration.ofNanos(forNs))));
        }
    }

    /** A leader sleeps through its own replacement, and no peer can tell it so when it wakes. */
    private void wakeCutOff(SimRouter leader, long forNs) {
        world.schedule(forNs * 2 / 3, leader.pause());
        world.schedule(forNs, cluster.isolate(leader));
    }

    private BiPredicate<Step, Machine> anyStep() {
        Step chosen = any(List.of(Step.values()));
        return (step, other) -> step == chosen;
    }

    private void crashWhileStarting(SimRouter router) {
        router.onStart(host -> {
            router.onStart(next -> {});
            Function<SimRouter, Runnable> fault = random.nextBoolean() ? SimRouter::kill : SimRouter::powerOff;
            host.atStep(
                    (step, other) -> step != Step.TASK && step != Step.SEND,
                    random.nextInt(30),
                    () -> strike(Trouble.CRASH_WHILE_STARTING, router, fault));
        });
        if (random.nextBoolean()) {
            strike(Trouble.CRASH_AT_A_STEP, router, SimRouter::kill);
        } else {
            tamper(Trouble.EMPTY_DISK, router, Storage::erase);
        }
    }

    /** Each comes back in its own time. */
    private Runnable powerOffAll() {
        cluster.routers.forEach(router -> world.schedule(lastingNs(), router.powerOff()));
        return () -> {};
    }

    private void killMajority(int shard) {
        List<SimRouter> replicas = new ArrayList<>(cluster.replicasOf(shard));
        Collections.rotate(replicas, random.nextInt(replicas.size()));
        replicas.subList(0, replicas.size() / 2 + 1)
                .forEach(router -> strike(Trouble.MAJORITY_KILLED, router, SimRouter::kill));
    }

    private Runnable cutOneWay(SimRouter router) {
        boolean deaf = random.nextBoolean();
        List<SimRouter> others = cluster.routers.stream()
                .filter(other -> other != router && random.nextInt(4) > 0)
                .toList();
        return SimCluster.each(
                others,
                other -> deaf
                        ? cluster.cut(other.machine(), router.machine())
                        : cluster.cut(router.machine(), other.machine()));
    }

    /** The only router that can win an election is cut off for a moment first, so that its log is not the newest. */
    private Runnable cutAllButLinksOf(SimRouter hub) {
        List<SimRouter> others =
                cluster.routers.stream().filter(router -> router != hub).toList();
        Runnable lagEnds = cluster.isolate(hub);
        world.schedule(between(1, 100), lagEnds);
        return SimCluster.each(others, router -> cluster.cutFrom(router, others));
    }

    private Runnable cutAnyWay(Machine one, Machine other) {
        return switch (random.nextInt(3)) {
            case 0 -> cluster.cut(one, other);
            case 1 -> cluster.cut(other, one);
            default -> SimCluster.both(cluster.cut(one, other), cluster.cut(other, one));
        };
    }

    /** The successor's early connections may be still opening, open, or given up. */
    private Runnable handOver(SimRouter router) {
        Incarnation running = router.running();
        if (running != null) {
            running.router.announceHandOver();
            world.schedule(random.nextBoolean() ? 0 : between(1, 1_100), running.router::handOver);
        }
        return () -> {};
    }

    private Runnable slowDisk(SimRouter router) {
        router.machine().disk().setSyncDelay(new Delay(MILLIS, between(5, 800), 0, 0));
        return () -> router.machine().disk().setSyncDelay(null);
    }

    static Runnable fillDisk(SimRouter router) {
        router.machine().disk().setFull(true);
        return () -> router.machine().disk().setFull(false);
    }

    /** The backup is taken at some time in the first tenth of the run. */
    private Runnable oldDisk(SimRouter router) {
        List<Storage.Image> backup = new ArrayList<>();
        world.schedule(
                random.nextLong((endNs - startNs) / 10),
                () -> backup.add(router.machine().disk().copy()));
        return () -> tamper(Trouble.OLD_DISK, router, disk -> disk.restore(backup.get(0)));
    }

    private void damageLog(Storage disk) {
        List<Path> files = disk.files().stream()
                .filter(file -> file.toString().contains("raft"))
                .toList();
        if (!files.isEmpty()) {
            disk.corrupt(any(files));
        }
    }

    private void tamper(Trouble kind, SimRouter router, Consumer<Storage> change) {
        if (cluster.mayForget(router)) {
            strike(kind, router, victim -> {
                Runnable restart = random.nextBoolean() ? victim.kill() : victim.powerOff();
                victim.tamper(change);
                return restart;
            });
        }
    }

    private void tell(Trouble kind, String what) {
        world.count(kind);
        story.accept(line(world.nowNs() - startNs, kind, what));
    }

    static String line(long atNs, Enum<?> kind, String what) {
        return String.format(
                Locale.ROOT,
                "%.3f s: %s, %s",
                atNs / 1e9,
                kind.name().toLowerCase(Locale.ROOT).replace('_', ' '),
                what);
    }

    private long lastingNs() {
        return Math.max(
                0, Math.min(random.nextInt(4) == 0 ? between(1, 200) : between(200, 4_000), endNs - world.nowNs()));
    }

    /** In nanoseconds, with each order of magnitude equally likely. */
    private long between(long leastMillis, long mostMillis) {
        return (long) ((double) (leastMillis * MILLIS)
                * StrictMath.pow((double) mostMillis / (double) leastMillis, random.nextDouble()));
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
