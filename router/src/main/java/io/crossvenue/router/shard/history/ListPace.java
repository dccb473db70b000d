package io.crossvenue.router.shard.history;

import io.crossvenue.core.Time;

/**
 * When one venue's next list, and its next page, are due. Each child is listed once after it has ended, so both follow
 * the children sent, and the check keeps up at any rate. Open children are in every list, so many of them space the lists.
 */
final class ListPace {
    private static final long EVERY_NS = 10_000 * Time.MILLIS;
    /** A fill's report can be lost with no sign on the feed. Queries in turn find that in time among only so few children. */
    private static final int OPEN_FEW = 10;
    /** With more, lists must find it. They then spare those queries. */
    private static final long EVERY_WITH_MANY_OPEN_NS = 2_000 * Time.MILLIS;

    private static final long REST_PER_OPEN_CHILD_NS = 5 * Time.MILLIS / 4;
    private static final int SENT_PER_LIST = 400;

    /** A list is read this many times as fast as children are sent, so it ends, and still takes the thread evenly. */
    private static final int SPEED = 3;

    private static final long BETWEEN_PAGES_MAX_NS = 10 * Time.MILLIS;

    private long beganNs;
    private long sentAtBeginning;
    private long endedNs;
    private long open;
    private double nsPerChildSent = Double.POSITIVE_INFINITY;

    ListPace(long nowNs) {
        beganNs = nowNs;
    }

    void began(long nowNs, long childrenSent) {
        long sent = childrenSent - sentAtBeginning;
        nsPerChildSent = sent == 0 ? Double.POSITIVE_INFINITY : (double) (nowNs - beganNs) / (double) sent;
        beganNs = nowNs;
        sentAtBeginning = childrenSent;
        open = 0;
    }

    /** Returns how long to wait before asking for the next page. */
    long page(int children, long openChildren) {
        open += openChildren;
        return (long) Math.min(BETWEEN_PAGES_MAX_NS, Math.max(1, children) * nsPerChildSent / SPEED);
    }

    void ended(long nowNs) {
        endedNs = nowNs;
    }

    boolean due(long nowNs, long childrenSent) {
        long everyNs = open > OPEN_FEW ? EVERY_WITH_MANY_OPEN_NS : EVERY_NS;
        return childrenSent - sentAtBeginning >= Math.max(SENT_PER_LIST, 2 * open)
                || nowNs - endedNs >= Math.max(everyNs, open * REST_PER_OPEN_CHILD_NS);
    }
}
