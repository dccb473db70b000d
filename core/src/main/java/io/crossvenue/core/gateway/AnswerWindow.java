package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.money.Sizes;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Bounds the fills that unanswered queries could bring, since a venue drops a session whose answers pile up. After a
 * logon any child may have filled unheard, so each answer is expected to be long until short ones have come.
 */
final class AnswerWindow {
    /** About 2 MB of FIX. */
    private static final double FILLS_MAX = 16_384;

    private static final double LONGEST_ANSWER = 1_024;

    /** The answers may have been lost, so one query leaves this often in any case. */
    private static final long PATIENCE_NS = 250 * Time.MILLIS;

    private final Time time;
    private final Queue<Unanswered> unanswered = new ArrayDeque<>();
    private long fillsAwaited;
    private long askedNs;
    private double expectedFills = LONGEST_ANSWER;

    /** An answer may come in several reports. */
    private long lastAnswerId;

    private long lastAnswerFills;

    private record Unanswered(long queryId, long fills) {}

    AnswerWindow(Time time) {
        this.time = time;
    }

    /** Sweeps leave half to the queries that something waits for. */
    boolean hasRoom(boolean forSweep) {
        return fillsAwaited < (forSweep ? FILLS_MAX / 2 : FILLS_MAX) || time.nowNs() - askedNs >= PATIENCE_NS;
    }

    /** The query asks for the fills within this much size, which are seldom more than one for each contract. */
    void asked(long queryId, long size) {
        askedNs = time.nowNs();
        long fills = (long) Math.min(Math.ceil(Sizes.approximate(size)), expectedFills);
        // A venue that answers nothing must not lengthen the queue for ever.
        if (fills > 0 && fillsAwaited < FILLS_MAX) {
            unanswered.add(new Unanswered(queryId, fills));
            fillsAwaited += fills;
        }
    }

    /** Earlier queries have been read too, whatever became of their answers. */
    void answered(long queryId, int fills) {
        while (!unanswered.isEmpty() && unanswered.element().queryId <= queryId) {
            fillsAwaited -= unanswered.remove().fills;
        }
        if (queryId != lastAnswerId) {
            lastAnswerId = queryId;
            lastAnswerFills = 0;
            // Each answer makes room for one more query, so their number doubles with each round trip.
            expectedFills = Math.max(1, FILLS_MAX / (FILLS_MAX / expectedFills + 1));
        }
        lastAnswerFills += fills;
        expectedFills = Math.max(expectedFills, (double) lastAnswerFills);
    }
}
