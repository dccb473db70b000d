package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Checks that nothing fills after its order's expiry, or after the time that its trader gave it to work. Where the venue
 * could have been told to stop the fill, only a majority of slow clocks excuses it. And all the time from the end to the
 * fill must be explained: the child or its cancel was on its way, or the venue or the shard was down.
 */
final class ExpiryCheck {
    /** A shard that has just come back sends new orders while it works through its cancels. */
    private static final long SERVING_MAX_MICROS = 750_000;

    /** A message that a real venue read this late may have left in time, since a real machine can stall unseen. */
    private static final long REAL_TRIP_MICROS = 250_000;

    /** Whatever else went wrong, a shard that sent the venue new orders in this many seconds could have sent a cancel. */
    private static final int SECONDS_SERVED_MIN = 3;

    private final RunFacts run;
    private final Outages outages;
    private final long slackMicros;
    private final Violations violations;
    private final List<LateFill> doubtful = new ArrayList<>();

    private record LateFill(Line submit, String venue, String example, Spans unexplained, Spans neglected) {}

    ExpiryCheck(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.violations = violations;
        outages = run.outages;
        slackMicros = options.clockSlackMicros();
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        long end = submit.tradesUntil() + slackMicros;
        for (Child child : parent.children) {
            child.fills.stream()
                    .mapToLong(fill -> fill.t)
                    .filter(t -> t > end)
                    .max()
                    .ifPresent(t -> judge(parent, submit, child, end, t));
        }
    }

    /** Call it once every order has been added. */
    void check() {
        for (LateFill fill : doubtful) {
            if (outages.ableToCancel(fill.submit, fill.unexplained) > outages.jitterMicros()
                    || outages.routing(fill.submit, fill.venue, fill.unexplained) > SERVING_MAX_MICROS
                    || outages.secondsServed(fill.submit, fill.venue, fill.neglected) >= SECONDS_SERVED_MIN) {
                violations.add("fill-after-expiry", fill.example);
            }
        }
    }

    private void judge(Parent parent, Line submit, Child child, long end, long filledAt) {
        VenueFacts venue = run.venue(child.order.venue);
        String example = child + " filled " + (filledAt - submit.tradesUntil()) / 1_000 + " ms after its order's end";
        boolean atRest = child.restedAt != Line.NEVER && filledAt > child.restedAt;
        boolean preventable = atRest ? venue.takesExpiries() || child.order.expireAt != 0 : venue.stopsLateArrivals();
        if (preventable && !outages.mostClocksSlow(submit, submit.t, child.order.t + 1)) {
            violations.add("fill-after-expiry", example + ", which its venue could have prevented");
            return;
        }
        // Once the venue has read a child, nothing can overtake it.
        Spans unexplained =
                Spans.of(end, filledAt).without(venue.away).without(Spans.of(child.order.t, child.arrivedAt()));
        Spans lost = outages.ordersHeld(submit, child.order.venue);
        if (atRest) {
            // A cancel leaves only once it has committed.
            unexplained = unexplained
                    .without(outages.commitsHeld(submit))
                    .without(lost)
                    .without(cancelsOnTheirWay(parent, child, venue));
            if (venue.lacksFinality(run) && cancelOvertook(parent, child)) {
                // There the cancel is repeated with each query.
                unexplained = unexplained.without(venue.shortOfQueries);
            }
        } else if (leftInTime(submit, child)) {
            Spans held = outages.complete() ? outages.heldUp(child.order.venue) : Spans.of(end, end + REAL_TRIP_MICROS);
            unexplained = unexplained.without(held).without(lost);
        }
        Spans neglected = atRest ? Spans.of(end, Math.min(filledAt, firstCancelAt(parent, child))) : unexplained;
        if (unexplained.length() > 0 || neglected.length() > 0) {
            doubtful.add(new LateFill(submit, child.order.venue, example, unexplained, neglected));
        }
    }

    /** A pause does not excuse a child that its leader wrote after waking, and itself dated after the expiry. */
    private boolean leftInTime(Line submit, Child child) {
        return submit.expireAt == 0
                || (child.order.began != Line.NEVER && child.order.began <= submit.expireAt + slackMicros);
    }

    private static boolean cancelOvertook(Parent parent, Child child) {
        List<Line> answers = parent.requests(Kind.CANCEL, child.order.id);
        return !answers.isEmpty() && answers.get(0).t < child.restedAt;
    }

    private static long firstCancelAt(Parent parent, Child child) {
        return Stream.of(Kind.CANCEL_READ, Kind.CANCEL)
                .flatMap(kind -> parent.requests(kind, child.order.id).stream())
                .mapToLong(cancel -> cancel.t)
                .min()
                .orElse(Spans.FOR_EVER);
    }

    /**
     * Each counts from when the venue read it until it took effect, or could be sent again. If one overtook the child, the
     * next is due soon after the child's arrival.
     */
    private static Spans cancelsOnTheirWay(Parent parent, Child child, VenueFacts venue) {
        Spans explained = new Spans();
        List<Line> answers = parent.requests(Kind.CANCEL, child.order.id);
        List<Line> reads = parent.requests(Kind.CANCEL_READ, child.order.id);
        if (cancelOvertook(parent, child)) {
            explained.add(child.restedAt, child.restedAt + venue.retryMicros());
        }
        for (int i = 0; i < answers.size() || i < reads.size(); i++) {
            long readAt = i < reads.size() ? reads.get(i).t : answers.get(i).t;
            explained.add(readAt, i < answers.size() ? answers.get(i).t + venue.retryMicros() : Spans.FOR_EVER);
        }
        return explained;
    }
}
