package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.node.Replication;
import io.crossvenue.replication.peer.Identity;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Routers that run nothing but replication, in a seeded world. */
public final class Cluster {
    public static final String IDENTITY = "TESTTEST";
    static final Path DATA = Path.of("/data");
    static final Path WITNESSES = Path.of("/shm");
    static final Options SMALL = Options.DEFAULT.withSnapshotEntries(200).withSegmentBytes(4096);
    static final Duration PATIENCE = Duration.ofSeconds(30);

    public final World world;
    final List<Referee> referees = new ArrayList<>();
    /** Every process ever started, replaced ones included. */
    final List<Run> runs = new ArrayList<>();

    /** A machine is configured once, with the addresses that the routers had then. */
    private final Map<Machine, List<Address>> configurations = new HashMap<>();

    private final List<Machine> machines = new ArrayList<>();
    private final Map<Integer, Run> current = new TreeMap<>();
    private final int founders;
    private final int replicas;
    private final Options options;

    /** One run of a router. */
    static final class Run {
        final Map<Integer, HashChain> ledgers = new TreeMap<>();
        VirtualHost host;
        Replication replication;
        boolean filesHang;

        Host withHangingFiles() {
            InvocationHandler calls = (proxy, method, arguments) -> {
                Object result;
                try {
                    result = method.invoke(host, arguments);
                } catch (InvocationTargetException e) {
                    throw e.getCause();
                }
                if (!method.getName().equals("newWorker") || !arguments[0].equals("files-0")) {
                    return result;
                }
                return (Executor) task -> {
                    if (!filesHang) {
                        ((Executor) result).execute(task);
                    }
                };
            };
            return (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, calls);
        }
    }

    Cluster(long seed, int routers, int shards, int replicas, Options options) {
        this.world = new World(seed);
        this.founders = routers;
        this.replicas = replicas;
        this.options = options;
        IntStream.range(0, shards).forEach(shard -> referees.add(new Referee()));
        for (int router = 0; router < routers; router++) {

            machines.add(world.machine("n" + router));
        }
        for (int router = 0; router < routers; router++) {
            VirtualHost init = machine(router).start();
            Replication.create(init.disk(), DATA, IDENTITY, membership(router, machine(router)));
            init.kill();
        }
    }

    /** One shard on all the routers, running, with some entries committed. */
    public static Cluster running(int routers) {
        return new Cluster(1, routers, 1, routers, SMALL)
                .startAll()
                .awaitReady()
                .commit(50);
    }

    /** An open peer port with no replica behind it. */
    public static PeerPort barePort(Host host, Membership membership, String identity) {
        PeerPort port = new PeerPort(host, host.newLoop("peers"), host.network(null), membership, news -> {});
        port.identify(new Identity(identity, 0, List.of()));
        port.open();
        return port;
    }

    int size() {
        return machines.size();
    }

    public Machine machine(int router) {
        return machines.get(router);
    }

    Run run(int router) {
        return current.get(router);
    }

    public VirtualHost host(int router) {
        return run(router).host;
    }

    HashChain ledger(int router) {
        return run(router).ledgers.get(0);
    }

    public ReplicaStatus status(int router) {
        HashChain ledger = ledger(router);
        return ledger == null ? run(router).replication.unidentifiedStatus() : ledger.replica.status();
    }

    /** What the router says of each of its shards. One that is down says nothing. */
    List<ReplicaStatus> statuses(int router) {
        Run run = run(router);
        if (!run.host.alive()) {
            return List.of();
        }
        return run.ledgers.isEmpty()
                ? List.of(run.replication.unidentifiedStatus())
                : run.ledgers.values().stream()
                        .map(ledger -> ledger.replica.status())
                        .toList();
    }

    long count(ReplicationEvent event) {
        return world.counts().getOrDefault(Host.nameOf(event), 0L);
    }

    /** It has an empty disk. The others keep their configuration, which lacks it. */
    void addMachine() {
        machines.add(world.machine("n" + size()));
    }

    /** The others keep their configuration, with the old address. */
    void replaceMachine(int router) {
        machines.set(router, world.machine("n" + router + "-" + runs.size()));
    }

    /** From its next start, the router's configuration has today's machines. */
    void listAllMachinesAt(int router) {
        configurations.remove(machine(router));
    }

    public Membership membership(int router, Machine on) {
        List<Address> known = configurations.computeIfAbsent(
                on,
                unused -> machines.stream()
                        .map(machine -> new Address(machine.name(), 7000))
                        .toList());
        return new Membership(router, known, referees.size(), replicas, founders);
    }

    Cluster startAll() {
        IntStream.range(0, size()).forEach(this::start);
        return this;
    }

    public void start(int router) {
        current.put(router, startOn(router, machine(router)));
    }

    /** For a router whose history the others have given up, so that the true referee would object to its replay. */
    void startOnItsOwnHistory(int router) {
        Referee lenient = new Referee() {
            @Override
            void applied(long count, long hash) {}
        };
        current.put(router, startOn(router, machine(router), Collections.nCopies(referees.size(), lenient)));
    }

    /** An operator vouches, once the router has had time to begin its recovery. */
    void vouch(int at, int without) {
        world.runFor(Duration.ofMillis(500));
        ledger(at).onLoop(() -> ledger(at).replica.vouchWithout(without));
    }

