package io.crossvenue.router.archive;

/**
 * Where a store stands. It is written with every batch.
 *
 * @param through every order through this version has been stored, or skipped as too old, and is in the holdings
 * @param wholeAfter no order is missing between this version and {@code through}
 * @param removedThrough no order is left through this version
 * @param clockMillis how long routers have had the store open, which is the only clock that ages its orders
 * @param lostThrough where the last gap ends that an operator accepted here; 0 if there is none
 * @param highestRemoved no order with a higher number has been removed or skipped
 */
record ArchivePosition(
        long through, long wholeAfter, long removedThrough, long clockMillis, long lostThrough, long highestRemoved) {
    static final ArchivePosition NEW = new ArchivePosition(0, 0, 0, 0, 0, 0);

    ArchivePosition {
        // An earlier release's store lacks it. No order's number is above its version.
        highestRemoved = highestRemoved == 0 ? wholeAfter : highestRemoved;
    }

    ArchivePosition storedThrough(long version) {
        return new ArchivePosition(
                Math.max(through, version), wholeAfter, removedThrough, clockMillis, lostThrough, highestRemoved);
    }

    ArchivePosition skippedThrough(long version, long highestNumber) {
        return version <= through
                ? this
                : new ArchivePosition(
                        version,
                        version,
                        removedThrough,
                        clockMillis,
                        lostThrough,
                        Math.max(highestRemoved, highestNumber));
    }

    ArchivePosition withoutThrough(long version, long highestNumber) {
        return new ArchivePosition(
                through,
                Math.max(wholeAfter, version),
                version,
                clockMillis,
                lostThrough,
                Math.max(highestRemoved, highestNumber));
    }

    ArchivePosition withLossThrough(long version) {
        return version <= through
                ? this
                : new ArchivePosition(version, version, removedThrough, clockMillis, version, version);
    }

    ArchivePosition later(long millis) {
        return new ArchivePosition(
                through, wholeAfter, removedThrough, clockMillis + millis, lostThrough, highestRemoved);
    }
}
