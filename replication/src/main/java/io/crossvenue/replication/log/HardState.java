package io.crossvenue.replication.log;

import io.crossvenue.replication.Membership;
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

    /** The shard began with this many replicas, and may have more now. */
    public static HardState read(ByteBuffer from, int replicas) {
        int term = BinaryFields.natural(from);
        int vote = from.getInt();
        int count = from.getInt();
        BinaryFields.require(
                vote >= NO_VOTE && count >= replicas && count <= Membership.ROUTERS_MAX,
                "the vote or the number of replicas is wrong");
        return new HardState(
                term,
                vote,
                Stream.generate(() -> BinaryFields.naturalLong(from))
                        .limit(count)
                        .toList());
    }

    public void write(ByteBuffer to) {
        to.putInt(term).putInt(vote).putInt(generations.size());
        generations.forEach(to::putLong);
    }

    public int encodedBytes() {
        return 3 * Integer.BYTES + generations.size() * Long.BYTES;
    }

    /** 0 for a rank of which nothing is known. */
    public long generation(int rank) {
        return rank >= 0 && rank < generations.size() ? generations.get(rank) : 0;
    }

    public HardState withVote(int newTerm, int newVote) {
        return new HardState(newTerm, newVote, generations, lossWarnings);
    }

    public HardState withLossWarnings(LossWarnings more) {
        return withOnly(lossWarnings.merge(more));
    }

    public HardState withOnly(LossWarnings kept) {
        return new HardState(term, vote, generations, kept);
    }

    /** Generations only rise. */
    public HardState withGeneration(int rank, long generation) {
        List<Long> raised = new ArrayList<>(generations);
        while (raised.size() <= rank) {
            raised.add(0L);
        }
        raised.set(rank, Math.max(generation(rank), generation));
        return new HardState(term, vote, List.copyOf(raised), lossWarnings);
    }
}
