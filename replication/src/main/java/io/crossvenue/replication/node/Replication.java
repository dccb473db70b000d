package io.crossvenue.replication.node;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.copy.CopyServer;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.Snapshot;
import io.crossvenue.replication.log.SyncTimes;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.Heartbeats;
import io.crossvenue.replication.peer.Identity;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.peer.Peers;
import io.crossvenue.replication.peer.ShapeInquiry;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.replication.recovery.Bequests;
import io.crossvenue.replication.recovery.Heir;
import io.crossvenue.replication.recovery.Vouches;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One router's part in the cluster's replication: its data folder, its peer port and its replicas. */
public final class Replication implements AutoCloseable {
    /** It is in the data folder, but may be a link to another disk, whose failure must stop nothing. */
    public static final String AUDIT_FOLDER = "audit";

    private static final Logger LOG = LoggerFactory.getLogger(Replication.class);

    private final Host host;
    private final Membership membership;
    private final Path dataDir;
    private final Path witnessDir;
    private final Options options;
    private final DataFolder folder;
    private final Loop portLoop;
    private final DiskWorker diskWorker;
    private final PeerPort port;
    private final PlacementKeeper keeper;
    private final Vouches vouches;
    private final List<ShardReplica> replicas = new CopyOnWriteArrayList<>();
    private final List<Consumer<String>> awaitingIdentity = new ArrayList<>();
    private final SyncTimes syncTimes;
    private volatile boolean cold;
    private volatile @Nullable String cluster;
    private volatile @Nullable Identity latest;
    private volatile @Nullable Placement latestPlacement;

    /**
     * Takes the data folder and binds the peer port. Call it from outside any loop.
     *
     * @param witnessDir a folder that a reboot empties, such as {@code /dev/shm}
     * @throws IllegalStateException if the folder is in use, or is another router's
     */
    public Replication(
            Host host, Network network, Membership membership, Path dataDir, Path witnessDir, Options options) {
        if (witnessDir
                .toAbsolutePath()
                .normalize()
                .startsWith(dataDir.toAbsolutePath().normalize())) {
            throw new IllegalArgumentException("the witness folder " + witnessDir + " must be outside the data folder");
        }
        if (!options.sync()) {
            LOG.warn("SYNCING IS OFF. A POWER CUT WILL LOSE ACKNOWLEDGED ORDERS. THIS IS ONLY FOR TESTS.");
        }
        this.host = host;
        this.membership = membership;
        this.dataDir = dataDir;
        this.witnessDir = witnessDir;
        this.options = options;
        syncTimes = new SyncTimes();
        folder = new DataFolder(host.disk(), dataDir, membership);
        portLoop = host.newLoop("peers");
        diskWorker = new DiskWorker(host, portLoop, "identity");
        port = new PeerPort(host, portLoop, network, membership, this::store);
        keeper = new PlacementKeeper(
                portLoop, port, membership.self(), this::write, () -> replicas.forEach(ShardReplica::heedRivals));
        vouches = new Vouches(
                portLoop, port, membership.self(), gone -> replicas.forEach(replica -> replica.vouchSoon(gone)));
        try {
            // An operator may just have copied the folder here, and a vote must not rest on the page cache.
            host.disk().syncTree(dataDir, AUDIT_FOLDER);
            folder.readPlacement().ifPresent(port.placement()::set);
            port.shardBound().requireCoversPlacement();
            folder.passOnRestoredMark();
            folder.openIdentity(portLoop.wallMicros(), this::write)
                    .ifPresentOrElse(
                            this::identify,
                            () -> LOG.warn(
                                    "{} has no identity. Asking the other routers for the cluster's identity",
                                    dataDir));
            new Heartbeats(host.newLoop("heartbeats"), options.electionTimeout(), port, this::processSilent)
                    .start(membership);
            port.open();
        } catch (RuntimeException e) {
            folder.close();
            throw e;
        }
    }

    /** Eight characters of 0-9 and A-Z. */
    public static String newIdentity(RandomGenerator random) {
        return random.ints(8, 0, 36)
                .mapToObj(digit -> Integer.toString(digit, 36))
                .collect(Collectors.joining())
                .toUpperCase(Locale.ROOT);
    }

    /**
     * Makes one router's folder for a new cluster.
     *
     * @throws IllegalStateException if the folder already holds a router's data
     */
    public static void create(Disk disk, Path dataDir, String identity, Membership membership) {
        create(disk, dataDir, identity, membership, List.of());
    }

    /** The same, with the replicas spread over the zones of the routers, which are given by number. */
    public static void create(Disk disk, Path dataDir, String identity, Membership membership, List<String> zones) {
        create(
                disk,
                dataDir,
                identity,
                membership,
                PlacementPlanner.first(membership, zones).orElseGet(membership::firstPlacement));
    }

