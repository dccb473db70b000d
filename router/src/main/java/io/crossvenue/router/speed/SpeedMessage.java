package io.crossvenue.router.speed;

import java.util.Map;

/** What routers send each other to compare their speed. Each time is by its sender's monotonic clock. */
public sealed interface SpeedMessage {
    record Ping() implements SpeedMessage {}

    /** The answer, which tells for how long the sender's thread has been held up, in all its life */
    record Pong(long nowNs, long stalledNs) implements SpeedMessage {}

    /**
     * A router's last second.
     *
     * @param roundTripsNs the mean to each other router, which counts the waits for lost packets
     * @param syncNs how long its log's syncs took
     * @param feedLeadsNs by venue, the most by which a stamp on the feed was ahead of the sender's clock when it arrived
     * @param replyWaitNs see {@link ReplyWaits}
     */
    record Figures(
            Map<Integer, Long> roundTripsNs,
            long syncNs,
            Map<String, Long> feedLeadsNs,
            long replyWaitNs,
            Processors processors,
            Stance stance)
            implements SpeedMessage {}

    /** How much of its processors' time a router's machine leaves to it. See {@link ProcessorWatch}. */
    enum Processors {
        /** It lost two fifths or more in this second. */
        SHORT,

        FAIR,

        /** It has not lost over a quarter in any of the last ten seconds. */
        AMPLE
    }

    /** Whether a router will have the lead move for the sake of speed. */
    enum Stance {
        WILLING,

        /** Not to itself: its code is cold, or an operator has told it to hand over. */
        DECLINING,

        /** Not at all: an operator has named its successor. */
        OPPOSED
    }
}
