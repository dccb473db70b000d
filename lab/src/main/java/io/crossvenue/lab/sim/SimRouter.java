package io.crossvenue.lab.sim;

import io.crossvenue.lab.policy.Policy;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Tables;
import io.crossvenue.replication.Membership;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.router.node.Router;
import io.crossvenue.router.shard.replica.AdoptionCheck;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One router's machine, and the supervisor that starts its process again whenever no fault is holding it down. */
final class SimRouter {
    static final Path DATA = Path.of("/data");
    private static final long RESTART_NS = 20_000_000;
    private static final long HANDOVER_NS = 1_000_000_000;
    private static final long HANDOVER_POLL_NS = 10_000_000;
    private static final long READY_POLL_NS = 50_000_000;

    private final World world;
    private final Policy policy;
    private final InvariantChecker checker;
    private final Map<Path, OrderStore> stores = new TreeMap<>();
    private Machine machine;
    private RouterSettings settings;
    private Consumer<VirtualHost> onStart = host -> {};
    private LongSupplier newestPlacement = () -> 0;
    private @Nullable Incarnation latest;
    private @Nullable VirtualHost process;
    private int holds;
    private long skewMillis;
    private boolean forgetful;
    private int rivals;
    private int losses;
    private boolean archiveDamaged;

    SimRouter(World world, Machine machine, RouterSettings settings, Policy policy, InvariantChecker checker) {
        this.world = world;
        this.machine = machine;
        this.settings = settings;
        this.policy = policy;
        this.checker = checker;
    }

    Machine machine() {
        return machine;
    }

    /** Null while it is down. */
    @Nullable
    Incarnation running() {
        return latest != null && latest.host.alive() ? latest : null;
    }

    static Path archiveOf(int shard) {
        return DATA.resolve("shard-" + shard).resolve("archive");
    }

    /** Its archives, by folder. */
    Map<Path, OrderStore> stores() {
        return stores;
    }

    /** The same, without those of replicas that have moved away or never came. */
    Map<Path, OrderStore> placedStores() {
        Map<Path, OrderStore> placed = new TreeMap<>(stores);
        Incarnation now = running();
        for (int shard = 0;
                now != null && shard < now.router.placement().shards().size();
                shard++) {
            if (!now.router
                    .placement()
                    .replicasOf(shard)
                    .contains(settings.membership().self())) {
                placed.remove(archiveOf(shard));
            }
        }
        return placed;
    }

    boolean reopening() {
        Incarnation now = running();
        return now != null && now.front.reopening();
    }

    boolean awaitsReopen() {
        Incarnation now = running();
        return now != null && awake() && now.front.awaitsReopen();
    }

    /** Without one, it has never been admitted, or has lost its disk. */
    boolean hasIdentity() {
        return machine.disk().files().contains(DATA.resolve("identity"));
    }

    /** Whether its disk says that this machine is the latest to have taken that router's number. */
    boolean hasAdmitted(int router, Machine holder) {
        return machine.disk()
                .textOf(DATA.resolve("identity"))
                .lines()
                .anyMatch(line -> line.startsWith("replaced router " + router + ":")
                        && line.contains(" at " + holder.name() + ":"));
    }

    /** Running, and not paused. */
    boolean awake() {
        Incarnation now = running();
        return now != null && !now.host.paused();
    }

    /** Whether its file or its placement has that router. */
    boolean knows(int router) {
        Incarnation now = running();
        return router < settings.membership().routers().size()
                || (now != null && router < now.router.placement().routers().size());
    }

    /** Whether it has lost data that it has not yet recovered, or an empty machine may have its place. */
    boolean forgetful() {
        return forgetful || rivals > 0;
    }

    /** An empty machine may take this router's number. Returns what says that it has gone; this one must then be ready again. */
    Runnable contest() {
        rivals++;
        return this::awaitPlace;
    }

    /** A displaced router's replicas still call themselves ready, but it reaches no leader. */
    private void awaitPlace() {
        Incarnation now = running();
        if (now != null && now.front.ready()) {
            rivals--;
            forgetful = true;
            awaitRecovery(now);
        } else {
            world.schedule(READY_POLL_NS, this::awaitPlace);
        }
    }

    /** A router that has an older placement does not know all of its replicas, and so is not ready. */
    void expectPlacement(LongSupplier newestVersion) {
        newestPlacement = newestVersion;
    }

    /** Hears of each new process before that has done anything. */
    void onStart(Consumer<VirtualHost> listener) {
        onStart = listener;
    }

    void start() {
        if (holds > 0 || (process != null && process.alive())) {
            return;
        }
        if (latest != null) {
            latest.resetConnections();
        }
        VirtualHost host = machine.start();
        process = host;
        host.skewClock(skewMillis);
        host.onDeath(this::died);
        onStart.accept(host);
        host.boot(() -> {
            latest = new Incarnation(
                    host,
                    new Router(
                            host,
                            settings,
                            policy.tactics(),
                            folder -> openStore(host, folder),
                            committed -> world.countsCosts ? AdoptionCheck.NONE : new SecondLedger(committed)));
            awaitRecovery(latest);
        });
    }

    /** Returns what lets it start again. */
    Runnable kill() {
        Runnable release = hold();
        if (process != null) {
            process.kill();
        }
        return release;
    }

