package io.crossvenue.replication;

import java.util.List;

/** This router's member of one shard's Raft group. Used only on the shard's loop. */
public interface Replica {
    /**
     * Appends an entry, if this replica still leads in that term. A term's proposals commit in order with no holes: if
     * one cannot be appended, none after it is, and {@link StateMachine#stopLeading} follows. Entries are 1 byte to 16
     * MiB long. The state machine is never called from inside this call.
     */
    void propose(long term, byte[] entry);

    /**
     * Runs the task once a majority has shown that this replica still led in that term at some time after this call,
     * and all that was committed by then has been applied. If leadership ends first, the task never runs.
     */
    void confirmLeader(long term, Runnable task);

    /** If this replica leads, tells the follower that {@link #handOver} would choose to {@linkplain StateMachine#mayLeadSoon get ready}. */
    void announceHandOver();

    /** Asks the {@linkplain StateMachine#fitness fittest} caught-up follower to take over, if this replica leads. */
    void handOver();

    /** The same, but to that router if it keeps up. */
    void handOverTo(int successor);

    /** The same, to the next by rank that keeps up. So replicas that cannot lead do not pass the lead back and forth. */
    void passOn();

    /** The same, but only to a follower that is fitter than this replica. Returns whether a handover has begun. */
    boolean handOverToFitter();

    /** Ends the term at once, if this replica still leads in it. {@link StateMachine#stopLeading} follows. */
    void stepDown(long term);

    /**
     * The state machine's state is wrong. The replica leaves Raft, gives up its snapshot, and recovers from the others,
     * which ends in {@link StateMachine#restore}. A lone replica has no one to recover from, and carries on.
     */
    void rebuild(String why);

    /**
     * The operator's word that a router, or what was on its disk, is gone for good, so that a recovery stops waiting for
     * it. Naming this router itself accepts the loss of whatever the disks that answer no longer hold.
     */
    void vouchWithout(int router);

    /**
     * The newest warning of each kind about the log's history. From {@link StateMachine#startLeading} on, it includes all
     * that the replicas which elected this one knew.
     */
    List<LossWarning> lossWarnings();

    ReplicaStatus status();

    /** Whether the router, which may be this one, has lately been far behind its work. */
    boolean isOverloaded(int router);

    /** For how long followers would now bear with this replica, if it led and its thread were blocked. */
    long silenceBorneNs();

    /** The {@linkplain ShardPlacement#epoch epoch} by whose routers it counts. */
    long epoch();

    /**
     * Whether restored routers may have gone on with this shard while this process stood still. Its leader should propose nothing
     * meanwhile. It ends within about a second, or the replica stops.
     */
    default boolean mayHaveRivals() {
        return false;
    }
}
