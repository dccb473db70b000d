package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.log.LogBatch;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.log.WitnessNote;
import io.crossvenue.replication.peer.PeerPort;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a replica gives to the {@link Inheritance} of each newcomer after a step of a move. A leaver gives its own life, and
 * a replica that stays gives its log to each rank that was added.
 *
 * <p>Each bequest goes only to the first heir that asks, since a later one may have forgotten what the first has promised.
 * The heirs' names are noted beside the witness. So a restart loses no bequest, and a restored disk cannot give one twice.
 */
public final class Bequests {
    private final ReplicaGroup group;
    private final PeerPort port;
    private final Witness witness;
    private final WitnessNote note;
    private final List<RecoveryResponder> offered = new ArrayList<>();
    private @Nullable Will will;

    /**
     * The replica's place in one epoch.
     *
     * @param formerReplicas how many the shard had in the last epoch in which this life voted
     * @param heirs by rank, the name of the heir that has asked, or 0
     * @param last the state in which the replica left the shard; null while it stays
     */
    private record Will(
            long epoch,
            int rank,
            int formerReplicas,
            List<Long> heirs,
            @Nullable DurableState last) {}

    public Bequests(ReplicaGroup group, PeerPort port, Witness witness) {
        this.group = group;
        this.port = port;
        this.witness = witness;
        note = witness.note("will");
        will = note.read(this::read);
    }

    /** Giver and heir must agree on whether the rank is new, since that decides how many givers it takes. */
    static String service(ReplicaGroup group, int formerReplicas, int rank) {
        return group.serviceOfEpoch("bequest-" + formerReplicas + "-" + rank);
    }

    /** Call it before a new life first votes. An earlier life may have had heirs in this epoch, so this one has none. */
    public void beginLife() {
        // A shard with one replica never moves.
        if (!group.others().isEmpty()) {
            draw(group.rank(), group.routers().size(), null);
        }
    }

    /**
     * Call it whenever a replica begins to vote in a process or in an epoch.
     *
     * @param state tells the replica's state once that is synced
     */
    public void offerAsVoter(Consumer<Consumer<DurableState>> state) {
        Will known = will;
        if (known == null || known.last != null || known.rank != group.rank()) {
            beginLife();
            return;
        }
        Will now = isDue() ? draw(known.rank, known.heirs.size(), null) : known;
        if (now.epoch == epoch()) {
            IntStream.range(now.formerReplicas, now.heirs.size()).forEach(added -> offer(now, added, state));
        }
    }

    /** Call it when the router starts. A reboot has lost the will, but no step that the disk has yet to hear of has an heir. */
    public void renewAfterAReboot() {
        if (will == null) {
            beginLife();
        }
    }

    /** Whether the replica last voted before the shard's newest step, and has not yet left. */
    public boolean isDue() {
        return will != null && will.last == null && will.epoch < epoch();
    }

    /** Ends the life of a replica that has moved away. Its state must be synced, and must never change again. */
    public void leave(DurableState last) {
        Will known = will;
        if (known != null && isDue()) {
            witness.retire();
            draw(known.rank, known.heirs.size(), last);
        }
    }

    /** The same, for a replica that was not running at the step. It leaves nothing if its log is known to be short. */
    public void leave(StoredLog stored) {
        Witness.Testimony testimony = witness.read();
        LogBatch log = stored.copy().log();
        if (will == null) {
            return;
        }
        long generation = log.hardState().generation(will.rank);
        if (testimony != null && testimony.vouchesFor(stored, will.rank)) {
            leave(DurableState.voting(generation, log.hardState(), log.last()));
        } else if (testimony == null && stored.condition() == StoredLog.Condition.INTACT) {
            leave(DurableState.unwitnessed(generation, log.hardState(), log.last(), stored.condition()));
        }
    }

    /** Returns whether the replica left at the shard's newest step, and so has a life to give. */
    public boolean offerAsLeaver() {
        Will known = will;
        DurableState last = known == null ? null : known.last;
        if (known == null || last == null || known.epoch != epoch()) {
            return false;
        }
        if (offered.isEmpty()) {
            offer(known, known.rank, reply -> reply.accept(last));
        }
        return true;
    }

    /** For a replica that has left, once its heir has joined. */
    public void discard() {
        note.delete();
    }

    /** Call it before the group changes its epoch. */
    public void withdraw() {
        offered.forEach(RecoveryResponder::close);
        offered.clear();
    }

    private void offer(Will from, int rank, Consumer<Consumer<DurableState>> state) {
        String service = service(group, from.formerReplicas, rank);
        offered.add(RecoveryResponder.serve(group, port, service, (router, question, reply) -> {
            if (from.heirs.get(rank) == 0) {
                from.heirs.set(rank, question.claim());
                write(from);
            }
            if (from.heirs.get(rank) == question.claim()) {
                state.accept(reply);
            }
        }));
    }

    private Will draw(int rank, int formerReplicas, @Nullable DurableState last) {
        List<Long> heirs = new ArrayList<>(Collections.nCopies(group.routers().size(), 0L));
        Will drawn = new Will(epoch(), rank, formerReplicas, heirs, last);
        write(drawn);
        will = drawn;
        return drawn;
    }

    private long epoch() {
        return group.placement().epoch();
    }

    private void write(Will written) {
        byte[] last = written.last == null ? new byte[0] : new RecoveryResponse(0, 0, written.last).encode();
        note.write((3 + written.heirs.size()) * Long.BYTES + last.length, to -> {
            to.putLong(written.epoch)
                    .putInt(written.rank)
                    .putInt(written.formerReplicas)
                    .putInt(written.heirs.size());
            written.heirs.forEach(to::putLong);
            BinaryFields.putBytes(to, last);
        });
    }

    private Will read(ByteBuffer from) {
        long epoch = from.getLong();
        int rank = from.getInt();
        int formerReplicas = from.getInt();
        List<Long> heirs = new ArrayList<>(
                Stream.generate(from::getLong).limit(from.getInt()).toList());
        byte[] last = BinaryFields.bytes(from);
        return new Will(
                epoch,
                rank,
                formerReplicas,
                heirs,
                last.length == 0
                        ? null
                        : RecoveryResponse.decode(last, group.membership().replicas())
                                .durableState());
    }
}
