package io.crossvenue.core.desk;

/**
 * A revision's number, and a hash that chains it to every revision before it. The number alone is not enough: a shard 0
 * that was restored from a backup gives its next revision a number that others already hold.
 */
public record DeskVersion(int revision, long hash) {
    /** Before the first revision. Its hash is not 0, which stands for no hash. */
    public static final DeskVersion NONE = new DeskVersion(0, 1);

    /** How operators name a copy of a forked desk. */
    public String id() {
        return revision + "-" + Long.toHexString(hash >>> Integer.SIZE);
    }

    /**
     * The hash covers what identifies a revision: its random token, its time and its author. It leaves out the change,
     * whose encoding may differ between releases. Stored data depends on this, so it may never change.
     */
    DeskVersion next(Revision next) {
        long mixed = hash;
        for (long part : new long[] {
            next.number(), next.token(), next.atMicros(), next.by().hashCode()
        }) {
            mixed = mix(mixed + part);
        }
        return new DeskVersion(next.number(), mixed | 1);
    }

    /** SplitMix64's finaliser. It guards against accidents: those who could forge a revision are trusted anyway. */
    private static long mix(long value) {
        long first = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        long second = (first ^ (first >>> 27)) * 0x94D049BB133111EBL;
        return second ^ (second >>> 31);
    }
}
