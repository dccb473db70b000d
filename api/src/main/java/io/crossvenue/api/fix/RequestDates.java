package io.crossvenue.api.fix;

import io.crossvenue.api.ReadClock;
import io.crossvenue.api.fix.request.Origin;
import io.crossvenue.api.fix.session.TraderClock;
import io.crossvenue.core.ChangeDate;

/** Dates one connection's new orders and mass cancels, so that a leader can tell which came first. Call it in the order of the messages. */
final class RequestDates {
    private final ReadClock.Line line;
    private final TraderClock traderClock;
    private long latestMicros;

    RequestDates(ReadClock.Line line, TraderClock traderClock) {
        this.line = line;
        this.traderClock = traderClock;
    }

    /**
     * A new message is dated by its arrival, which the trader's clock narrows down after a stall. That clock may be coarse or
     * have been set back, so only a resent message goes by it alone. No request is dated before an earlier one.
     */
    ChangeDate next(Origin request) {
        ChangeDate arrived = line.next().date();
        ChangeDate sent = new ChangeDate(
                traderClock.earliestAt(request.decidedMicros()),
                traderClock.latestAt(request.decidedMicros()),
                arrived.source(),
                arrived.sequence());
        ChangeDate date = (request.resent() ? sent : sent.noEarlierThan(arrived.earliestMicros()))
                .noLaterThan(arrived.latestMicros());
        latestMicros = Math.max(latestMicros, date.latestMicros());
        return new ChangeDate(date.earliestMicros(), latestMicros, date.source(), date.sequence());
    }
}
