package io.crossvenue.replication.node;

import io.crossvenue.replication.LossWarning;
import io.crossvenue.replication.Replica;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.StateMachine;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.copy.CopyServer;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.replication.placement.Rivals;
import io.crossvenue.replication.raft.PreferredLeader;
import io.crossvenue.replication.raft.RaftReplica;
import io.crossvenue.replication.recovery.Bequests;
import io.crossvenue.replication.recovery.DurableState;
import io.crossvenue.replication.recovery.Heir;
import io.crossvenue.replication.recovery.Inheritance;
import io.crossvenue.replication.recovery.Recovery;
import io.crossvenue.replication.recovery.RecoveryRequest;
import io.crossvenue.replication.recovery.RecoveryResponder;
import io.crossvenue.replication.recovery.WitnessDeposits;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica from its start: reads the disk, recovers unless a witness vouches for it, and then joins Raft. */
final class ShardReplica implements Replica, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);
    private static final int ENTRY_BYTES_MAX = 16 << 20;
    private static final String FINISHED_ORDERS = "the finished orders to be copied";

    private final ReplicaGroup group;
    private final PeerPort port;
    private final Rivals rivals;
    private final LogFolder folder;
    private final Witness witness;
    private final StateMachine machine;
    private final BooleanSupplier cold;
    private final LongConsumer syncTimes;
    private final DiskWorker diskWorker;
    private final CopyClient copies;
    private final Bequests bequests;
    private final WitnessDeposits deposits;
    private String waitingFor = "its log to be read";
    private boolean machineIsUsed;
    private boolean stopped;
    private long declaredLoss;
    /** Rises when a start or a recovery is given up, so that nothing which was under way for it goes on. */
    private final AtomicInteger attempt = new AtomicInteger();

    private @Nullable RecoveryResponder responder;
    private @Nullable Inheritance inheritance;
    private @Nullable Recovery recovery;
    private @Nullable DurableLog log;
    private @Nullable RaftReplica raft;

    private record Found(StoredLog stored, Witness.@Nullable Testimony testimony) {}

    ShardReplica(
            ReplicaGroup group,
            PeerPort port,
            Rivals rivals,
            LogFolder folder,
            Witness witness,
            StateMachine machine,
            BooleanSupplier cold,
            LongConsumer syncTimes) {
        this.syncTimes = syncTimes;
        this.cold = cold;
        this.group = group;
        this.port = port;
        this.rivals = rivals;
        this.folder = folder;
        this.witness = witness;
        this.machine = machine;
        this.deposits = new WitnessDeposits(group, port, witness);
        this.bequests = new Bequests(group, port, witness);
        this.diskWorker = new DiskWorker(group.host(), group.loop(), "files-" + group.shard());
        this.copies = new CopyClient(group, port, folder.format(), diskWorker);
    }

    void start() {
        CopyServer.serve(group, port, folder, diskWorker);
        deposits.serve();
        load();
        port.placement().follow(group.loop(), placement -> place(placement.shard(group.shard())));
    }

    /** A replica that votes and keeps its rank carries on. Any other starts again in the new epoch, if it has a place there. */
    private void place(ShardPlacement newer) {
        if (newer.epoch() == group.placement().epoch()) {
            group.place(newer);
            return;
        }
        bequests.withdraw();

        if (raft != null && newer.routers().indexOf(group.self()) == group.rank()) {
            stopServingPeers();
            group.place(newer);
            raft.regroup();
            servePeers();
            bequests.offerAsVoter(this::tellState);
            return;
        }
        if (raft != null) {
            leaveRaft(() -> {});
        } else if (log == null) {
            loadAfresh();
        }
        group.place(newer);
    }

    /** Stops the replica for as long as there are {@link Rivals}. Any thread may call it. */
    void heedRivals() {
        group.loop().execute(() -> {
            if (rivals.waitingFor(group.shard()).isEmpty()) {
                return;
            }
            if (raft != null) {
                startAgain("other routers have gone on with another history", () -> {});
            } else if (log == null && group.rank() >= 0) {
                loadAfresh();
            }
        });
    }

    private void loadAfresh() {
        attempt.incrementAndGet();
        giveUpJoining();
        group.loop().execute(ifCurrent(this::load));
    }

    private void giveUpJoining() {
        stopServingPeers();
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

    /** Any thread may call it. */
    void vouchSoon(int gone) {
        group.loop().execute(() -> vouchWithout(gone));
    }

    /** Any thread may call it. */
    void processSilent(int router, long forNs) {
        group.loop().execute(() -> {
            if (raft != null) {
                raft.processSilent(router, forNs);
            }
        });
    }

    private void load() {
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
        Optional<String> obstacle = port.isAskingEarlierRouters()
                ? Optional.of("word of whether the earlier routers were restored")
                : rivals.waitingFor(group.shard());
        if (obstacle.isPresent()) {
            waitingFor = obstacle.get();
            group.loop().schedule(group.beatNs(), ifCurrent(this::load));
            return;
        }
        waitingFor = "its log to be read";
        boolean hasPeers = !group.others().isEmpty();
        onDisk(
                () -> new Found(
                        folder.load(hasPeers, () -> group.count(ReplicationEvent.TORN_TAIL_CUT)), witness.read()),
                this::judge);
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

    @Override
    public void propose(long term, byte[] entry) {
        if (entry.length == 0 || entry.length > ENTRY_BYTES_MAX) {
            throw new IllegalArgumentException("an entry is 1 byte to 16 MiB long, not " + entry.length + " bytes");
        }
        if (raft != null) {
            raft.propose(term, entry);
        }
    }

    @Override
    public void confirmLeader(long term, Runnable task) {
        if (raft != null) {
            raft.confirmLeader(term, task);
        }
    }

    @Override
    public void announceHandOver() {
        if (raft != null) {
            raft.announceHandOver();
        }
    }

    @Override
    public void handOver() {
        if (raft != null) {
            raft.handOver();
        }
    }

    @Override
    public void handOverTo(int successor) {
        if (raft != null) {
            raft.handOverTo(successor);
        }
    }

    @Override
    public void passOn() {
        if (raft != null) {
            raft.passOn();
        }
    }

    @Override
    public void stepDown(long term) {
        if (raft != null) {
            raft.stepDown(term);
        }
    }

    @Override
    public void rebuild(String why) {
        RaftReplica distrusted = raft;
        group.loop().execute(() -> {
            if (distrusted != null && distrusted.equals(raft) && !group.others().isEmpty()) {
                startAgain(why, folder::setSnapshotAside);
            }
        });
    }

    @Override
    public boolean handOverToFitter() {
        return raft != null && raft.handOverToFitter();
    }

    @Override
    public void vouchWithout(int router) {
        if (recovery != null) {
            recovery.vouchWithout(router);
        }
    }

    @Override
    public List<LossWarning> lossWarnings() {
        return log == null ? List.of() : log.hardState().lossWarnings().newest();
    }

    @Override
    public boolean isOverloaded(int router) {
        return (router == group.self() ? port.strain().ownNs() : port.strain().ofNs(router)) >= group.beatNs();
    }

    @Override
    public long epoch() {
        return group.placement().epoch();
    }

    @Override
    public ReplicaStatus status() {
        if (raft != null) {
            return raft.status();
        }
        String step = waitingFor.isEmpty() && recovery != null ? recovery.waitingFor() : waitingFor;
        if (step.equals(FINISHED_ORDERS) && !machine.waitingFor().isEmpty()) {
            step = machine.waitingFor();
        }
        String trouble = log == null ? diskWorker.trouble() : log.trouble();
        return new ReplicaStatus("recovering", 0, -1, 0, false, trouble.isEmpty() ? step : trouble);
    }

    @Override
    public void close() {
        witness.close();
        if (log != null) {
            log.close();
        }
    }

    private void judge(Found found) {
        StoredLog stored = found.stored;
        if (found.testimony != null && found.testimony.vouchesFor(stored, group.rank())) {
            group.count(ReplicationEvent.REJOINED_ON_WITNESS);
            ReplicaCopy copy = withSnapshotTerm(stored.copy());
            install(copy, stored, serial -> {
                join(copy.log(), serial);
                servePeers();
            });
            return;
        }
        Heir heir = Heir.notedBy(witness);
        if (heir != null && isNewcomer(heir, found)) {
            waitingFor = "the log of the shard's former replicas";
            inheritance = new Inheritance(group, port, copies, heir, copy -> inherited(copy, stored));
            inheritance.start(() -> recover(found));
        } else {
            recover(found);
            deposits.askBack(testimony -> witnessReturned(testimony, stored));
        }
    }

    private void witnessReturned(Witness.Testimony testimony, StoredLog stored) {
        if (recovery != null
                && !recovery.hasSpoken()
                && !witness.isLasting()
                && testimony.vouchesFor(stored, group.rank())) {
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

    /** Any thread may call it. */
    CompletableFuture<Void> depositWitness() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        group.loop()
                .execute(() -> deposits.keeper()
                        .filter(keeper -> raft != null && !group.placement().isMoving())
                        .ifPresentOrElse(
                                keeper -> {
                                    attempt.incrementAndGet();
                                    stopped = true;
                                    leaveRaft(
                                            () -> {}, last -> deposits.leave(keeper, last, () -> done.complete(null)));
                                },
                                () -> done.complete(null)));
        return done;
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
    private void inherited(ReplicaCopy copy, StoredLog before) {
        if (recovery == null || !recovery.hasSpoken()) {
            giveUpJoining();
            newRecovery(new StoredLog(copy, 0, StoredLog.Condition.INTACT), before)
                    .carryOn();
        }
    }

    private Recovery newRecovery(StoredLog own, StoredLog onDisk) {
        waitingFor = "";
        Recovery begun = new Recovery(group, port, copies, own, witness, copy -> recovered(copy, onDisk));
        recovery = begun;
        servePeers();
        return begun;
    }

    private String suspicion(Found found) {
        if (found.stored.condition() == StoredLog.Condition.EMPTY) {
            return "its folder is empty";
        } else if (found.stored.condition() == StoredLog.Condition.DAMAGED) {
            group.count(ReplicationEvent.LOG_DAMAGED);
            return "its files are damaged";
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
        install(copy, before, serial -> {
            waitingFor = FINISHED_ORDERS;
            Runnable joinNow = ifCurrent(
                    () -> join(copy.log().with(Objects.requireNonNull(recovery).hardState()), serial));
            machine.completeRecovery(() -> group.loop().execute(joinNow));
        });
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

    /** The log's first write is what makes the witness. */
    private void join(LogBatch installed, long serial) {
        declaredLoss = recovery == null ? 0 : recovery.declaredLoss();
        if (recovery != null) {
            bequests.beginLife();
        }
        bequests.offerAsVoter(this::tellState);
        recovery = null;
        log = new DurableLog(group, folder, diskWorker, witness, installed, serial);
        log.onSyncTimed(syncTimes);
        // Until the witness exists the replica has promised nothing, so after a restart it may inherit again.
        log.whenDurable(() -> Heir.renounce(witness));
        raft = new RaftReplica(
                group, port, folder, diskWorker, log, installed, machine, new PreferredLeader(group, cold));
        raft.start(installed.commitIndex(), () -> {
            group.count(ReplicationEvent.SUPERSEDED);
            startAgain(
                    "another process has taken the place of router " + group.self() + ", or it was vouched away",
                    () -> {});
        });
    }

    /** Leaves Raft, and does what a new process would do with no witness to vouch for it. */
    private void startAgain(String why, Runnable onDisk) {
        LOG.error("Shard {}: leaving its group to recover, because {}", group.shard(), why);
        bequests.withdraw();
        leaveRaft(onDisk);
    }

    private void leaveRaft(Runnable onDisk) {
        leaveRaft(onDisk, last -> {});
    }

    /** @param whenRetired told what the witness said before it was retired, unless it said nothing */
    private void leaveRaft(Runnable onDisk, Consumer<Witness.Testimony> whenRetired) {
        RaftReplica leaving = Objects.requireNonNull(raft);
        DurableLog written = Objects.requireNonNull(log);
        raft = null;
        waitingFor = "its log to be read";
        leaving.stop();
        stopServingPeers();
        // In a later turn, when the group has its new placement.
        written.whenDurable(() -> group.loop().execute(() -> {
            written.close();
            log = null;
            Optional<Witness.Testimony> last = Optional.ofNullable(witness.read());
            witness.retire();
            last.ifPresent(whenRetired);
            if (group.rank() < 0) {
                bequests.leave(DurableState.of(written));
                bequests.offerAsLeaver();
            }
            diskWorker.run(onDisk, ifCurrent(this::load));
        }));
    }

    private void servePeers() {
        responder = RecoveryResponder.serve(group, port, this::answer);
    }

    private void stopServingPeers() {
        if (responder != null) {
            responder.close();
            responder = null;
        }
    }

    private void answer(int router, RecoveryRequest question, Consumer<DurableState> reply) {
        if (question.claim() > 0) {
            WitnessDeposits.dropAll(group, witness);
        }
        if (recovery != null) {
            recovery.answer(router, question, reply);
        } else if (raft != null && log != null) {
            raft.supersede(router, question.claim());
            tellState(reply);
            raft.supersede(group.self(), question.yours());
        }
    }

    private void tellState(Consumer<DurableState> reply) {
        if (raft != null && log != null) {
            DurableState durableState = DurableState.of(log).declaring(declaredLoss);
            log.whenDurable(() -> reply.accept(durableState));
        }
    }
}
