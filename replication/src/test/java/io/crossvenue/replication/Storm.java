package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Step;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One seed's cluster, load and faults. Any number of routers may crash or lose power at once, but only a minority may
 * have lost their disks and not yet recovered. The {@link Referee} judges throughout, and at the end all must agree.
 */
final class Storm {
    /** Routers, shards and replicas. */
    private static final int[][] SHAPES = {{1, 1, 1}, {3, 1, 3}, {3, 1, 3}, {3, 2, 3}, {5, 1, 5}, {5, 1, 5}, {4, 3, 3}};

    private static final int FAULTS = 25;

    private final SplittableRandom random;
    private final Cluster cluster;
    private final World world;
    private final int lossesMax;
    private final Set<Integer> forgotten = new TreeSet<>();
    private final Map<Machine, Storage.Image> backups = new HashMap<>();
    private final List<Machine> machines = new ArrayList<>();
    private boolean raging = true;

    Storm(long seed) {
        random = new SplittableRandom(seed);
        int[] shape = SHAPES[random.nextInt(SHAPES.length)];
        Options options = Cluster.SMALL.withSnapshotEntries(random.nextInt(10, 400));
        cluster = new Cluster(seed, shape[0], shape[1], shape[2], options);
        world = cluster.world;
        lossesMax = shape[2] / 2;
        IntStream.range(0, cluster.size()).forEach(router -> machines.add(cluster.machine(router)));
        Duration spike = Duration.ofMillis(random.nextInt(1, 80));
        world.setConditions(new Conditions(
                Delay.micros(30, random.nextInt(90, 4000)).withSpikes(0.01, spike),
                Delay.micros(5, 30),
                Delay.micros(10, 200).withSpikes(0.01, spike),
                Delay.micros(100, random.nextInt(300, 8000)).withSpikes(0.01, spike),
                0.1));
        world.onHalt(halt -> {
            boolean noRoomToStart = String.valueOf(halt.cause()).contains("lock: No space");
            if (!noRoomToStart) {
                throw new AssertionError(halt.toString(), halt.cause());
            }
        });
    }

    World run() {
        cluster.startAll();
        load();
        supervise();
        for (int fault = 0; fault < FAULTS; fault++) {
            world.runFor(Duration.ofMillis(random.nextBoolean() ? random.nextInt(30) : random.nextInt(1200)));
            forgotten.removeIf(cluster::hasRecovered);
            strike(random.nextBoolean() ? Math.max(0, cluster.leader(0)) : random.nextInt(cluster.size()));
        }
        raging = false;
        cluster.runs.forEach(run -> run.host.disarm());
        world.runFor(Duration.ofSeconds(4));
        cluster.commit(20).awaitReady();
        assertThat(cluster.count(ReplicationEvent.MALFORMED_MESSAGE)).isZero();
        return world;
    }

    private void load() {
        for (int shard = 0; shard < cluster.referees.size(); shard++) {
            for (Ledger leader : cluster.leaders(shard)) {
                IntStream.range(0, random.nextInt(4)).forEach(entry -> leader.propose(random.nextInt(300)));
                if (random.nextInt(4) == 0) {
                    leader.read();
                }
            }
        }
        if (raging) {
            world.schedule(random.nextLong(20_000_000), this::load);
        }
    }

    /** Restarts dead routers, sooner or later. */
    private void supervise() {
        for (int router = 0; router < cluster.size(); router++) {
            if (!cluster.host(router).alive() && (!raging || random.nextInt(6) == 0)) {
                cluster.start(router);
            }
        }
        world.schedule(50_000_000, this::supervise);
    }

    private void strike(int router) {
        Machine machine = cluster.machine(router);
        VirtualHost host = cluster.host(router);
        Step step = List.of(Step.values()).get(random.nextInt(Step.values().length));
        switch (random.nextInt(16)) {
            case 0 -> host.kill();
            case 1 -> machine.powerOff();
            case 2 -> machines.forEach(Machine::powerOff);
            case 3 -> host.atStep((at, peer) -> at == step, random.nextInt(10), host::kill);
            case 4 -> host.atStep((at, peer) -> at == step, random.nextInt(10), machine::powerOff);
            case 5 -> during(host::pause, host::resume);
            case 6 -> cut(machine, machines.get(random.nextInt(machines.size())));
            case 7 -> isolate(machine);
            case 8 ->
                during(() -> machine.disk().setFull(true), () -> machine.disk().setFull(false));
            case 9 ->
                during(
                        () -> machine.disk().setSyncDelay(Delay.micros(20_000, 400_000)),
                        () -> machine.disk().setSyncDelay(null));
            case 10 -> cluster.run(router).ledgers.values().forEach(ledger -> ledger.onLoop(ledger.replica::handOver));
            case 11 -> backups.put(machine, machine.disk().copy());
            default -> loseDisk(router);
        }
    }

    private void loseDisk(int router) {
        if (!forgotten.contains(router) && forgotten.size() == lossesMax) {
            return;
        }
        boolean wasWhole = forgotten.add(router);
        Machine machine = cluster.machine(router);
        int kind = random.nextInt(5);
        // An old machine that came back with an empty disk would itself be a replacement, and the later one wins.
        if (kind == 0 && wasWhole) {
            replace(router);
            return;
        }
        cluster.host(router).kill();
        if (random.nextBoolean()) {
            machine.powerOff();
        }
        List<Path> files = machine.disk().files().stream()
                .filter(file -> file.toString().contains("raft"))
                .toList();
        if (kind == 1 || files.isEmpty()) {
            machine.disk().erase();
        } else if (kind == 2 || !backups.containsKey(machine)) {
            machine.disk().corrupt(files.get(random.nextInt(files.size())));
        } else {
            machine.disk().restore(backups.get(machine));
        }
    }

    /** The old machine is not dead, only out of touch for a while. */
    private void replace(int router) {
        VirtualHost old = cluster.host(router);
        if (random.nextBoolean()) {
            during(old::pause, old::resume);
        } else {
            isolate(old.machine());
        }
        cluster.replaceMachine(router);
        machines.add(cluster.machine(router));
        cluster.start(router);
    }

    private void isolate(Machine machine) {
        machines.forEach(other -> {
            cut(machine, other);
            cut(other, machine);
        });
    }

    private void cut(Machine from, Machine to) {
        during(() -> world.cut(from, to), () -> world.heal(from, to));
    }

    private void during(Runnable begin, Runnable end) {
        begin.run();
        world.schedule(random.nextLong(3_000_000_000L), end);
    }
}
