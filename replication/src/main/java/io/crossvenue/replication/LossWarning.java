package io.crossvenue.replication;

/**
 * A recovery's finding that the log may lack entries that were once committed. Every replica keeps the newest of each
 * kind for good, and every leader is told. So a state machine records, for each kind, the highest serial that it has
 * reacted to.
 *
 * @param serial higher than that of any earlier warning of this kind, and at least the generation for the time on
 *     which the replicas' clocks agreed, so it tells when it was raised
 * @param text what happened and what may be missing, for an operator, in that order
 */
public record LossWarning(Kind kind, long serial, String text) {
    /** The last sentence. Of an unwitnessed start it says only where the log ended, so each replica's warning has the same. */
    public String whatIsMissing() {
        return text.substring(text.lastIndexOf(". ") + 1).strip();
    }

    /** How much is known. */
    public enum Kind {
        /**
         * A majority started with nothing to show that their disks were current, as after a power cut or {@code init}.
         * If those disks were restored from backups, replication cannot tell.
         */
        UNWITNESSED_START,
        /** An operator has vouched, and so accepted a loss that is proven or likely. */
        LOSS
    }
}