    Run startOn(int router, Machine machine) {
        return startOn(router, machine, referees);
    }

    private Run startOn(int router, Machine machine, List<Referee> judges) {
        Run process = new Run();
        runs.add(process);
        process.host = machine.start();
        Membership membership = membership(router, machine);
        process.host.boot(() -> {
            process.replication = new Replication(
                    process.withHangingFiles(), process.host.network(null), membership, DATA, WITNESSES, options);
            process.replication.whenIdentified(identity -> IntStream.range(0, referees.size())
                    .forEach(shard -> {
                        Loop loop = process.host.newLoop("shard");
                        loop.execute(() -> process.replication
                                .peers()
                                .placement()
                                .follow(loop, placement -> {
                                    if (placement.replicasOf(shard).contains(router)
                                            && !process.ledgers.containsKey(shard)) {
                                        HashChain ledger = new HashChain(judges.get(shard), router, loop);
                                        ledger.replica = process.replication.join(shard, loop, ledger);
                                        process.ledgers.put(shard, ledger);
                                    }
                                }));
                    }));
        });
        return process;
    }

    /** Of a shard's replicas in processes that are alive, those that believe that they lead. */
    List<HashChain> leaders(int shard) {
        return runs.stream()
                .filter(process -> process.host.alive())
                .map(process -> process.ledgers.get(shard))
                .filter(ledger -> ledger != null && ledger.leads())
                .toList();
    }

    /** The router that leads the shard in the highest term, or -1. */
    int leader(int shard) {
        return leaders(shard).stream()
                .max(Comparator.comparingLong(ledger -> ledger.leadingTerm))
                .map(ledger -> ledger.replica.status().leader())
                .orElse(-1);
    }

    public int leader() {
        await(() -> leader(0) >= 0);
        return leader(0);
    }

    /** The router this many places after the leader. */
    int follower(int places) {
        return (leader() + places) % size();
    }

    public Cluster commit(int entries) {
        return commit(entries, 40);
    }

    public Cluster commit(int entries, int bytes) {
        for (int shard = 0; shard < referees.size(); shard++) {
            Referee referee = referees.get(shard);
            long goal = referee.count() + entries;
            long deadlineNs = world.nowNs() + PATIENCE.toNanos() + entries * 2_000_000L;
            while (referee.count() < goal) {
                assertThat(world.nowNs()).as(this::describe).isLessThan(deadlineNs);
                leaders(shard).forEach(ledger -> ledger.propose(bytes));
                long before = referee.count();
                world.runUntil(() -> referee.count() > before, Duration.ofMillis(20));
            }
        }
        return this;
    }

    /** Whether anything commits, though every leader is asked for some seconds. */
    public boolean commitsAnything() {
        long before = referees.get(0).count();
        for (int attempt = 0; attempt < 100; attempt++) {
            leaders(0).forEach(ledger -> ledger.propose(40));
            world.runFor(Duration.ofMillis(50));
        }
        return referees.get(0).count() > before;
    }

    /** Waits until every live router is ready and has applied all that was ever committed. */
    Cluster awaitReady() {
        await(() -> current.values().stream()
                .filter(process -> process.host.alive())
                .allMatch(this::isReady));
        return this;
    }

    void await(BooleanSupplier condition) {
        long deadlineNs = world.nowNs() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(world.nowNs()).as(this::describe).isLessThan(deadlineNs);
            world.runFor(Duration.ofMillis(1));
        }
    }

    boolean hasRecovered(int router) {
        Run run = run(router);
        long held = IntStream.range(0, referees.size())
                .filter(membership(router, machine(router))::holds)
                .count();
        return run.host.alive()
                && run.ledgers.values().stream()
                                .filter(ledger -> ledger.replica.status().ready())
                                .count()
                        == held;
    }

    /** Lets the longer timeouts of a cold start run out. */
    public Cluster warm() {
        world.runFor(Duration.ofSeconds(6));
        return this;
    }

    /** Lets the heartbeats' allowance come down to what a calm network needs. */
    Cluster settled() {
        world.runFor(Duration.ofSeconds(35));
        return this;
    }

    /** Blocks the thread of the router's first shard, as a backlog would. Its other threads run on. */
    void stallShard(int router, Duration time) {
        ledger(router).onLoop(() -> world.block(time));
    }

    /** From now on, this process finishes no work on the first shard's files, except for appending to its log. */
    void hangFiles(int router) {
        run(router).filesHang = true;
    }

    private boolean isReady(Run process) {
        return !process.ledgers.isEmpty()
                && process.ledgers.entrySet().stream()
                        .allMatch(shard -> shard.getValue().replica.status().ready()
                                && shard.getValue().count
                                        == referees.get(shard.getKey()).count());
    }

    private String describe() {
        return current.entrySet().stream()
                .map(router -> router.getKey()
                        + (router.getValue().host.alive() ? " " : " dead ")
                        + router.getValue().ledgers.values().stream()
                                .map(ledger -> ledger.replica.status())
                                .toList())
                .collect(Collectors.joining("\n", "routers:\n", "\n"));
    }
}