    /** The same, with this placement. */
    public static void create(Disk disk, Path dataDir, String identity, Membership membership, Placement placement) {
        Identity first = new Identity(identity, 0, List.of());
        try (DataFolder folder = new DataFolder(disk, dataDir, membership)) {
            if (folder.holdsData()) {
                throw new IllegalStateException(dataDir + " already holds a router's data");
            }
            IntStream.range(0, membership.shards())
                    .filter(shard -> placement.replicasOf(shard).contains(membership.self()))
                    .forEach(shard -> {
                        LogFormat format = new LogFormat(identity, shard, membership.replicas());
                        new LogFolder(disk, dataDir, shard, format)
                                .install(new ReplicaCopy(Snapshot.NONE, format.emptyLog()), 0);
                    });
            if (placement.version() > 0) {
                folder.write(placement);
            }
            folder.write(first);
        }
    }

    /** How many replicas the cluster was made with, by this router's folder, or else by the first peer that answers. */
    public static CompletableFuture<Integer> firstReplicas(
            Host host, Network network, Membership listed, Path dataDir) {
        OptionalInt stored = DataFolder.replicasIn(host.disk(), dataDir, listed);
        if (stored.isPresent()) {
            return CompletableFuture.completedFuture(stored.getAsInt());
        }
        LOG.warn(
                "Neither {} nor the cluster's file says how many replicas a shard has. Waiting for another router to tell",
                dataDir);
        return ShapeInquiry.replicas(host, network, listed);
    }

    /** Deletes the witnesses of a cluster that will not run again. */
    public static void deleteWitnesses(Disk memory, Path witnessDir, String identity) {
        Witness.deleteAll(memory, witnessDir, identity);
    }

    /** For fault tests: what a restart of one router's machine does. */
    public static void deleteWitnesses(Disk memory, Path witnessDir, String identity, int router) {
        Witness.deleteAll(memory, witnessDir, identity, router);
    }

    public Peers peers() {
        return port;
    }

    public PlacementKeeper placementKeeper() {
        return keeper;
    }

    /** {@link Replica#vouchWithout} for this router's replicas, and for the others' if it names another. Any thread may call it. */
    public void vouchWithout(int router) {
        vouches.without(router);
    }

    /** See {@link SyncTimes#take}. */
    public long takeSyncNs() {
        return syncTimes.take();
    }

    /** While its code is cold, this router asks for no shard back. It may still be elected. Any thread may call it. */
    public void setCold(boolean now) {
        cold = now;
    }

    /** Tells the cluster's identity once, on any thread: at once if the disk has it, else when peers have told it. */
    public void whenIdentified(Consumer<String> listener) {
        String known;
        synchronized (awaitingIdentity) {
            known = cluster;
            if (known == null) {
                awaitingIdentity.add(listener);
                return;
            }
        }
        listener.accept(known);
    }

    /** What to show for each of this router's replicas until the identity is known. Any thread may call it. */
    public ReplicaStatus unidentifiedStatus() {
        String waitingFor = port.othersAreEmpty()
                ? NextStep.after(
                        "the cluster's identity; every disk is empty, and only init creates a cluster",
                        NextStep.RESTORE_A_BACKUP)
                : "the cluster's identity, since this disk is empty, from " + port.explainTellers();
        return new ReplicaStatus("recovering", 0, -1, 0, false, waitingFor);
    }

    /**
     * Starts this router's replica of a shard. Call it on that loop, once the identity is known. The state machine is
     * not called before this returns.
     */
    public Replica join(int shard, Loop loop, StateMachine machine) {
        String identity = cluster;
        if (identity == null) {
            throw new IllegalStateException(
                    "router " + membership.self() + " cannot join shard " + shard + ": it has no identity yet");
        }
        return shard == 0
                ? keeper.join(loop, machine, both -> start(identity, shard, loop, both))
                : start(identity, shard, loop, machine);
    }

    private ShardReplica start(String identity, int shard, Loop loop, StateMachine machine) {
        ShardReplica replica = new ShardReplica(
                group(shard, loop),
                port,
                keeper.rivals(),
                new LogFolder(host.disk(), dataDir, shard, format(identity, shard)),
                witness(identity, shard),
                machine,
                // With one shard there is nothing to spread, and any change of leader costs a moment of trading.
                () -> cold || port.placement().get().shards().size() == 1,
                syncTimes);
        replicas.add(replica);
        replica.start();
        return replica;
    }

    private ReplicaGroup group(int shard, Loop loop) {
        return new ReplicaGroup(
                host, loop, membership, shard, port.placement().get().shard(shard), options);
    }

    private LogFormat format(String identity, int shard) {
        return new LogFormat(identity, shard, membership.replicas());
    }

