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
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One seed's cluster, load and faults. Any number of routers may crash or lose power at once, but only a minority may
 * have lost their disks and not yet recovered. The {@link Referee} judges throughout, and at the end all must agree.
 *
 * <p>A storm with one of five routers dead for good has no one to ask but a working majority. So only one other router
 * at a time may lose its witness or its disk, and it often does so just after it has voted or acknowledged.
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
    private final List<Threat> threats = new ArrayList<>();
    private final int dead;
    private final int faultChoices;
    private boolean raging = true;

    /** Something that has been set going, and may yet make a router forget. */
    private record Threat(int router, BooleanSupplier lasts) {}

    /** Which faults a storm draws. The last choices among them are all hauntings. */
    enum Kind {
        ANY(18),
        ONE_OF_FIVE_DEAD(22),
        HAUNTED_FIVE(80);

        private final int choices;

        Kind(int choices) {
            this.choices = choices;
        }
    }

    Storm(long seed, Kind kind) {
        boolean oneDead = kind == Kind.ONE_OF_FIVE_DEAD;
        faultChoices = kind.choices;
        random = new SplittableRandom(seed);
        int[] shape = kind != Kind.ANY ? new int[] {5, 1, 5} : SHAPES[random.nextInt(SHAPES.length)];
        dead = oneDead ? random.nextInt(5) : -1;
        Options options = Cluster.SMALL.withSnapshotEntries(random.nextInt(10, 400));
        cluster = new Cluster(seed, shape[0], shape[1], shape[2], options);
        world = cluster.world;
        lossesMax = oneDead ? 1 : shape[2] / 2;
        IntStream.range(0, cluster.size()).forEach(router -> machines.add(cluster.machine(router)));
        Duration spike = Duration.ofMillis(random.nextInt(1, 80));
        world.setConditions(new Conditions(
                Delay.micros(30, random.nextInt(90, 4000)).withSpikes(0.01, spike),
                Delay.micros(5, 30),
                Delay.micros(10, 200).withSpikes(0.01, spike),
                Delay.micros(100, random.nextInt(300, 8000)).withSpikes(0.01, spike),
                0.1,
                seed % 2 == 0 ? 0 : 0.2));
        world.onHalt(halt -> {
            boolean noRoomToStart = String.valueOf(halt.cause()).contains("lock: No space");
            if (!noRoomToStart) {
                throw new AssertionError(halt.toString(), halt.cause());
            }
        });
    }

    World run() {
        cluster.startAll();
        if (dead >= 0) {
            cluster.awaitReady().machine(dead).powerOff();
        }
        load();
        supervise();
        for (int fault = 0; fault < FAULTS; fault++) {
            world.runFor(Duration.ofMillis(random.nextBoolean() ? random.nextInt(30) : random.nextInt(1200)));
            forgotten.removeIf(this::isWholeAgain);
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
            for (HashChain leader : cluster.leaders(shard)) {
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
            if (router != dead && !cluster.host(router).alive() && (!raging || random.nextInt(6) == 0)) {
                cluster.start(router);
            }
        }
        world.schedule(50_000_000, this::supervise);
    }

    private void strike(int router) {
        if (router == dead) {
            return;
        }
        Machine machine = cluster.machine(router);
        VirtualHost host = cluster.host(router);
        Step step = List.of(Step.values()).get(random.nextInt(Step.values().length));
        switch (random.nextInt(faultChoices)) {
            case 0 -> host.kill();
            case 1 -> powerOff(router);
            case 2 -> {
                if (dead < 0) {
                    machines.forEach(Machine::powerOff);
                } else {
                    cluster.runs.forEach(run -> run.host.kill());
                }
            }
            case 3 -> host.atStep((at, peer) -> at == step, random.nextInt(10), host::kill);
            case 4 -> host.atStep((at, peer) -> at == step, random.nextInt(10), () -> powerOff(router));
            case 5 -> during(host::pause, host::resume);
            case 6 -> {
                if (random.nextBoolean()) {
                    cut(machine, machines.get(random.nextInt(machines.size())));
                } else {
                    leaveOnlyLinksOf(machines.get(random.nextInt(machines.size())));
                }
            }
            case 7 -> isolate(machine);
            case 8 ->
                during(() -> machine.disk().setFull(true), () -> machine.disk().setFull(false));
            case 9 ->
                during(
                        () -> machine.disk().setSyncDelay(Delay.micros(20_000, 400_000)),
                        () -> machine.disk().setSyncDelay(null));
            case 10 -> cluster.run(router).ledgers.values().forEach(ledger -> ledger.onLoop(ledger.replica::handOver));
            case 11 -> backups.put(machine, machine.disk().copy());
            case 12, 13, 14, 15 -> loseDisk(router);
            case 16 -> rebuild(router);
            default -> haunt(router);
        }
    }

    private boolean mayForget(int router) {
        return forgotten.contains(router) || (forgotten.size() < lossesMax && forgotten.add(router));
    }

    private void powerOff(int router) {
        if (dead < 0 || mayForget(router)) {
            cluster.machine(router).powerOff();
        }
    }

    /** A paused process looks ready until it gets to the request, so it counts as forgetful from now. */
    private void rebuild(int router) {
        Cluster.Run run = cluster.run(router);
        if (cluster.hasRecovered(router) && mayForget(router)) {
            for (HashChain ledger : run.ledgers.values()) {
                int restores = ledger.restores;
                threats.add(new Threat(router, () -> run.host.alive() && ledger.restores == restores));
                ledger.onLoop(() -> ledger.replica.rebuild("a storm"));
            }
        }
    }

    /**
     * Leaves a leader or candidate holding the word of a router's earlier life. At first it reaches only that router,
     * which then reboots out of its sight on an empty disk. Then one other crosses over to its side.
     */
    private void haunt(int router) {
        int counter = cluster.leader(0);
        if (counter < 0 || counter == router || !mayForget(router)) {
            return;
        }
        Machine haunted = cluster.machine(counter);
        Machine rebooted = cluster.machine(router);
        if (random.nextInt(3) == 0) {
            cluster.run(counter).ledgers.values().forEach(ledger -> ledger.onLoop(ledger.replica::handOver));
            world.runFor(Duration.ofNanos(random.nextLong(8_000_000)));
        }
        Machine late = cluster.machine(random.nextInt(cluster.size()));
        int lateMillis = 30 + random.nextInt(250);
        for (Machine other : machines) {
            if (other != rebooted) {
                partition(haunted, other, other == late ? lateMillis : random.nextInt(3000));
            }
        }
        world.runFor(Duration.ofMillis(random.nextInt(30)));
        partition(haunted, rebooted, random.nextInt(3000));
        rebooted.powerOff();
        rebooted.disk().erase();
        cluster.start(router);
        world.schedule(
                lateMillis * 1_000_000L,
                () -> machines.stream()
                        .filter(other -> other != haunted)
                        .forEach(other -> partition(late, other, random.nextInt(3000))));
        world.runFor(Duration.ofMillis(lateMillis));
    }

    private void partition(Machine one, Machine other, int millis) {
        world.partition(one, other);
        world.schedule(millis * 1_000_000L, () -> {
            world.heal(one, other);
            world.heal(other, one);
        });
    }

    private void loseDisk(int router) {
        boolean wasWhole = !forgotten.contains(router);
        if (!mayForget(router)) {
            return;
        }
        Machine machine = cluster.machine(router);
        int kind = random.nextInt(5);
        if (kind == 0) {
            replace(router, wasWhole);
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

    /**
     * The old machine is not dead, only out of touch for a while. If it keeps or takes the number, the operator stops it
     * in the end, as the new one's status asks. One that had lost its data could take the number as an empty replacement
     * at any time, so the router counts as forgetful until then.
     */
    private void replace(int router, boolean wasWhole) {
        VirtualHost old = cluster.host(router);
        int awayMillis = random.nextInt(5_000);
        if (random.nextBoolean()) {
            old.pauseFor(Duration.ofMillis(awayMillis));
        } else {
            machines.forEach(other -> partition(old.machine(), other, awayMillis));
        }
        if (!wasWhole) {
            threats.add(new Threat(router, old::alive));
        }
        world.schedule(8_000_000_000L, wasWhole ? () -> stopIfAsked(router, old) : old::kill);
        cluster.replaceMachine(router);
        machines.add(cluster.machine(router));
        cluster.start(router);
    }

    /** A replacement that is stuck for any other reason stays stuck, and fails the storm. */
    private void stopIfAsked(int router, VirtualHost old) {
        if (cluster.statuses(router).stream()
                .anyMatch(status -> status.waitingFor().contains(NextStep.stopOneOfTwo(router)))) {
            old.kill();
        } else if (old.alive()) {
            world.schedule(1_000_000_000L, () -> stopIfAsked(router, old));
        }
    }

    private boolean isWholeAgain(int router) {
        threats.removeIf(threat -> !threat.lasts.getAsBoolean());
        return cluster.hasRecovered(router) && threats.stream().noneMatch(threat -> threat.router == router);
    }

    /** The hub first falls behind, so it can win only with another's log. */
    private void leaveOnlyLinksOf(Machine hub) {
        machines.forEach(other -> partition(hub, other, other == hub ? 0 : 60));
        world.runFor(Duration.ofMillis(random.nextInt(50)));
        int millis = random.nextInt(3000);
        for (Machine one : machines) {
            machines.stream()
                    .filter(other -> one != hub && other != hub && other != one)
                    .forEach(other -> partition(one, other, millis));
        }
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
