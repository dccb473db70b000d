package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import java.util.List;
import java.util.function.LongPredicate;

/** Judges each stop's trigger against other firms' true prices, which hold none of the desk's size. */
final class StopCheck {
    /** How much longer than its feed's lag a price must have stood for a router to have seen it. */
    private static final long SEEN_WITHIN_MICROS = 100_000;
    /** A real router can stall with no record of it, and then act on the books as they were. */
    private static final long STALL_MICROS = 2_000_000;

    private final RunFacts run;
    private final Violations violations;
    private final long slackMicros;

    StopCheck(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.violations = violations;
        slackMicros = options.clockSlackMicros();
    }

    /** The stop may have triggered at any moment before the first sign of that, so each of those must be ruled out. */
    void check(Parent parent, Line submit) {
        long from = submit.t - slackMicros;
        long until = triggeredBy(parent);
        if (until == Spans.FOR_EVER || from >= until || !run.market.recorded(submit.contract)) {
            return;
        }
        LongPredicate reaches = price -> submit.buy ? price >= submit.stopPrice : price <= submit.stopPrice;
        Spans possible = Spans.of(from, until);
        boolean quoted = false;
        for (String venue : run.venueNames()) {
            possible = possible.without(surelySeen(submit, venue, from, until, reaches.negate()));
            quoted |= mayHaveSeen(submit, venue, from, until, reaches);
        }
        if (possible.length() == 0 || !quoted) {
            violations.add(
                    "stop-early",
                    "%s had triggered by t=%d, %s its stop of %s"
                            .formatted(
                                    parent.id,
                                    until,
                                    quoted
                                            ? "before the market had reached"
                                            : "and no other firm had quoted at or past",
                                    Line.dollars(submit.stopPrice)));
        }
    }

    /** Its first child, or the first report that told of its trigger. */
    private long triggeredBy(Parent parent) {
        long first = parent.children.isEmpty() ? Spans.FOR_EVER : parent.children.get(0).order.t;
        for (Line report : parent.reports) {
            first = report.triggered ? Math.min(first, report.t + slackMicros) : first;
        }
        return first;
    }

    /** When the order's shard must have had such a price from the venue. */
    private Spans surelySeen(Line submit, String venue, long from, long until, LongPredicate test) {
        long lag = lag(venue);
        Spans held = run.outages.feedHeld(submit, venue, from - lag, until);
        Spans stood = run.market
                .when(side(submit, venue), Math.min(from, held.start()) - lag, until, test)
                .without(run.venue(venue).unsteady)
                .without(run.outages.heldUp(venue));
        // While a feed is held, its router goes by any price that it had seen, and it then reads all that it missed.
        Spans stale = held.fromFirstGapIn(stood.begunLater(lag));
        return stood.without(stale).begunLater(lag);
    }

    /** Whether it can have had one. A feed that is held up goes on showing the price that it had then. */
    private boolean mayHaveSeen(Line submit, String venue, long from, long until, LongPredicate test) {
        long lag = lag(venue);
        long since = from;
        for (Spans trouble : List.of(
                run.outages.feedHeld(submit, venue, from - lag, until),
                run.outages.heldUp(venue),
                run.venue(venue).unsteady)) {
            since = Math.min(since, trouble.meeting(from - lag, until).start());
        }
        return run.market.when(side(submit, venue), since - lag, until, test).length() > 0;
    }

    private long lag(String venue) {
        return run.venue(venue).feedLagMicros()
                + SEEN_WITHIN_MICROS
                + (run.outages.complete() ? run.outages.jitterMicros() : STALL_MICROS);
    }

    private static Side side(Line submit, String venue) {
        return new Side(venue, submit.contract, !submit.buy);
    }
}
