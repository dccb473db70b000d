package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Step;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Rarer happenings, which some seeds get on top of {@link FaultInjector}'s faults.
 *
 * <ul>
 *   <li>In 15% of seeds: A machine is replaced at a new address. In half of these the old one comes back for a while,
 *       in a third of those with an empty disk.
 *   <li>In 10% of seeds: A leader is cut off from every venue. In as many an operator names its successor.
 *   <li>In 10% of seeds: The first leader's links are slow. In as many a zone loses power, or a router is stopped and
 *       rebooted while another is down.
 *   <li>In 5% of seeds: A leader is short of CPU, so that its threads wait up to 150 ms after each turn.
 *   <li>In 5% of seeds: A router of another cluster dials this one's.
 *   <li>In 5% of seeds: A leader stalls in a burst of 150 orders, so that it sheds some.
 *   <li>In 5% of seeds: After trading, the retention drops to about a second or two. Orders age out, and then one disk
 *       is emptied. {@link ShortRetention} follows.
 * </ul>
 */
final class RareFaults {
    /** Each is counted when it really happens. */
    enum Upheaval {
        MACHINE_REPLACED,
        OLD_MACHINE_BACK,
        ROUTER_OF_ANOTHER_CLUSTER,
        CUT_FROM_EVERY_VENUE,
        SLOW_LINKS,
        SUCCESSOR_NAMED,
        ZONE_LOST,
        REBOOT_BESIDE_A_CRASH,
        STALL_IN_A_BURST,
        SHORT_OF_CPU,
        WIRE_STALLED,
        RETENTION_LOWERED,
        CLUSTER_RESTORED,
        OLD_DISK_AFTER_A_RESTORE
    }

    /** When a seed's burst of orders for the first contract comes, if it has one. */
    static final int BURST_AT_SEC = 2;

    private static final long MILLIS = 1_000_000;

    private final World world;
    private final SimCluster cluster;
    private final FaultRecord faults;
    private final Setup setup;
    private final Consumer<String> story;
    private final RandomGenerator random;
    private long startNs;
    private long endNs;

    RareFaults(World world, SimCluster cluster, FaultRecord faults, Setup setup, Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.faults = faults;
        this.setup = setup;
        this.story = story;
        // Not the world's, whose later draws would all change.
        random = new SplittableRandom(Long.reverse(setup.scenario().seed())).split();
    }

    /** Call it when the traffic starts. All is undone by its end. */
    void start() {
        startNs = world.nowNs();
        endNs = startNs + setup.scenario().endMicros() * 1_000;
        perhaps(0.15, this::replaceMachine);
        perhaps(0.05, this::startStranger);
        perhaps(0.1, this::cutFromEveryVenue);
        perhaps(0.3, this::loseAZone);
        perhaps(0.1, this::rebootBesideACrash);
        if (random.nextDouble() < 0.1) {
            slowALeadersLinks();
        }
        perhaps(0.05, this::starve);
        perhapsNameASuccessor();
        perhapsStallAWire();
        if (setup.burst()) {
            world.schedule(setup.scenario().sinceStartMicros(BURST_AT_SEC) * 1_000, this::stall);
        }
    }

    /**
     * Perhaps the operator lowers the retention, restarts every router, and loses a disk once orders have aged out. It
     * comes after trading, since a trader who is cut off for longer than the retention is promised nothing.
     *
     * @return the new retention in milliseconds, or 0
     */
    long perhapsLowerRetention() {
        if (!setup.varied() || cluster.membership().replicas() == 1 || random.nextDouble() >= 0.05) {
            return 0;
        }
        long millis = random.nextLong(500, 2_500);
        tell(Upheaval.RETENTION_LOWERED, "to " + millis + " ms");
        cluster.routers.forEach(router -> router.restartWithRetention(millis));
        return millis;
    }

    void emptyADisk() {
        SimRouter victim = anyRouter();
        Runnable restart = victim.kill();
        victim.tamper(Storage::erase);
        restart.run();
    }

    private void perhaps(double chance, Runnable upheaval) {
        if (random.nextDouble() < chance) {
            world.schedule(random.nextLong((endNs - startNs) / 10, endNs - startNs), upheaval);
        }
    }

    /** The old machine may come back before its successor has started or long after, and perhaps with an empty disk. */
    private void replaceMachine() {
        SimRouter router = anyRouter();
        if (!cluster.mayForget(router)) {
            return;
        }
        Runnable restart = random.nextBoolean() ? router.kill() : router.powerOff();
        SimRouter old = cluster.replaceMachine(router);
        tell(Upheaval.MACHINE_REPLACED, old.machine() + " by " + router.machine());
        world.schedule(withinNs(1_000), restart);
        if (random.nextBoolean()) {
            long backInNs = withinNs(2_000);
            boolean erased = random.nextInt(3) == 0;
            if (erased) {
                old.tamper(Storage::erase);
                cluster.displacements.add(new Displacement(router, old, cluster.routers));
            }
            Runnable gone = erased ? router.contest() : () -> router.oldMachineGone(old, cluster.routers);
            world.schedule(backInNs, () -> visit(Upheaval.OLD_MACHINE_BACK, old, gone));
        }
    }

    private void startStranger() {
        visit(
                Upheaval.ROUTER_OF_ANOTHER_CLUSTER,
                cluster.stranger(random.nextInt(cluster.routers.size()), random),
                () -> {});
    }

    private void visit(Upheaval kind, SimRouter visitor, Runnable gone) {
        long forNs = withinNs(4_000);
        tell(kind, visitor.machine() + " for " + forNs / MILLIS + " ms");
        visitor.start();
        world.schedule(forNs, () -> {
            visitor.kill();
            gone.run();
        });
    }