    /** As SIGTERM: the process hands its shards over, and ends once others lead them or a second has passed. */
    Runnable stop() {
        Incarnation stopping = running();
        if (stopping == null) {
            return kill();
        }
        stopping.router.handOver();
        endOnceOthersLead(stopping, world.nowNs() + HANDOVER_NS);
        return hold();
    }

    private void endOnceOthersLead(Incarnation stopping, long deadlineNs) {
        CompletableFuture<Boolean> othersLead = stopping.router.othersLead();
        world.schedule(HANDOVER_POLL_NS, () -> {
            if (!stopping.host.alive()) {
                return;
            }
            if (othersLead.getNow(false) || world.nowNs() >= deadlineNs) {
                endOnceDone(stopping, stopping.router.depositWitnesses(), world.nowNs() + HANDOVER_NS);
            } else {
                stopping.router.handOver();
                endOnceOthersLead(stopping, deadlineNs);
            }
        });
    }

    private void endOnceDone(Incarnation stopping, CompletableFuture<Void> step, long deadlineNs) {
        world.schedule(HANDOVER_POLL_NS, () -> {
            if (step.isDone() || world.nowNs() >= deadlineNs) {
                stopping.host.kill();
            } else {
                endOnceDone(stopping, step, deadlineNs);
            }
        });
    }

    private Runnable hold() {
        holds++;
        return () -> {
            holds--;
            start();
        };
    }

    /** How often it has lost its witness or the data on its disk. */
    int losses() {
        return losses;
    }

    /**
     * Its old machine has stopped. If that had kept the number until now, this is when the router's data is lost. It can keep
     * the number only by a link to a peer that has not admitted this machine.
     */
    void oldMachineGone(SimRouter old, List<SimRouter> routers) {
        int number = routers.indexOf(this);
        boolean keptOut = routers.stream()
                .anyMatch(peer -> peer != this
                        && peer.running() != null
                        && peer.machine.linkedTo(old.machine)
                        && !peer.hasAdmitted(number, machine));
        if (keptOut && !hasIdentity()) {
            losses++;
        }
    }

    Runnable powerOff() {
        losses++;
        machine.powerOff();
        return kill();
    }

    void loseWitness() {
        machine.memory().erase();
        losses++;
    }

    Runnable pause() {
        VirtualHost paused = Objects.requireNonNull(process);
        paused.pause();
        return paused::resume;
    }

    Runnable skew(long millis) {
        addSkew(millis);
        return () -> addSkew(-millis);
    }

    /** Changes the disk of a router that is down. */
    void tamper(Consumer<Storage> change) {
        change.accept(machine.disk());
        losses++;
        forgetful = true;
    }

    /** Puts a router that is down on an empty machine. Returns the old one, which stays down until it is started. */
    SimRouter moveTo(Machine fresh, Membership membership) {
        SimRouter old = new SimRouter(world, machine, settings, policy, checker);
        machine = fresh;
        losses++;
        configure(membership, settings.archive());
        forgetful = true;
        return old;
    }

    void restartWithRetention(long millis) {
        configure(settings.membership(), settings.archive().withRetentionMillis(millis));
        kill().run();
    }

    /** The next one that it opens fails its checksums, as RocksDB would report it. */
    void damageAnArchive() {
        archiveDamaged = true;
    }

    /** Tells, unless it is down or paused, whether all of its replicas are caught up and voting. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void askReady(Consumer<Boolean> answer) {
        Incarnation asked = running();
        if (asked != null) {
            boolean current = asked.router.placement().version() >= newestPlacement.getAsLong();
            asked.router
                    .localReplicas()
                    .thenAccept(views -> answer.accept(current
                            && views.stream().allMatch(view -> view.status().ready())));
        }
    }

    private void configure(Membership membership, ArchiveOptions archive) {
        settings = new RouterSettings(
                membership,
                settings.dataDir(),
                settings.witnessDir(),
                settings.peerTls(),
                settings.replication(),
                settings.venues(),
                settings.firstDesk(),
                settings.keepInMemoryMillis(),
                archive,
                settings.answers(),
                settings.batching());
    }

    private void awaitRecovery(Incarnation started) {
        if (forgetful && started.host.alive()) {
            askReady(ready -> forgetful &= !(ready && started.host.alive()));
            world.schedule(READY_POLL_NS, () -> awaitRecovery(started));
        }
    }

    private void addSkew(long millis) {
        skewMillis += millis;
        Objects.requireNonNull(process).skewClock(skewMillis);
    }

    private OrderStore openStore(Host host, Path folder) {
        if (archiveDamaged && host.disk().exists(folder)) {
            archiveDamaged = false;
            throw new Tables.Damaged(folder + " is damaged", null);
        }
        OrderStore store = new OrderStore(new DiskTables(host.disk(), folder));
        if (folder.endsWith("archive")) { // Any other is only being filled, and is opened again under that name.
            stores.put(folder, store);
        }
        return store;
    }

    private void died() {
        stores.forEach((folder, store) -> checker.inspect(machine.name(), folder, store));
        stores.clear();
        if (latest != null && machine.powered()) {
            latest.resetConnections();
        }
        world.schedule(RESTART_NS, this::start);
    }

    /** How far its wall clock is ahead; 0 while it is down. */
    long skewMicros() {
        Incarnation now = running();
        return now == null ? 0 : now.host.skewMicros();
    }
}
