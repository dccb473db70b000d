package io.crossvenue.platform;

import java.util.random.RandomGenerator;

/**
 * What a path does to the bytes of a TCP connection, each way. Drills and the simulator use it to stand in for distance
 * and for packet loss.
 *
 * @param lossShare of the writes, each of which counts as one packet
 */
public record LinkQuality(long delayNs, double lossShare) {
    public static final LinkQuality PERFECT = new LinkQuality(0, 0);

    /** Linux waits at least this long before it sends a lone packet again. */
    private static final long RETRANSMISSION_NS = 200_000_000;

    /** Writes that are further apart than this are taken to wait for their answers, so nothing follows a lost one. */
    private static final long STREAM_GAP_NS = 5_000_000;

    public static LinkQuality ofMillis(double delayMs, double lossShare) {
        return new LinkQuality(Math.round(delayMs * 1e6), lossShare);
    }

    /** This stretch of a path, followed by another. */
    public LinkQuality then(LinkQuality next) {
        return new LinkQuality(delayNs + next.delayNs, 1 - (1 - lossShare) * (1 - next.lossShare));
    }

    /**
     * How long a write takes to arrive. A lost one is sent again a round trip after the next write, whose acknowledgement
     * shows the gap, or else after a timeout. The next write is taken to follow as soon as this one followed the last.
     */
    public long drawNs(RandomGenerator random, long sinceLastWriteNs) {
        boolean lost = lossShare > 0 && random.nextDouble() < lossShare;
        return lost ? 3 * delayNs + (sinceLastWriteNs < STREAM_GAP_NS ? sinceLastWriteNs : RETRANSMISSION_NS) : delayNs;
    }
}
