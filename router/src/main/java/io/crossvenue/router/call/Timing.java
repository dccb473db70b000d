package io.crossvenue.router.call;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.session.SessionEpoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader needs to tell whether a change is still its caller's last word. Times are by the cluster's clock.
 *
 * @param lapsesMicros when it becomes too old to take effect; 0 for never. A cancel, a kill or a revocation ignores it.
 * @param fixed a repeat would have the same date, so there is no use in inviting one
 * @param seenRevision of the desk, which the caller was looking at; 0 if they did not say
 * @param epoch of the FIX session that makes the call; else null
 * @param mayRepeat its client has not said that it just made the id, so the same submit may have been sent before, with an earlier date
 * @param laterAmendIds of the same order's amendments that follow this one in its batch
 * @param firstSentMicros of a resent FIX order, by its engine's own clock; else 0
 */
public record Timing(
        ChangeDate date,
        long lapsesMicros,
        boolean fixed,
        int seenRevision,
        @Nullable SessionEpoch epoch,
        boolean mayRepeat,
        List<String> laterAmendIds,
        long firstSentMicros) {
    /** For a call that changes nothing, or that a router makes for itself. */
    public static final Timing NONE = new Timing(ChangeDate.NONE, 0, false, 0, null, false, List.of(), 0);

    /** Under the 4 s for which a front waits, so that nothing is begun after its caller has been told of a timeout. */
    public static final long AGE_MAX_MICROS = 3_000_000;
    /** From a user's decision. It leaves a client time to try every router. */
    public static final long DECIDED_AGE_MAX_MICROS = 30_000_000;
    /** A request has room for this many changes before the next of its source. */
    public static final int PARTS_MAX = 128;

    /**
     * For a request that reached a router within this span.
     *
     * @param source positive
     * @param place of the request among those of its source
     */
    public static Timing arrived(long earliestMicros, long latestMicros, long source, long place) {
        ChangeDate date = new ChangeDate(earliestMicros, latestMicros, source, place * PARTS_MAX);
        return new Timing(date, earliestMicros + AGE_MAX_MICROS, false, 0, null, false, List.of(), 0);
    }

    /** For a request that says when its user decided. That can only make it older. All its repeats share a source. */
    public Timing decidedAt(long micros) {
        return new Timing(
                new ChangeDate(date.earliestMicros(), date.latestMicros(), -micros, 0).noLaterThan(micros),
                Math.min(lapsesMicros, micros + DECIDED_AGE_MAX_MICROS),
                micros <= date.earliestMicros(),
                seenRevision,
                epoch,
                mayRepeat,
                laterAmendIds,
                firstSentMicros);
    }

    /** For a stated decision that its client has numbered. That client's numbered changes go by number, whatever their dates. */
    public Timing numbered(long client, long number) {
        return with(new ChangeDate(
                date.earliestMicros(), date.latestMicros(), ChangeDate.NUMBERED_SOURCES - client, number * PARTS_MAX));
    }

    /** The caller still wanted the change at this time or later. It is past the date's start if sending the request took long. */
    public long wantedAtMicros() {
        return Math.max(date.earliestMicros(), Math.min(date.latestMicros(), lapsesMicros - AGE_MAX_MICROS));
    }

    public boolean statesDecision() {
        return date.source() < 0;
    }

    /** For a request that may have been decided on this early. It lapses no sooner, since its client was still sending it. */
    public Timing begunAt(long micros) {
        return with(new ChangeDate(
                Math.min(micros, date.earliestMicros()), date.latestMicros(), date.source(), date.sequence()));
    }

    private Timing with(ChangeDate other) {
        return new Timing(other, lapsesMicros, fixed, seenRevision, epoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    public Timing in(SessionEpoch sessionEpoch) {
        return new Timing(
                date, lapsesMicros, fixed, seenRevision, sessionEpoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    /** For a change whose every attempt has this date. It lapses when it would have. */
    public Timing dated(ChangeDate decided) {
        return new Timing(decided, lapsesMicros, true, seenRevision, epoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    public Timing seeing(int revision) {
        return new Timing(date, lapsesMicros, fixed, revision, epoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    public Timing perhapsRepeated() {
        return new Timing(date, lapsesMicros, fixed, seenRevision, epoch, true, laterAmendIds, firstSentMicros);
    }

    public Timing followedBy(List<String> amendIds) {
        return new Timing(date, lapsesMicros, fixed, seenRevision, epoch, mayRepeat, amendIds, firstSentMicros);
    }

    /** For the copy of a FIX order. */
    public Timing firstSentAt(long engineMicros) {
        return new Timing(date, lapsesMicros, fixed, seenRevision, epoch, true, laterAmendIds, engineMicros);
    }

    /** For one of a request's changes, which follow each other in the order of their indexes. */
    public Timing part(int index) {
        return with(new ChangeDate(date.earliestMicros(), date.latestMicros(), date.source(), date.sequence() + index));
    }

    /** For the rest of a job that was begun in time. */
    public Timing ageless() {
        return new Timing(date, 0, fixed, seenRevision, epoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    /** For a change that may rightly wait, and that is repeated with this date until a leader answers. */
    public Timing forGood() {
        return new Timing(date, 0, true, seenRevision, epoch, mayRepeat, laterAmendIds, firstSentMicros);
    }

    public void requireInTime(long nowMicros) {
        if (lapsesMicros != 0 && nowMicros > lapsesMicros) {
            throw new Refusal(
                    RefusalCode.HELD_UP,
                    "the request was held up, and may be " + (nowMicros - date.earliestMicros()) / 1_000
                            + " ms old; send it again if it is still wanted");
        }
    }
}
