package io.crossvenue.api.fix.session;

import java.util.concurrent.TimeUnit;

/**
 * Turns a trader's SendingTimes into the cluster's time. The offset between the two clocks has two bounds, and is never estimated.
 * No message arrives before it was sent, which gives the upper bound. No answer is sent before its question, which gives the lower.
 * The bounds lie one round trip apart, so a slow link makes dates wide, and not wrong.
 */
public final class TraderClock {
    /** Either clock may drift, so each bound rests only on this period and the one before. */
    static final long PERIOD_MICROS = TimeUnit.SECONDS.toMicros(30);

    /** A message that seems no older than this counts as prompt. A coarse clock can also seem this far off. */
    public static final long LATE_MICROS = 50_000;

    private static final int WHOLE_SECONDS_LENGTH = "yyyyMMdd-HH:mm:ss".length();

    /** How far the cluster's clock is ahead of the trader's, at least and at most. */
    private final Bound least = new Bound(1);

    private final Bound most = new Bound(-1);

    private long tickMicros;
    private long askedMicros;
    private boolean measured;
    private boolean jumpedAhead;
    private int settings;

    /** The tightest of the recent values. */
    private static final class Bound {
        private final int tighter;
        private long sinceMicros;
        private long current;
        private long before;

        /** @param tighter 1 if a greater value is, and else -1 */
        Bound(int tighter) {
            this.tighter = tighter;
        }

        long micros() {
            return tightest(current, before);
        }

        void add(long micros, long nowMicros) {
            long ageMicros = Math.abs(nowMicros - sinceMicros);
            if (ageMicros < PERIOD_MICROS) {
                current = tightest(current, micros);
            } else {
                before = ageMicros < 3 * PERIOD_MICROS ? current : micros;
                current = micros;
                sinceMicros = nowMicros;
            }
        }

        void restart(long micros, long nowMicros) {
            current = micros;
            before = micros;
            sinceMicros = nowMicros;
        }

        private long tightest(long one, long other) {
            return tighter * Math.max(tighter * one, tighter * other);
        }
    }

    /** @param openedMicros the earliest that the connection can have reached this machine */
    TraderClock(long openedMicros) {
        askedMicros = openedMicros;
    }

    void heard(String sendingTime, long sentMicros, long nowMicros) {
        long aheadMicros = nowMicros - sentMicros;
        if (tickMicros == 0) {
            // The Logon follows the opening of its connection. That may have been slow too, so a clock is not yet
            // believed to be behind.
            least.restart(Math.min(0, askedMicros - sentMicros), nowMicros);
            most.restart(aheadMicros, nowMicros);
        }
        tickMicros = sendingTime.length() == WHOLE_SECONDS_LENGTH ? 1_000_000 : 1_000;
        most.add(aheadMicros, nowMicros);
        if (!jumpedAhead && aheadMicros + tickMicros + LATE_MICROS < least.micros()) {
            jumpedAhead = true;
            measured = false;
            settings++;
        }
        if (aheadMicros + tickMicros < least.micros()) {
            least.restart(aheadMicros, nowMicros);
        }
    }

    /** The message, which has been {@link #heard}, answers a question that was asked at this time. */
    void answered(long questionMicros, long sentMicros, long nowMicros) {
        if (questionMicros > latestAt(sentMicros)) {
            most.restart(nowMicros - sentMicros, nowMicros); // It has been set back.
            settings++;
        }
        if (jumpedAhead) {
            least.restart(questionMicros - sentMicros, nowMicros);
        }
        least.add(questionMicros - sentMicros, nowMicros);
        askedMicros = Math.max(askedMicros, questionMicros);
        jumpedAhead = false;
        measured = true;
    }

    /** Whether a round trip has bounded the clock since it was last seen to jump. */
    boolean measured() {
        return measured;
    }

    /** How far apart the bounds are. */
    long doubtMicros() {
        return most.micros() - least.micros();
    }

    /** Grows whenever the clock is found to have been set. */
    public int settings() {
        return settings;
    }

    /** For how long the trader's clock shows one time. */
    public long tickMicros() {
        return tickMicros;
    }

    /** Whatever its clock says, the message that is being handled was sent after this time. It is 0 if that is not known. */
    public long sentAfterMicros() {
        return measured || jumpedAhead ? askedMicros : 0;
    }

    /** The earliest that the message that is being handled can have been sent, if it has this SendingTime. */
    public long earliestSendingAt(long traderMicros) {
        return jumpedAhead ? askedMicros : Math.max(earliestAt(traderMicros), sentAfterMicros());
    }

    /** The earliest that the cluster's clock can have shown while the trader's showed this. */
    public long earliestAt(long traderMicros) {
        return traderMicros - tickMicros + least.micros();
    }

    /** The latest that the cluster's clock can have shown while the trader's showed this. */
    public long latestAt(long traderMicros) {
        return traderMicros + tickMicros + most.micros();
    }
}
