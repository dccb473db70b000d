package io.crossvenue.api.fix.session;

import java.util.concurrent.TimeUnit;

/**
 * Turns a trader's SendingTimes into the cluster's time. It goes by the quickest of the session's recent messages, so a
 * message that was held up on its way keeps the date at which it left. A router that has stalled cannot tell how quick a
 * message was, so the offset between the clocks has two bounds. A link that holds up every message looks like a clock that
 * is behind, and only a round trip tells them apart.
 */
public final class TraderClock {
    /** Either clock may drift or be set, so old readings lapse. */
    private static final long WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** A message that seems no older than this counts as prompt. */
    public static final long LATE_MICROS = 50_000;
    /** Messages that were held up together come within this time of each other. */
    private static final long BURST_MICROS = 250_000;

    /** No journey over a sound link takes this long. */
    private static final long JOURNEY_MAX_MICROS = 250_000;

    /** An engine that was merely busy answers a later question quickly. */
    private static final int QUESTIONS_IN_WINDOW = 3;

    private static final int WHOLE_SECONDS_LENGTH = "yyyyMMdd-HH:mm:ss".length();

    // How far the cluster's clock was ahead of a SendingTime on arrival, at most, in this window and the one before.
    private long aheadMicros = Long.MAX_VALUE;
    private long aheadBeforeMicros = Long.MAX_VALUE;

    /** And how far at least, but for the quickest journey. */
    private long leastAheadMicros = Long.MAX_VALUE;

    /** How far ahead round trips have shown it to be. Until they do, the trader's clock is taken to be right. */
    private long provenAheadMicros;

    /** Even after the last round trip, more of the offset was unproven than a journey explains. */
    private boolean slowLink;

    private int askedInWindow;
    private boolean answerAwaited;
    private long windowMicros;
    private long tickMicros;
    /** When the first came of the messages that have all seemed old since; else 0. */
    private long lateSinceMicros;

    /** @param waitedMicros for how long the message may have lain unread on this machine */
    void heard(String sendingTime, long sentMicros, long nowMicros, long waitedMicros) {
        if (Math.abs(nowMicros - windowMicros) > WINDOW_MICROS) {
            windowMicros = nowMicros;
            aheadBeforeMicros = aheadMicros;
            aheadMicros = Long.MAX_VALUE;
            askedInWindow = 0;
            answerAwaited = false;
        }
        aheadMicros = Math.min(aheadMicros, nowMicros - sentMicros);
        tickMicros = sendingTime.length() == WHOLE_SECONDS_LENGTH ? 1_000_000 : 1_000;
        narrow(nowMicros - waitedMicros - sentMicros, nowMicros - sentMicros);
        if (nowMicros - latestAt(sentMicros) <= LATE_MICROS) {
            lateSinceMicros = 0;
        } else if (lateSinceMicros == 0) {
            lateSinceMicros = nowMicros;
        }
    }

    /** A message that seems old says nothing of the offset, and one below the lower bound shows that this was wrong. */
    private void narrow(long leastMicros, long mostMicros) {
        if (mostMicros + tickMicros + LATE_MICROS < leastAheadMicros) {
            leastAheadMicros = leastMicros;
        } else if (leastMicros <= mostAheadMicros() + tickMicros + LATE_MICROS) {
            leastAheadMicros = Math.min(Math.max(leastAheadMicros, leastMicros), mostAheadMicros());
        }
    }

    /** The message answers a question of ours, so it was not sent before that. If it seems so, its clock has been set back. */
    void answered(long askedMicros, long sentMicros, long nowMicros) {
        if (askedMicros > latestAt(sentMicros)) {
            aheadMicros = nowMicros - sentMicros;
            aheadBeforeMicros = Long.MAX_VALUE;
        }
        leastAheadMicros = Math.min(Math.max(leastAheadMicros, askedMicros - sentMicros), mostAheadMicros());
        provenAheadMicros = Math.max(Math.min(provenAheadMicros, mostAheadMicros()), askedMicros - sentMicros);
        slowLink = mayBeSlowLink();
        answerAwaited = false;
    }

    /** Whether to ask now if the trader's clock is really as far behind as it seems. */
    boolean takeQuestion() {
        if (answerAwaited || askedInWindow == QUESTIONS_IN_WINDOW || !mayBeSlowLink()) {
            return false;
        }
        askedInWindow++;
        answerAwaited = true;
        return true;
    }

    private boolean mayBeSlowLink() {
        return leastAheadMicros - provenAheadMicros > JOURNEY_MAX_MICROS + tickMicros;
    }

    /** Whether messages have seemed old for longer than one hold-up explains, as they do after a clock is set back. */
    public boolean staysBehind(long nowMicros) {
        return lateSinceMicros != 0 && nowMicros - lateSinceMicros > BURST_MICROS;
    }

    /** Whether the last round trip showed that all messages may be held up. */
    public boolean slowLink() {
        return slowLink;
    }

    /** For how long the trader's clock shows one time. */
    public long tickMicros() {
        return tickMicros;
    }

    /** The earliest that the cluster's clock can have shown while the trader's showed this, but for a message's journey. */
    public long earliestAt(long traderMicros) {
        return traderMicros
                - tickMicros
                + (slowLink ? Math.min(leastAheadMicros, provenAheadMicros) : leastAheadMicros);
    }

    /** The latest that the cluster's clock can have shown while the trader's showed this. */
    public long latestAt(long traderMicros) {
        return traderMicros + tickMicros + mostAheadMicros();
    }

    private long mostAheadMicros() {
        return Math.min(aheadMicros, aheadBeforeMicros);
    }
}
