package io.crossvenue.core.gateway;

import org.jspecify.annotations.Nullable;

/**
 * A shard's unspent part of one of a venue's limits, at one moment. Each shard earns an equal part, and can pass what it
 * has not spent to another. Messages are only ever moved, so no loss between shards can make them exceed the limit
 * together. A shard whose messages the venue has been refusing neither asks for more nor passes any on.
 */
public final class LimitShare {
    /** As the kept share: the shard may give all that it has. */
    static final double NOTHING_KEPT = -1;

    /** A shard with more than this left asks for nothing, so a desk that is far from its limits sends nothing. */
    private static final double ASK_BELOW = 0.8;

    private final LearnedLimit limit;
    private final @Nullable TokenBucket bucket;
    private final double keptShare;
    private final boolean pressed;
    private final long nowNs;

    /**
     * @param keptShare of the burst, which is never given, and nor is one message on top of it
     * @param pressed whether urgent messages are waiting for this limit
     */
    LimitShare(LearnedLimit limit, double keptShare, boolean pressed, long nowNs) {
        this.limit = limit;
        bucket = limit.bucketAtFullRate(nowNs);
        this.keptShare = keptShare;
        this.pressed = pressed;
        this.nowNs = nowNs;
    }

    /** How much of its burst the shard has left, from 0 to 1. It is 1 less while urgent messages wait, so those come first. */
    public double level() {
        return bucket == null ? 1 : bucket.level(nowNs) - (pressed && !bucket.has(keptShare, nowNs) ? 1 : 0);
    }

    /** Whether the shard should ask the others. Under a low limit, most of a burst is still less than one message. */
    public boolean wantsMore() {
        return bucket != null && (level() < ASK_BELOW || !bucket.has(Math.max(0, keptShare), nowNs));
    }

    /** Gives up what would leave all shards level, if each did the same. Returns that number of messages. */
    public double give(double askersLevel, int shards) {
        if (bucket == null) {
            return 0;
        }
        if (askersLevel < bucket.levelNeeded(keptShare)) {
            limit.someShardRanShort(nowNs);
        }
        return bucket.withdraw((level() - askersLevel) / shards, keptShare, nowNs);
    }

    public void receive(double messages) {
        if (bucket != null) {
            bucket.deposit(messages, nowNs);
            limit.borrowed.received(messages, nowNs);
        }
    }
}
