package io.crossvenue.router.front;

import io.crossvenue.core.Time;

/**
 * Finds a flood that the leader cannot see, because its orders queue on the way there. One front's path to a shard is jammed
 * if every answer is slow for {@link #SPELL_NS} while orders come fast.
 *
 * <p>The queue's growth is added to the orders' pace. So a queue that grows is a jam at as little as half of {@link
 * #FAST_PER_SEC}, and one that drains is borne at more than that.
 *
 * <p>The orders that traders have saved up over an outage come all at once, to a cold leader, and look just like a flood's
 * first seconds. They are given time to start draining before they are judged. The leader's own limits hold meanwhile.
 */
final class JamDetector {
    static final long SLOW_NS = 300 * Time.MILLIS;

    private static final long SPELL_NS = 2_000 * Time.MILLIS;

    /** For all shards together. */
    private static final int FAST_PER_SEC = 600;

    /** Orders time out once they have waited this long. That shortens the queue, but does not drain it. */
    private static final long TIMING_OUT_NS = 3_000 * Time.MILLIS;

    /** A backlog is excused for this many times as long as there was no leader. */
    private static final int EXCUSED_OUTAGES = 3;

    private static final long EXCUSED_MAX_NS = 10_000 * Time.MILLIS;

    /** If no order comes this soon after a leader was found, none was waiting for it. */
    private static final long BACKLOG_SHOWS_NS = 2_000 * Time.MILLIS;

    private final double fastPerNs;
    private boolean hasLeader;
    private long leaderLostAtNs;
    private long leaderFoundAtNs;
    private long excusedNs;
    private boolean awaitsBacklog;
    private boolean slow;
    private long spellBeganNs;
    private long offered;
    private long drained;

    JamDetector(long nowNs, int shards) {
        fastPerNs = FAST_PER_SEC / 1e9 / shards;
        leaderFoundAtNs = nowNs;
        // A router that has just started cannot know how long the others were down.
        leaderLostAtNs = nowNs - EXCUSED_MAX_NS;
    }

    /** An election in the middle of a recovery leaves the backlog the time that it had. */
    void leaderChanged(boolean found, long nowNs) {
        if (hasLeader) {
            leaderLostAtNs = nowNs;
        }
        hasLeader = found;
        if (found) {
            long earnedNs = Math.min(EXCUSED_MAX_NS, EXCUSED_OUTAGES * (nowNs - leaderLostAtNs));
            excusedNs = Math.max(earnedNs, excusedNs - (nowNs - leaderFoundAtNs));
            leaderFoundAtNs = nowNs;
            awaitsBacklog = true;
        }
    }

    void offered(long nowNs) {
        offered++;
        if (awaitsBacklog && nowNs - leaderFoundAtNs > BACKLOG_SHOWS_NS) {
            excusedNs = 0;
        }
        awaitsBacklog = false;
    }

    /** The leader has the queue in sight and bounds it, so answers so far begin no spell. */
    void explained() {
        slow = false;
    }

    /** Returns whether this answer ends a spell in which the path was jammed. */
    boolean answered(long tookNs, long nowNs) {
        boolean wasSlow = slow;
        slow = tookNs >= SLOW_NS;
        drained += tookNs < TIMING_OUT_NS ? 1 : 0;
        long lastedNs = nowNs - spellBeganNs;
        boolean inSpell = wasSlow && slow && nowNs - leaderFoundAtNs >= excusedNs;
        if (inSpell && lastedNs < SPELL_NS) {
            return false;
        }
        long growth = offered - drained;
        boolean jammed = inSpell && (double) (offered + growth) >= fastPerNs * (double) lastedNs;
        spellBeganNs = nowNs;
        offered = 0;
        drained = 0;
        return jammed;
    }

    /** Whether the last answer was slow. */
    boolean isSlow() {
        return slow;
    }
}
