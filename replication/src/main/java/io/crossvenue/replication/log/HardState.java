package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a replica must remember besides its entries.
 *
 * @param vote the router that has its vote in this term, or {@link #NO_VOTE}
 * @param generations for each replica of the shard, itself included, the only one of its lives that counts. A replica
 *     begins a new generation each time that it recovers.
 * @param lossWarnings not read or written with the rest, because they go at the end of the enclosing record
 */
public record HardState(int term, int vote, List<Long> generations, LossWarnings lossWarnings) {
    public static final int NO_VOTE = -1;

    public HardState(int term, int vote, List<Long> generations) {
        this(term, vote, generations, LossWarnings.NONE);
    }

    public static HardState none(int replicas) {
        return new HardState(0, NO_VOTE, Collections.nCopies(replicas, 0L));
    }

    public static HardState read(ByteBuffer from, int replicas) {
        int term = BinaryFields.natural(from);
        int vote = from.getInt();
        BinaryFields.require(
                vote >= NO_VOTE && from.getInt() == replicas, "the vote or the number of replicas is wrong");
        return new HardState(
                term,
                vote,
                Stream.generate(() -> BinaryFields.naturalLong(from))
                        .limit(replicas)
                        .toList());
    }

    public void write(ByteBuffer to) {
        to.putInt(term).putInt(vote).putInt(generations.size());
        generations.forEach(to::putLong);
    }

    public int encodedBytes() {
        return 3 * Integer.BYTES + generations.size() * Long.BYTES;
    }

    public long generation(int rank) {
        return generations.get(rank);
    }

    public HardState withVote(int newTerm, int newVote) {
        return new HardState(newTerm, newVote, generations, lossWarnings);
    }

    public HardState withLossWarnings(LossWarnings more) {
        return new HardState(term, vote, generations, lossWarnings.merge(more));
    }

    /** Generations only rise. */
    public HardState withGeneration(int rank, long generation) {
        List<Long> raised = new ArrayList<>(generations);
        raised.set(rank, Math.max(generation(rank), generation));
        return new HardState(term, vote, List.copyOf(raised), lossWarnings);
    }
}
