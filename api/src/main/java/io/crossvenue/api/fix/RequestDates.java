package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.session.TraderClock.LATE_MICROS;

import io.crossvenue.api.ReadClock;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.ClockProbe;
import io.crossvenue.api.fix.session.TraderClock;
import io.crossvenue.core.ChangeDate;
import java.util.concurrent.CompletableFuture;

/**
 * Dates one connection's requests, so that a leader can tell where they stand to other senders'. A message that seems old
 * was held up, or else comes from a clock that has been set back. So its date runs from what its clock says to its arrival,
 * until a reading of that clock narrows it.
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

        /** The messages before it had seemed old for longer than one hold-up explains. */
        private boolean setBack;

        private Sending(Origin request, ChangeDate arrived) {
            this.arrived = arrived;
            sent = request.decided();
            copy = sent.backdated() || request.replayed();
            setBack = !copy && clock.staysBehind(arrived.latestMicros());
            // In doubt, an order counts as before a mass cancel.
            long placeMicros = request.type().equals("q") ? sent.latestMicros() : sent.earliestMicros();
            old = firstNewMicros == 0 || (sent.backdated() && placeMicros < firstNewMicros);
            stated = byTradersClock();
        }

        private ChangeDate byTradersClock() {
            return span(clock.earliestAt(sent.earliestMicros()), clock.latestAt(sent.latestMicros()));
        }

        /** By the trader's clock alone. */
        ChangeDate stated() {
            return stated;
        }

        /** If the clock seems to have been set back, this reads it and states the date anew. A link may as well have become slow. */
        CompletableFuture<?> restateIfSetBack() {
            if (!setBack) {
                return CompletableFuture.completedFuture(null);
            }
            return probe.aheadMicros().thenRun(() -> {
                setBack = false;
                stated = byTradersClock();
            });
        }

        /** The start of that date, if a coarse clock was about to move on. */
        long earliestButForTicks() {
            return Math.min(stated.latestMicros(), stated.earliestMicros() + 2 * clock.tickMicros());
        }

        /** Whether it comes before every request that this connection has sent, or will send, for the first time. */
        boolean precedesNewRequests() {
            return old;
        }

        /** An order waits for no reading of the clock, since it can be refused in doubt. The next ones gain from that reading. */
        @SuppressWarnings("FutureReturnValueIgnored")
        ChangeDate ofOrder() {
            if (isVague(stated) || (!copy && clock.staysBehind(arrived.latestMicros()))) {
                probe.aheadMicros();
            }
            boolean prompt = !copy && arrived.earliestMicros() - stated.earliestMicros() <= LATE_MICROS;
            ChangeDate date = widest().noEarlierThan(prompt ? arrived.earliestMicros() : 0);
            ordersMicros = Math.max(ordersMicros, date.earliestMicros());
            oldOrdersMicros = Math.max(oldOrdersMicros, old ? date.earliestMicros() : 0);
            return date;
        }

        /** It follows the orders before it on the connection. A copy may not, if one of those has lost its first time. */
        CompletableFuture<ChangeDate> ofMassCancel() {
            long afterMicros = old ? oldOrdersMicros : ordersMicros;
            long earliestMicros = copy ? 0 : Math.max(afterMicros, seemsOld() ? 0 : arrived.earliestMicros());
            return narrowed()
                    .thenApply(date -> span(date.earliestMicros(), Math.max(date.latestMicros(), afterMicros))
                            .noEarlierThan(earliestMicros));
        }

        /** A date that is vague waits a little for a reading of the trader's clock. */
        @SuppressWarnings("FutureReturnValueIgnored")
        CompletableFuture<ChangeDate> narrowed() {
            ChangeDate widest = widest();
            if (!isVague(widest)) {
                return CompletableFuture.completedFuture(widest);
            } else if (!copy && clock.staysBehind(arrived.latestMicros())) {
                probe.aheadMicros();
                return CompletableFuture.completedFuture(widest);
            }
            return probe.aheadMicros().thenApply(ahead -> ahead.isPresent() ? narrowedBy(ahead.getAsLong()) : widest);
        }

        /** A clock that was set meanwhile may have been set before the message or after it. */
        private ChangeDate narrowedBy(long aheadMicros) {
            long earliestMicros = clock.earliestAt(sent.earliestMicros());
            long latestMicros =
                    copy ? clock.latestAt(sent.latestMicros()) : sent.latestMicros() + clock.tickMicros() + aheadMicros;
            if (latestMicros + LATE_MICROS < stated.earliestMicros()) {
                return stated;
            }
            boolean wasSet = earliestMicros > stated.latestMicros();
            return span(wasSet ? 0 : Math.min(earliestMicros, latestMicros), latestMicros)
                    .noEarlierThan(stated.earliestMicros());
        }

        private boolean isVague(ChangeDate date) {
            return date.latestMicros() - date.earliestMicros() > LATE_MICROS + 2 * clock.tickMicros();
        }

        private boolean seemsOld() {
            return clock.slowLink() || arrived.earliestMicros() - stated.latestMicros() > LATE_MICROS;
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
