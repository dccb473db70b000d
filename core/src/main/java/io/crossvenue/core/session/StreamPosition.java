package io.crossvenue.core.session;

/** Where a stream of a trader's orders stands on one shard: after a version, or else as given here. Cursors store these. */
public final class StreamPosition {
    /** Whatever is in memory. */
    public static final long FROM_NOW = -1;

    private StreamPosition() {}

    /** For a stream cut short in its opening: as {@link #FROM_NOW}, plus all that ended since this version. */
    public static long openingSince(long version) {
        return FROM_NOW - 1 - version;
    }

    /** The version after which stored orders are wanted too. */
    public static long storedAfter(long position) {
        if (position == FROM_NOW) {
            return Long.MAX_VALUE;
        }
        return position < FROM_NOW ? FROM_NOW - 1 - position : position;
    }

    /** An opening that gives all that either position would. */
    static long covering(long one, long other) {
        long version = Math.min(storedAfter(one), storedAfter(other));
        return version == Long.MAX_VALUE ? FROM_NOW : openingSince(version);
    }
}
