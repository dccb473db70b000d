package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.session.TraderClock.LATE_MICROS;

import io.crossvenue.api.ReadClock;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.ClockProbe;
import io.crossvenue.api.fix.session.TraderClock;
import io.crossvenue.core.ChangeDate;
import io.crossvenue.router.call.LastWord;
import java.util.concurrent.CompletableFuture;

/**
 * Dates one connection's requests, so that a leader can tell where they stand to other senders'. A date begins at the earliest
 * time that the trader's clock allows, however prompt the message seems. A message that seems old was held up, or else comes from
 * a clock that has been set back. So a date runs to the message's arrival, until a new reading of that clock narrows it.
 */
final class RequestDates {
    /** Added to the place of each request that is no copy of one from before the connection's first new one. */
    private static final long NEW_PLACES = 1L << 50;

    private final ReadClock.Line line;
    private final TraderClock clock;
    private final ClockProbe probe;

    /** When the first request that is not marked as resent was sent, by the trader's clock; 0 until then. */
    private long firstNewMicros;

    /** No order so far is dated from a later time. */
    private long ordersMicros;

    /** The same, for the copies of old orders. */
    private long oldOrdersMicros;

    RequestDates(ReadClock.Line line, TraderClock clock, ClockProbe probe) {
        this.line = line;
        this.clock = clock;
        this.probe = probe;
    }

    /** Call it in the order of the messages, and ask the result for its date at once. */
    Sending next(Origin request) {
        if (firstNewMicros == 0 && !request.resent()) {
            firstNewMicros = request.firstSentMicros();
        }
        return new Sending(request, line.next().date());
    }

    /** When one request was first sent. */
    final class Sending {
        private final Origin.Decided sent;
        private final ChangeDate arrived;
        private ChangeDate stated;

        /** It tells of an earlier sending, so its arrival says little. */
        private final boolean copy;

        private final boolean old;

        /** How often the clock had been set when it came. */
        private final int settings = clock.settings();

        private final long sentAfterMicros;

        private Sending(Origin request, ChangeDate arrived) {
            this.arrived = arrived;
            sent = request.decided();
            copy = sent.backdated() || request.replayed();
            // In doubt, an order counts as before a mass cancel.
            long placeMicros = request.type().equals("q") ? sent.latestMicros() : sent.earliestMicros();
            old = firstNewMicros == 0 || (sent.backdated() && placeMicros < firstNewMicros);
            sentAfterMicros = copy ? 0 : clock.sentAfterMicros();
            long earliestMicros =
                    copy ? clock.earliestAt(sent.earliestMicros()) : clock.earliestSendingAt(sent.earliestMicros());
            stated = span(earliestMicros, Math.max(earliestMicros, clock.latestAt(sent.latestMicros())));
        }

        /** By the trader's clock alone. */
        ChangeDate stated() {
            return stated;
        }

        /** Whether a new round trip could move the start of its date by enough to matter. */
        boolean mayBeTooEarly() {
            return doubtMicros() > (copy ? LATE_MICROS : LastWord.RESOLUTION_MICROS);
        }

        /** How much of that date's width is the offset's. */
        long doubtMicros() {
            long ownMicros = sent.latestMicros() - sent.earliestMicros() + 2 * clock.tickMicros();
            return Math.max(0, stated.latestMicros() - stated.earliestMicros() - ownMicros);
        }

        /** Reads the clock, and states the date anew. The result says whether an answer came in time. */
        CompletableFuture<Boolean> restate() {
            return probe.aheadMicros().thenApply(ahead -> {
                ahead.ifPresent(this::restateBy);
                return ahead.isPresent();
            });
        }

        /** A clock that was set meanwhile may have been set before the message or after it, so the date then spans both. */
        private void restateBy(long aheadMicros) {
            long earliestMicros = Math.max(sentAfterMicros, clock.earliestAt(sent.earliestMicros()));
            long latestMicros = Math.max(
                    earliestMicros,
                    copy
                            ? clock.latestAt(sent.latestMicros())
                            : sent.latestMicros() + clock.tickMicros() + aheadMicros);
            stated = settings == clock.settings()
                    ? span(earliestMicros, latestMicros).noEarlierThan(stated.earliestMicros())
                    : span(
                            Math.min(earliestMicros, stated.earliestMicros()),
                            Math.max(latestMicros, stated.latestMicros()));
        }

        /** The start of that date, if a coarse clock was about to move on. */
        long earliestButForTicks() {
            return Math.min(stated.latestMicros(), stated.earliestMicros() + 2 * clock.tickMicros());
        }

        /** Whether it comes before every request that this connection has sent, or will send, for the first time. */
        boolean precedesNewRequests() {
            return old;
        }

        /** An order waits for no reading of the clock, since it can be refused in doubt. */
        ChangeDate ofOrder() {
            ChangeDate date = widest();
            ordersMicros = Math.max(ordersMicros, date.earliestMicros());
            oldOrdersMicros = Math.max(oldOrdersMicros, old ? date.earliestMicros() : 0);
            return date;
        }

        /** It follows the orders before it on the connection. A copy may not, if one of those has lost its first time. */
        CompletableFuture<ChangeDate> ofMassCancel() {
            long afterMicros = old ? oldOrdersMicros : ordersMicros;
            ChangeDate widest = widest();
            boolean wide = widest.latestMicros() - widest.earliestMicros() > LATE_MICROS + 2 * clock.tickMicros();
            return narrowedIf(wide)
                    .thenApply(date -> span(date.earliestMicros(), Math.max(date.latestMicros(), afterMicros))
                            .noEarlierThan(copy ? 0 : afterMicros));
        }

        /** A distant engine's dates are always wide, so only a replacement that seems old waits for a reading of the clock. */
        CompletableFuture<ChangeDate> ofReplacement() {
            return narrowedIf(!copy && arrived.latestMicros() - stated.latestMicros() > LATE_MICROS);
        }

        private CompletableFuture<ChangeDate> narrowedIf(boolean worthAWait) {
            ChangeDate widest = widest();
            return worthAWait
                    ? restate().thenApply(read -> read ? stated : widest)
                    : CompletableFuture.completedFuture(widest);
        }

        private ChangeDate widest() {
            return copy ? stated : span(stated.earliestMicros(), arrived.latestMicros());
        }

        private ChangeDate span(long earliestMicros, long latestMicros) {
            long place = arrived.sequence() + (old ? 0 : NEW_PLACES);
            return new ChangeDate(earliestMicros, latestMicros, arrived.source(), place)
                    .noLaterThan(arrived.latestMicros());
        }
    }
}
