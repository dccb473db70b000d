package io.crossvenue.router.archive;

import java.util.Objects;

/**
 * Where a store stands. It is written with every batch.
 *
 * @param through every order through this version has been stored, or skipped as too old, and is in the holdings
 * @param wholeAfter no order is missing between this version and {@code through}
 * @param removedThrough no order is left through this version
 * @param clockMillis how long routers have had the store open, which is the only clock that ages its orders
 * @param lostThrough where the last gap ends that an operator accepted, here or where the orders were copied from; 0 if there is none
 * @param highestRemoved no order with a higher number has been removed or skipped
 * @param removedDeadlineMicros no order that has been removed for its age, here or elsewhere, had a later deadline for its entry
 */
record ArchivePosition(
        long through,
        long wholeAfter,
        long removedThrough,
        long clockMillis,
        long lostThrough,
        long highestRemoved,
        long removedDeadlineMicros,
        Removals removals) {
    static final ArchivePosition NEW = new ArchivePosition(0, 0, 0, 0, 0, 0, 0, Removals.NONE);
    private static final long UNKNOWN = Long.MAX_VALUE;

    ArchivePosition {
        // An earlier release's store lacks these. No order's number is above its version.
        highestRemoved = highestRemoved == 0 ? wholeAfter : highestRemoved;
        removedDeadlineMicros = removedDeadlineMicros == 0 && wholeAfter > 0 ? UNKNOWN : removedDeadlineMicros;
        removals = Objects.requireNonNullElse(removals, Removals.untimed(wholeAfter));
    }

    ArchivePosition knowingOfLoss(long version) {
        return new ArchivePosition(
                through,
                wholeAfter,
                removedThrough,
                clockMillis,
                Math.max(lostThrough, version),
                highestRemoved,
                removedDeadlineMicros,
                removals);
    }

    ArchivePosition storedThrough(long version) {
        return endingAt(Math.max(through, version));
    }

    ArchivePosition endingAt(long version) {
        return new ArchivePosition(
                version,
                wholeAfter,
                removedThrough,
                clockMillis,
                lostThrough,
                highestRemoved,
                removedDeadlineMicros,
                removals);
    }

    ArchivePosition skippedThrough(long version, long highestNumber, long deadlineMicros, Removals skipped) {
        return version <= through
                ? this
                : new ArchivePosition(
                        version,
                        version,
                        removedThrough,
                        clockMillis,
                        lostThrough,
                        Math.max(highestRemoved, highestNumber),
                        latestWith(deadlineMicros),
                        removals.and(skipped));
    }

    ArchivePosition withoutThrough(long version, long highestNumber, long deadlineMicros, Removals all) {
        return new ArchivePosition(
                through,
                Math.max(wholeAfter, version),
                version,
                clockMillis,
                lostThrough,
                Math.max(highestRemoved, highestNumber),
                latestWith(deadlineMicros),
                all);
    }

    /** The lost orders' deadlines are left out, because the venues' lists name those orders. */
    ArchivePosition withLossThrough(long version) {
        return version <= through
                ? this
                : new ArchivePosition(
                        version,
                        version,
                        removedThrough,
                        clockMillis,
                        version,
                        Math.max(highestRemoved, version),
                        latestWith(0),
                        removals.and(Removals.untimed(version)));
    }

    /** Removals whose deadlines are unknown are taken to reach up to the time at which that is first noticed. */
    ArchivePosition later(long millis, long wallMicros) {
        return new ArchivePosition(
                through,
                wholeAfter,
                removedThrough,
                clockMillis + millis,
                lostThrough,
                highestRemoved,
                removedDeadlineMicros == UNKNOWN ? wallMicros : removedDeadlineMicros,
                removals);
    }

    /** Never 0, which would read as unknown. */
    private long latestWith(long deadlineMicros) {
        return Math.max(1, Math.max(removedDeadlineMicros, deadlineMicros));
    }
}
