package io.crossvenue.router.venues;

import java.util.List;

/**
 * How an operator's pull of the desk's children stands.
 *
 * @param done no session is at work, and none is yet to log on
 * @param stop what keeps the desk from sending more
 */
public record PullReport(List<Session> sessions, boolean done, Stop stop) {
    /** Whether the desk stays stopped if the router that pulled dies. */
    public enum Stop {
        /** Routers that return now would trade until they hear of the kill. */
        NOT_YET,
        /** The desk's kill switch is saved. */
        KILL_SWITCH,
        /** No leader has been in reach for so long that the shards will wait for an operator. */
        LONG_OUTAGE
    }

    /**
     * One shard's session at one venue.
     *
     * @param found the live children that it has listed
     * @param live those of them that were still live in the last list
     * @param failure why children may still be live there; empty while it goes on, and if none is
     */
    public record Session(int shard, String venue, boolean done, int found, int live, String failure) {}
}
