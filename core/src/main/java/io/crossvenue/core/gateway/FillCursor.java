package io.crossvenue.core.gateway;

import io.crossvenue.core.order.Execution;
import io.crossvenue.core.venue.VenueReport;

/**
 * Where the next query about a child takes up its fills. A venue gives only so many in one answer, so a child with more
 * is read in passes, each up to its last fill. What one pass misses, the next one brings.
 */
final class FillCursor {
    /** An answer with fewer fills than this was not cut short by its length. */
    private static final int LONG_ANSWER = 256;

    /** The first query that asked from {@link #afterSize}. A slow venue's answer comes after later ones have left. */
    private long firstQueryId = Long.MAX_VALUE;

    /** The one whose answer is being counted. */
    private long queryId;

    private long afterSize;
    private long heardSize;
    private int heardFills;
    private boolean more;
    private boolean midPass;

    /** A new query is about to leave. Returns the cumulative size after which it wants fills. A pass begins at {@code from}. */
    long ask(long newQueryId, long from) {
        midPass = heardFills > 0 ? more : midPass;
        long next = midPass ? afterSize + heardSize : from;
        firstQueryId = heardFills > 0 || next != afterSize ? newQueryId : Math.min(firstQueryId, newQueryId);
        afterSize = next;
        heardSize = 0;
        heardFills = 0;
        more = false;
        return afterSize;
    }

    /** Returns whether this is part of a long answer that has not reached the child's last fill. */
    boolean heard(VenueReport.Found answer) {
        if (answer.queryId() < firstQueryId || (heardFills > 0 && answer.queryId() != queryId)) {
            return false;
        }
        queryId = answer.queryId();
        for (Execution fill : answer.executions()) {
            if (fill.restatement() == null) {
                heardSize += fill.size();
                heardFills++;
            }
        }
        more = heardFills >= LONG_ANSWER && afterSize + heardSize < answer.filled();
        return more;
    }
}
