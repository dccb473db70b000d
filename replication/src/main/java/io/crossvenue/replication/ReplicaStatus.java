package io.crossvenue.replication;

/**
 * Where a replica stands.
 *
 * @param role {@code leader}, {@code follower}, {@code candidate} or {@code recovering}
 * @param leader the router that it takes to lead, or -1
 * @param ready whether it is caught up and voting
 * @param waitingFor what keeps it from being ready, for an operator; empty if nothing does
 */
public record ReplicaStatus(String role, long term, int leader, long appliedIndex, boolean ready, String waitingFor) {
    /** What a leader waits for while it has not heard a majority lately, or can commit nothing. A cause may follow. */
    public static final String SILENT_MAJORITY = "an answer from a majority";

    /** How the words for a full, failing or hung disk begin. */
    public static final String OWN_DISK = "the disk";

    public boolean lacksMajority() {
        return waitingFor.startsWith(SILENT_MAJORITY);
    }

    public boolean waitsForItsDisk() {
        return waitingFor.startsWith(OWN_DISK);
    }

    /** Whether it is reading or copying its log, and lacks nothing that an operator could supply. */
    public boolean loading() {
        return role.equals("recovering") && !NextStep.isIn(waitingFor);
    }

    /** The same replica, not ready for this reason. */
    public ReplicaStatus unready(String reason) {
        return new ReplicaStatus(role, term, leader, appliedIndex, false, reason);
    }
}
