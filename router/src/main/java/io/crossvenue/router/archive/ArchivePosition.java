package io.crossvenue.router.archive;

/**
 * Where a store stands. It is written with every batch.
 *
 * @param through every order through this version has been stored, or skipped as too old, and is in the holdings
 * @param wholeAfter no order is missing between this version and {@code through}
 * @param removedThrough no order is left through this version
 * @param clockMillis how long routers have had the store open, which is the only clock that ages its orders
 * @param lostThrough where the last gap ends that an operator accepted here; 0 if there is none
 */
record ArchivePosition(long through, long wholeAfter, long removedThrough, long clockMillis, long lostThrough) {
    static final ArchivePosition NEW = new ArchivePosition(0, 0, 0, 0, 0);

    ArchivePosition storedThrough(long version) {
        return new ArchivePosition(Math.max(through, version), wholeAfter, removedThrough, clockMillis, lostThrough);
    }

    ArchivePosition skippedThrough(long version) {
        return version <= through
                ? this
                : new ArchivePosition(version, version, removedThrough, clockMillis, lostThrough);
    }

    ArchivePosition withoutThrough(long version) {
        return new ArchivePosition(through, Math.max(wholeAfter, version), version, clockMillis, lostThrough);
    }

    ArchivePosition withLossThrough(long version) {
        return version <= through ? this : new ArchivePosition(version, version, removedThrough, clockMillis, version);
    }

    ArchivePosition later(long millis) {
        return new ArchivePosition(through, wholeAfter, removedThrough, clockMillis + millis, lostThrough);
    }
}