    private Witness witness(String identity, int shard) {
        Witness witness = new Witness(host.memory(), witnessDir, identity, membership.self(), shard);
        Path lasting = options.lastingWitnessDir();
        return lasting == null ? witness : witness.lastingIn(host.disk(), lasting);
    }

    /**
     * For a planned stop, after the handover. Each replica that could not recover from a reboot leaves Raft for good, and
     * leaves its witness with a peer. Any thread may call it.
     */
    public CompletableFuture<Void> depositWitnesses() {
        return CompletableFuture.allOf(
                replicas.stream().map(ShardReplica::depositWitness).toArray(CompletableFuture[]::new));
    }

    /** Frees the data folder, for a process that goes on without this router. Stop the host's threads first. */
    @Override
    public void close() {
        replicas.forEach(ShardReplica::close);
        folder.close();
    }

    private void processSilent(int router, long forNs) {
        replicas.forEach(replica -> replica.processSilent(router, forNs));
    }

    private void write(Identity identity) {
        write(identity, () -> {});
    }

    private void write(Identity identity, Runnable then) {
        latest = identity;
        // The latest is read on the worker, so that a write that had to be tried again cannot undo a later one.
        diskWorker.run(() -> folder.write(Objects.requireNonNull(latest)), then);
    }

    private void write(Placement placement, Runnable then) {
        noteHeirs(placement);
        latestPlacement = placement;
        diskWorker.run(() -> folder.write(Objects.requireNonNull(latestPlacement)), then);
    }

    /** A witness of an earlier stay would hide that a newcomer's folder is empty. */
    private void clearMovedReplicas(String identity) {
        Placement placement = port.placement().get();
        for (int shard = 0; shard < placement.shards().size(); shard++) {
            if (!placement.replicasOf(shard).contains(membership.self())) {
                clearMovedReplica(identity, shard);
            } else if (folder.holdsReplica(shard)) {
                new Bequests(group(shard, portLoop), port, witness(identity, shard)).renewAfterAReboot();
            }
        }
    }

    /** While the newcomer has yet to join, it can still inherit from the folder that is set aside. */
    private void clearMovedReplica(String identity, int shard) {
        ReplicaGroup group = group(shard, portLoop);
        Witness witness = witness(identity, shard);
        Bequests bequests = new Bequests(group, port, witness);
        if (bequests.isDue()) {
            bequests.leave(new LogFolder(host.disk(), dataDir, shard, format(identity, shard)).load(true, () -> {}));
        }
        witness.close();
        witness.delete();
        long epoch = group.placement().epoch();
        folder.setAside(shard, epoch);
        if (!group.placement().joining().isEmpty() && bequests.offerAsLeaver()) {
            LogFolder aside = new LogFolder(host.disk(), folder.setAsideAt(shard, epoch), format(identity, shard));
            CopyServer.serve(group, port, aside, new DiskWorker(host, portLoop, "moved-" + shard));
        } else {
            bequests.discard();
        }
    }

    private void serveFormerReplicas(String identity) {
        FormerReplicas former = new FormerReplicas(
                port, shard -> new LogFolder(host.disk(), folder.lastFolderOf(shard), format(identity, shard)));
        portLoop.execute(() -> port.placement()
                .follow(
                        portLoop,
                        placement -> IntStream.range(0, placement.shards().size())
                                .forEach(shard -> former.place(group(shard, portLoop)))));
    }

    /** It comes before the placement is stored, so that no restart finds this router a newcomer without its title. */
    private void noteHeirs(Placement newer) {
        for (int shard = 0; shard < newer.shards().size(); shard++) {
            List<Integer> former = port.placement().get().replicasOf(shard);
            if (newer.replicasOf(shard).contains(membership.self())
                    && !newer.shard(shard).isFounding()
                    && !former.isEmpty()
                    && !former.contains(membership.self())
                    && !folder.holdsReplica(shard)) {
                Heir.named(host.newRandom(), newer.shard(shard).epoch(), former)
                        .noteBeside(witness(Objects.requireNonNull(cluster), shard));
            }
        }
    }

    private void store(Identity identity) {
        write(identity, () -> {
            if (cluster == null) {
                LOG.info("Joining cluster {} with an empty disk", identity.cluster());
                host.count(ReplicationEvent.IDENTITY_LEARNED);
                identify(identity);
            }
        });
    }

    private void identify(Identity identity) {
        clearMovedReplicas(identity.cluster());
        serveFormerReplicas(identity.cluster());
        port.identify(identity);
        synchronized (awaitingIdentity) {
            cluster = identity.cluster();
        }
        awaitingIdentity.forEach(listener -> listener.accept(identity.cluster()));
    }
}
