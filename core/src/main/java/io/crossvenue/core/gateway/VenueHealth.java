package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/** Judges from a venue's recent replies whether new children should go there. */
final class VenueHealth {
    /** A venue that lets the old connection win keeps a new leader out for two seconds. */
    private static final long FIRST_LOGON_NS = 2_500 * Time.MILLIS;

    private static final long RECONNECT_NS = 100 * Time.MILLIS;
    /** A venue's better price is worth a longer wait for its session than its mere presence is. */
    static final long LOGON_AWAITED_NS = 2_000 * Time.MILLIS;

    private static final long HALT_NS = 250 * Time.MILLIS;

    /** Longer than an order that venues reject waits between its tries, so that a halt does not flicker in health. */
    private static final long HALT_SHOWN_NS = 10_000 * Time.MILLIS;

    private static final long SILENCE_NS = 100 * Time.MILLIS;
    private static final int SILENCE_MESSAGES = 20;
    private static final long OUT_OF_REACH_NS = 5_000 * Time.MILLIS;

    final VenueAlarms alarms;

    private final Time time;
    private final VenueTiming timing;
    private boolean connected;
    private long connectedNs;
    private long expectedUntilNs;
    private long awaitedUntilNs;
    private long haltedUntilNs;
    private long haltShownUntilNs;
    private long unansweredSinceNs;
    private int unanswered;
    private int looksUnanswered;
    private long silenceCostNs;
    private boolean silenceIsLong;
    private int sentSinceLook;
    private long costSinceLookNs;
    private boolean endedUnanswered;
    private long askedId;
    private long answeredId;
    private AnswerWindow answers;

    VenueHealth(Time time, VenueTiming timing, VenueAlarms alarms) {
        this.alarms = alarms;
        this.time = time;
        this.timing = timing;
        answers = new AnswerWindow(time);
        awaitedUntilNs = time.nowNs();
        haltedUntilNs = time.nowNs();
        haltShownUntilNs = time.nowNs();
        expectedUntilNs = time.nowNs() + FIRST_LOGON_NS;
    }

    Availability availability() {
        long now = time.nowNs();
        if (!connected) {
            return now - expectedUntilNs < 0 ? Availability.SOON : Availability.AWAY;
        }
        return silent() || now - haltedUntilNs < 0 ? Availability.AWAY : Availability.READY;
    }

    boolean silent() {
        return unanswered >= SILENCE_MESSAGES
                && time.nowNs() - unansweredSinceNs > SILENCE_NS + 2 * timing.roundTripNs(0.5);
    }

    /** Whether a message has waited longer than a usual round trip, with no word of any kind since. */
    boolean mayHaveStalled() {
        return unanswered > 0 && time.nowNs() - unansweredSinceNs > timing.usualRoundTripNs();
    }

    /** Whether it is silent, but not yet for so long that it counts as out of reach. */
    boolean slow() {
        return connected && silent() && time.nowNs() - unansweredSinceNs < OUT_OF_REACH_NS;
    }

    /** Whether its session has ended so lately that the next logon may be under way. */
    boolean justDropped() {
        return !connected && time.nowNs() - awaitedUntilNs < 0;
    }

    long connectedForNs() {
        return connected ? time.nowNs() - connectedNs : 0;
    }

    void connected() {
        connected = true;
        connectedNs = time.nowNs();
        answeredId = askedId;
        answers = new AnswerWindow(time);
        unanswered = 0;
    }

    void disconnected() {
        if (connected) {
            awaitedUntilNs = time.nowNs() + LOGON_AWAITED_NS;
            endedUnanswered = unanswered > 0;
        }
        connected = false;
        expectedUntilNs = time.nowNs() + RECONNECT_NS;
    }

    void sent() {
        alarms.sent();
        sentSinceLook++;
        if (unanswered++ == 0) {
            unansweredSinceNs = time.nowNs();
            looksUnanswered = 0;
            silenceCostNs = 0;
            silenceIsLong = false;
        }
    }

    /** A silence is measured in looks, so that a pause or a long turn of this thread adds nothing. */
    ReplyWait look(long everyNs) {
        if (unanswered > 0) {
            silenceCostNs += unanswered * everyNs;
            silenceIsLong = looksUnanswered++ * everyNs > timing.usualRoundTripNs();
        }
        ReplyWait wait = new ReplyWait(sentSinceLook, costSinceLookNs);
        sentSinceLook = 0;
        costSinceLookNs = 0;
        return wait;
    }

    void asked(long queryId) {
        if (askedId == 0) {
            answeredId = queryId - 1;
        }
        askedId = queryId;
    }

    void answered(long queryId, int fills) {
        if (queryId <= askedId) {
            answeredId = Math.max(answeredId, queryId);
            answers.answered(queryId, fills);
        }
    }

    /** Whether a later query than this one has been answered. */
    boolean overtaken(long queryId) {
        return queryId < answeredId;
    }

    /** This connection's. */
    AnswerWindow answers() {
        return answers;
    }

    /** How many queries have left since the newest one that was answered. The venue may not have read any of them. */
    long queriesUnread() {
        return askedId - answeredId;
    }

    void heard() {
        alarms.heard();
        // Without a session no reply can come, however near this router is.
        costSinceLookNs += connected && unanswered > 0 && silenceIsLong ? silenceCostNs : 0;
        unanswered = 0;
        endedUnanswered = false;
    }

    /** Whether the last session ended with messages unanswered, and this one's have had no reply either. */
    boolean stillUnanswered() {
        return endedUnanswered && unanswered > 0;
    }

    /** Nothing to wait for any more, so only a new child can show whether the venue is back. */
    void idle() {
        heard();
    }

    void halted() {
        haltedUntilNs = time.nowNs() + HALT_NS;
        haltShownUntilNs = time.nowNs() + HALT_SHOWN_NS;
    }

    /** The venue has taken, filled or cancelled a child. */
    void traded() {
        haltShownUntilNs = time.nowNs();
    }

    boolean refusesAsHalted() {
        return time.nowNs() - haltShownUntilNs < 0;
    }
}
