package io.crossvenue.router.venues;

import java.util.List;

/**
 * How an operator's pull of the desk's children stands.
 *
 * @param unsaved why the request to turn on the kill switch is in memory only; empty if it is on disk
 */
public record PullReport(List<Session> sessions, String unsaved) {
    /**
     * One shard's session at one venue.
     *
     * @param found the live children that it has listed
     * @param live those of them that were still live in the last list
     * @param failure why children may still be live there; empty while it goes on, and if none is
     */
    public record Session(int shard, String venue, boolean done, int found, int live, String failure) {}

    public boolean done() {
        return sessions.stream().allMatch(Session::done);
    }
}
