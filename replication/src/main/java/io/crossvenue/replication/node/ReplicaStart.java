package io.crossvenue.replication.node;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.Snapshot;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.placement.Rivals;
import io.crossvenue.replication.recovery.Bequests;
import io.crossvenue.replication.recovery.Heir;
import io.crossvenue.replication.recovery.Inheritance;
import io.crossvenue.replication.recovery.Recovery;
import io.crossvenue.replication.recovery.WitnessDeposits;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a replica to where it may join Raft: reads the disk, and inherits or recovers unless a witness vouches for it. */
final class ReplicaStart {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaStart.class);

    private final ReplicaGroup group;
    private final PeerPort port;
    private final Rivals rivals;
    private final LogFolder folder;
    private final Witness witness;
    private final StateMachine machine;
    private final DiskWorker diskWorker;
    private final CopyClient copies;
    private final Bequests bequests;
    private final WitnessDeposits deposits;
    private final Starting replica;

    /** Rises when a start or a recovery is given up, so that nothing which was under way for it goes on. */
    private final AtomicInteger attempt = new AtomicInteger();

    private String waitingFor = "its log to be read";
    private boolean machineIsUsed;
    private boolean stopped;
    private @Nullable Inheritance inheritance;
    private @Nullable Recovery recovery;

    /** Is told how the start goes. */
    interface Starting {
        void servePeers();

        void stopServingPeers();

        /** Joins Raft. The recovery is null if a witness vouched for the log. */
        void join(LogBatch installed, long serial, @Nullable Recovery recovery);
    }

    private record Found(StoredLog stored, Witness.@Nullable Testimony testimony) {}

    ReplicaStart(
            ReplicaGroup group,
            PeerPort port,
            Rivals rivals,
            LogFolder folder,
            Witness witness,
            StateMachine machine,
            DiskWorker diskWorker,
            Bequests bequests,
            WitnessDeposits deposits,
            Starting replica) {
        this.group = group;
        this.port = port;
        this.rivals = rivals;
        this.folder = folder;
        this.witness = witness;
        this.machine = machine;
        this.diskWorker = diskWorker;
        this.bequests = bequests;
        this.deposits = deposits;
        this.replica = replica;
        copies = new CopyClient(group, port, folder.format(), diskWorker);
    }

    /** The one that is under way, if any. */
    @Nullable
    Recovery recovery() {
        return recovery;
    }

    String waitingFor() {
        return waitingFor.isEmpty() && recovery != null ? recovery.waitingFor() : waitingFor;
    }

    /** The router is stopping, so the replica does not start again. */
    void stop() {
        attempt.incrementAndGet();
        stopped = true;
    }

    /** The replica has left Raft. It is loaded again once its log has closed. */
    void awaitLog() {
        waitingFor = "its log to be read";
    }

    void loadAfter(Runnable onDisk) {
        diskWorker.run(onDisk, ifCurrent(this::load));
    }

    void load() {
        if (stopped) {
            waitingFor = "nothing; this router is stopping";
            return;
        }
        if (group.rank() < 0) {
            LOG.info("Shard {}: its replica has moved from this router", group.shard());
            group.count(ReplicationEvent.REPLICA_MOVED_AWAY);
            waitingFor = "nothing; it has moved to another router";
            machine.restore(new byte[0]);
            bequeathFolder();
            return;
        }
        Optional<String> obstacle = port.isAskingEarlierRouters(group.loop().nowNs())
                ? Optional.of("word of whether the earlier routers were restored")
                : rivals.waitingFor(group.shard());
        if (obstacle.isPresent()) {
            waitingFor = obstacle.get();
            group.loop().schedule(group.beatNs(), ifCurrent(this::load));
            return;
        }
        waitingFor = "its log to be read";
        boolean hasPeers = !group.others().isEmpty();
        boolean founding = group.placement().isFounding();
        onDisk(() -> new Found(read(hasPeers, founding), witness.read()), this::judge);
    }

    /**
     * A shard that is being added starts as {@code init} would have left it. No witness vouches for that log, so a router that
     * makes it by an outdated placement counts only as one with an old disk.
     */
    private StoredLog read(boolean hasPeers, boolean founding) {
        StoredLog stored = folder.load(hasPeers, () -> group.count(ReplicationEvent.TORN_TAIL_CUT));
        if (founding && stored.condition() == StoredLog.Condition.EMPTY) {
            folder.install(new ReplicaCopy(Snapshot.NONE, folder.format().emptyLog()), 0);
            return read(hasPeers, false);
        }
        return stored;
    }

    void loadAfresh() {
        attempt.incrementAndGet();
        giveUpJoining();
        group.loop().execute(ifCurrent(this::load));
    }

    private void giveUpJoining() {
        replica.stopServingPeers();
        stopInheriting();
        if (recovery != null) {
            recovery.abandon();
            recovery = null;
        }
    }

    private void stopInheriting() {
        deposits.stopAsking();
        if (inheritance != null) {
            inheritance.abandon();
            inheritance = null;
        }
    }

    private Runnable ifCurrent(Runnable task) {
        int began = attempt.get();
        return () -> {
            if (attempt.get() == began) {
                task.run();
            }
        };
    }

    /** A replica that was still starting when it moved away has only its folder to give. */
    private void bequeathFolder() {
        if (bequests.isDue()) {
            onDisk(() -> folder.load(true, () -> {}), stored -> {
                bequests.leave(stored);
                bequests.offerAsLeaver();
            });
        }
    }

    /** Work that failed is tried again later, and must not touch the folder once a later attempt has it. */
    private <T> void onDisk(Supplier<T> work, Consumer<T> then) {
        int began = attempt.get();
        diskWorker.get(
                () -> attempt.get() == began ? Optional.of(work.get()) : Optional.<T>empty(),
                result -> result.filter(done -> attempt.get() == began).ifPresent(then));
    }

    private void judge(Found found) {
        StoredLog stored = found.stored;
        if (found.testimony != null && found.testimony.vouchesFor(stored, group.rank())) {
            group.count(ReplicationEvent.REJOINED_ON_WITNESS);
            ReplicaCopy copy = withSnapshotTerm(stored.copy());
            install(copy, stored, serial -> {
                join(copy.log(), serial);
                replica.servePeers();
            });
            return;
        }
        Heir heir = Heir.notedBy(witness);
        if (heir != null && isNewcomer(heir, found)) {
            waitingFor = "the log of the shard's former replicas";
            inheritance = new Inheritance(group, port, copies, heir, bequest -> inherited(bequest, stored));
            if (heir.hasSpoken()) {
                inheritance.start(() -> {});
                recover(found);
            } else {
                inheritance.start(() -> recover(found));
            }
        } else {
            recover(found);
            deposits.askBack(testimony -> witnessReturned(testimony, found));
        }
    }

    private void witnessReturned(Witness.Testimony testimony, Found found) {
        // With five replicas, a keeper can miss the recovery that ended the deposit's life.
        boolean outlived = found.testimony != null && found.testimony.generation() > testimony.generation();
        if (outlived || recovery == null || recovery.hasPromised() || witness.isLasting()) {
            return;
        }
        if (!testimony.vouchesFor(found.stored, group.rank())) {
            deposits.hold(testimony); // The right volume may yet be mounted.
        } else {
            LOG.info("Shard {}: a peer has kept its witness, which vouches for its disk", group.shard());
            group.count(ReplicationEvent.WITNESS_RETURNED);
            attempt.incrementAndGet();
            giveUpJoining();
            waitingFor = "its log to be read";
            // On the loop, so that a late write cannot undo the retirement of this life.
            witness.write(testimony);
            load();
        }
    }

    private boolean isNewcomer(Heir heir, Found found) {
        return heir.epoch() == group.placement().epoch()
                && found.testimony == null
                && group.placement().joining().contains(group.self());
    }

    private void recover(Found found) {
        LOG.info("Shard {}: asking its other replicas before it joins, because {}", group.shard(), suspicion(found));
        newRecovery(found.stored, found.stored).start();
    }

    /** It may come late, while a recovery waits for a replica that is down. */
    private void inherited(Inheritance.Bequest bequest, StoredLog before) {
        Heir heir = Heir.notedBy(witness);
        if (heir != null && !heir.hasSpoken() && bequest.mayGoOn()) {
            giveUpJoining();
            newRecovery(new StoredLog(bequest.copy(), 0, StoredLog.Condition.INTACT), before)
                    .carryOn();
        } else if (before.condition() == StoredLog.Condition.EMPTY) {
            if (recovery == null) {
                recover(new Found(before, null));
            }
            recoverFromBequestIfNeeded(bequest, before);
        }
    }

    /**
     * An empty newcomer counts as a lost disk. If that is one too many, it starts again with the bequest in its folder, as if
     * an operator had put its rank's disk back.
     */
    private void recoverFromBequestIfNeeded(Inheritance.Bequest bequest, StoredLog before) {
        Heir heir = Heir.notedBy(witness);
        if (heir == null || inheritance == null || recovery == null) {
            return;
        }
        if (!recovery.awaitsAVouch()) {
            group.loop().schedule(group.beatNs(), ifCurrent(() -> recoverFromBequestIfNeeded(bequest, before)));
        } else if (heir.directlyFollows(bequest.generation())) {
            LOG.info("Shard {}: recovering with the log of its former replicas, which came late", group.shard());
            attempt.incrementAndGet();
            giveUpJoining();
            waitingFor = "its log to be written";
            onDisk(() -> folder.install(bequest.copy(), before.serial()), serial -> load());
        }
    }

    private Recovery newRecovery(StoredLog own, StoredLog onDisk) {
        waitingFor = "";
        Recovery begun = new Recovery(group, port, copies, own, witness, copy -> recovered(copy, onDisk));
        recovery = begun;
        replica.servePeers();
        return begun;
    }

    private String suspicion(Found found) {
        if (found.stored.condition() == StoredLog.Condition.EMPTY) {
            return "its folder is empty";
        } else if (found.stored.condition() == StoredLog.Condition.DAMAGED) {
            group.count(ReplicationEvent.LOG_DAMAGED);
            return "its files are damaged, or are marked as restored";
        } else if (found.testimony == null) {
            return "this is its first start since the machine's";
        }
        group.count(ReplicationEvent.DISK_BEHIND_WITNESS);
        return "its disk is not as it last left it";
    }

    /** A snapshot can reach the disk before its term does. No vote left in that term, and none needs to. */
    private ReplicaCopy withSnapshotTerm(ReplicaCopy copy) {
        HardState hardState = copy.log().hardState();
        int term = copy.log().last().term();
        return term > hardState.term() ? copy.with(hardState.withVote(term, group.self())) : copy;
    }

    private void recovered(ReplicaCopy copy, StoredLog before) {
        stopInheriting();
        install(
                copy,
                before,
                serial -> join(copy.log().with(Objects.requireNonNull(recovery).hardState()), serial));
    }

    private void install(ReplicaCopy copy, StoredLog before, Consumer<Long> then) {
        waitingFor = "its log to be written";
        onDisk(() -> folder.install(copy, before.serial()), serial -> {
            if (copy.snapshot().exists() || machineIsUsed) {
                machine.restore(copy.snapshot().state());
            }
            machineIsUsed = true;
            then.accept(serial);
        });
    }

    private void join(LogBatch installed, long serial) {
        Recovery finished = recovery;
        recovery = null;
        replica.join(installed, serial, finished);
    }
}