    private void rebootBesideACrash() {
        SimRouter away = anyRouter();
        int count = cluster.routers.size();
        SimRouter rebooted = cluster.routers.get((cluster.routers.indexOf(away) + 1) % count);
        long forNs = withinNs(6_000);
        tell(
                Upheaval.REBOOT_BESIDE_A_CRASH,
                rebooted.machine() + ", with " + away.machine() + " down for " + forNs / MILLIS + " ms");
        world.schedule(forNs, away.kill());
        world.schedule(
                forNs / 10,
                () -> world.schedule(
                        forNs / 2, SimCluster.both(() -> rebooted.powerOff().run(), rebooted.stop())));
    }

    private void loseAZone() {
        String zone = cluster.zoneOf(random.nextInt(cluster.routers.size()));
        if (!zone.isEmpty()) {
            long forNs = withinNs(4_000);
            tell(Upheaval.ZONE_LOST, zone + " for " + forNs / MILLIS + " ms");
            world.schedule(
                    forNs,
                    SimCluster.each(
                            setup.scenario().cluster().routersIn(zone, cluster.routers.size()),
                            router -> cluster.routers.get(router).powerOff()));
        }
    }

    /** For the whole run, since the lead moves only after seconds of it. */
    private void slowALeadersLinks() {
        SimRouter leader = cluster.leader(0);
        int ms = random.nextInt(2, 6);
        tell(Upheaval.SLOW_LINKS, leader.machine() + " by " + ms + " ms");
        world.schedule(endNs - startNs, cluster.slowLinks(leader, ms, 0));
    }

    /** The router that is named may be down, behind or the leader itself. It has its own stream, to leave the other draws alone. */
    private void perhapsNameASuccessor() {
        RandomGenerator own = Streams.of(setup.scenario().seed(), "successor");
        if (own.nextDouble() < 0.1) {
            world.schedule(own.nextLong(endNs - startNs), () -> {
                Incarnation leader = cluster.leader(0).running();
                int successor = own.nextInt(setup.scenario().cluster().founders());
                if (leader != null) {
                    world.count(Trouble.HANDOVER);
                    tell(Upheaval.SUCCESSOR_NAMED, "router " + successor);
                    leader.router.handOverTo(successor);
                }
            });
        }
    }

    private void cutFromEveryVenue() {
        SimRouter leader = cluster.leader(random.nextInt(cluster.shards()));
        long forNs = withinNs(8_000);
        tell(Upheaval.CUT_FROM_EVERY_VENUE, leader.machine() + " for " + forNs / MILLIS + " ms");
        world.schedule(
                forNs,
                SimCluster.each(
                        cluster.venues.machines(),
                        venue -> SimCluster.both(
                                cluster.cut(leader.machine(), venue), cluster.cut(venue, leader.machine()))));
    }

    /**
     * A short pause lets the burst pile up, and a long one ages the part of it that is then queued. A count of tasks seldom
     * meets the queue, so in a third of these seeds the long pause waits until the shard's thread has put work off.
     */
    private void stall() {
        int shard = cluster.shardOf(Scenario.contractName(0));
        SimRouter leader = cluster.leader(shard);
        Incarnation running = leader.running();
        if (running == null) {
            return;
        }
        tell(Upheaval.STALL_IN_A_BURST, leader.machine().name());
        Runnable resume = leader.pause();
        world.schedule(50 * MILLIS, () -> {
            int tasks = random.nextInt(300);
            boolean aimed = Streams.of(setup.scenario().seed(), "queue").nextInt(3) == 0;
            long byNs = world.nowNs() + (aimed ? 50 * MILLIS : 0);
            running.host.atStep(
                    (step, other) ->
                            step == Step.TASK && (world.nowNs() >= byNs || running.host.hasWorkLeft("shard-" + shard)),
                    aimed ? 0 : tasks,
                    () -> running.host.pauseFor(Duration.ofMillis(1_100)));
            resume.run();
        });
    }

    private void perhapsStallAWire() {
        RandomGenerator own = Streams.of(setup.scenario().seed(), "wire");
        if (own.nextDouble() < 0.2) {
            world.schedule(own.nextLong(endNs - startNs), () -> {
                int shard = own.nextInt(cluster.shards());
                SimRouter leader = cluster.leader(shard);
                Incarnation running = leader.running();
                long forNs = Math.min(own.nextLong(2_000 * MILLIS), endNs - world.nowNs());
                if (running != null) {
                    tell(Upheaval.WIRE_STALLED, leader.machine() + " for " + forNs / MILLIS + " ms");
                    running.host.stall("wire-" + shard, Duration.ofNanos(forNs));
                    faults.holdups.wireStalls(running.host, shard, forNs);
                }
            });
        }
    }

    private void starve() {
        SimRouter leader = cluster.leader(random.nextInt(cluster.shards()));
        Incarnation running = leader.running();
        if (running != null) {
            long forNs = withinNs(3_000);
            tell(Upheaval.SHORT_OF_CPU, leader.machine() + " for " + forNs / MILLIS + " ms");
            running.host.starve(Delay.micros(0, random.nextInt(10_000, 150_000)));
            world.schedule(forNs, () -> running.host.starve(null));
        }
    }

    private SimRouter anyRouter() {
        return cluster.routers.get(random.nextInt(cluster.routers.size()));
    }

    private long withinNs(long millis) {
        return Math.max(0, Math.min(random.nextLong(millis * MILLIS), endNs - world.nowNs()));
    }

    private void tell(Upheaval kind, String what) {
        world.count(kind);
        story.accept(FaultInjector.line(world.nowNs() - startNs, kind, what));
    }
}
