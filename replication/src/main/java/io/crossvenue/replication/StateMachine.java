package io.crossvenue.replication;

import java.util.function.Supplier;

/** What a shard replicates. Every call comes on the shard's loop. */
public interface StateMachine {
    /** A committed entry, with the term in which it was proposed. Entries are applied again after a restart. */
    void apply(long term, byte[] entry);

    /** Captures the state quickly. The supplier does the slow encoding, later and on any thread. */
    Supplier<byte[]> snapshot();

    /**
     * Replaces the state, by the first state of all if the snapshot has no bytes. It goes back in history when a replica
     * recovers without a restart. Never called between {@link #startLeading} and {@link #stopLeading}.
     */
    void restore(byte[] snapshot);

    /** What the state machine lacks before it can serve, for the replica's status; empty if nothing. It may still vote. */
    default String waitingFor() {
        return "";
    }

    /** This replica is about to be asked to lead. It may not come to that. */
    default void mayLeadSoon() {}

    /** This replica leads, and has applied every entry of earlier terms. Called at most once for a term. */
    void startLeading(long term);

    /** While this replica leads, {@link Replica#lossWarnings} has gained a newer one. */
    default void lossWarningsChanged() {}

    /** How well a router could serve as leader; higher is better. It guides handovers, and has no say in votes. */
    default int fitness(int router) {
        return 0;
    }

    /** Comes before any entry of a later term is applied. Proposals not yet applied may or may not commit. */
    void stopLeading();
}
