package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Line.Kind;
import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks that each order ends, and soon after it was due to. Time does not count against it while its shard or one of its
 * venues was down, or while a venue kept back a child, its cancel or a word about it.
 */
final class EndCheck {
    private static final long IOC_WORKS_MICROS = 5_000_000;
    private static final long FAULTLESS_MAX_MICROS = 3_000_000;
    private static final long SERVING_MAX_MICROS = 10_000_000;
    private static final long AFTER_TRAFFIC_MAX_MICROS = 30_000_000;

    private static final long SAVED_WITHIN_MICROS = 100_000;

    private final RunFacts run;
    private final Audit.Options options;
    private final Violations violations;
    private final List<LateEnd> doubtful = new ArrayList<>();

    private record LateEnd(Line submit, String example, Spans unexplained) {}

    EndCheck(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.options = options;
        this.violations = violations;
    }

    /** Whether it is paused for an operator, because of a child that its venue can never rule out. */
    boolean isHeld(Parent parent) {
        return parent.ending() == null
                && parent.lastStatus().equals("paused")
                && (options.allowPaused()
                        || parent.requests.stream().anyMatch(query -> inDoubtUntil(parent, query) == Spans.FOR_EVER));
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        Line ending = parent.ending();
        if (submit == null || isHeld(parent)) {
            return;
        }
        if (ending == null) {
            violations.add("not-final", parent.id + ": last status " + parent.lastStatus());
            return;
        }
        long allowance = run.cancelAllMicros() + options.clockSlackMicros();
        long dueAt = dueAt(parent, submit);
        long lastAt = Math.max(run.timedUntil(), submit.expireAt) + AFTER_TRAFFIC_MAX_MICROS + allowance;
        String ended = parent.id + ": " + ending.state();
        if (run.declared() && ending.t > lastAt) {
            violations.add("late-final", ended + ", over 30 s after both its expiry and the end of the traffic");
        } else if (ending.t > dueAt + allowance + FAULTLESS_MAX_MICROS) {
            doubtful.add(new LateEnd(
                    submit,
                    ended + ", " + (ending.t - dueAt) / 1_000 + " ms after it was due to end",
                    withoutVenuesDelays(parent, Spans.of(dueAt + allowance, ending.t))
                            .without(run.outages.endedUnheard(
                                    parent.id, PositionCheck.Holder.of(submit).trader()))));
        }
    }

    /** Call it once every order has been added. */
    void check() {
        for (LateEnd end : doubtful) {
            if (run.outages.faultless(end.submit, end.unexplained) > FAULTLESS_MAX_MICROS
                    || run.outages.acknowledging(end.submit, end.unexplained) > SERVING_MAX_MICROS) {
                violations.add("late-final", end.example);
            }
        }
    }

    /** When its time was up, its trader cancelled it, or it had all filled. */
    private static long dueAt(Parent parent, Line submit) {
        long due = submit.tradesUntil();
        if (submit.ioc && submit.workFor <= 0) {
            due = Math.min(due, submit.ackedAt + (submit.workFor == 0 ? 0 : IOC_WORKS_MICROS));
        }
        if (submit.cancelAt != Line.NEVER) {
            due = Math.min(due, submit.cancelAt);
        }
        if (parent.filled() == submit.size) {
            due = Math.min(
                    due, parent.fills().stream().mapToLong(fill -> fill.t).max().orElse(due));
        }
        return Math.max(due, submit.ackedAt);
    }

    private Spans withoutVenuesDelays(Parent parent, Spans time) {
        Spans explained = new Spans();
        for (Child child : parent.children) {
            long answerMicros = run.venue(child.order.venue).answerMicros();
            explained.add(child.order.t, child.arrivedAt() + answerMicros);
            addHeldCancels(parent, child, explained);
            if (child.done != null) {
                explained.add(child.done.t, child.done.t + answerMicros);
            }
        }
        for (Line request : parent.requests) {
            if (request.kind == Kind.WITHHELD || request.reason.equals("rate-limit")) {
                explained.add(request.t, request.t + run.venue(request.venue).retryMicros());
            }
            explained.add(request.t, inDoubtUntil(parent, request));
        }
        Spans left = time.without(explained);
        for (String venue : parent.venues()) {
            left = left.without(run.venue(venue).away).without(run.venue(venue).shortOfQueries);
        }
        return left;
    }

    /**
     * Adds the time from the venue's reading each cancel until its engine took it, while the child was live. A cancel that
     * never reached the engine explains nothing, so each that did is paired with the latest read before it.
     */
    private static void addHeldCancels(Parent parent, Child child, Spans explained) {
        long endedAt = child.done == null ? Spans.FOR_EVER : child.done.t;
        List<Line> reads = new ArrayList<>(parent.requests(Kind.CANCEL_READ, child.order.id));
        for (Line taken : parent.requests(Kind.CANCEL, child.order.id)) {
            int earlier = (int) reads.stream().filter(read -> read.t <= taken.t).count();
            if (earlier > 0) {
                explained.add(reads.remove(earlier - 1).t, Math.min(taken.t, endedAt));
            }
        }
    }

    /**
     * For a query that a venue with no finality answered: when the child at last reached the engine, if ever. Until then
     * the venue can only say "not found".
     */
    private long inDoubtUntil(Parent parent, Line request) {
        if (request.kind != Kind.QUERY || !run.venue(request.venue).lacksFinality(run)) {
            return Line.NEVER;
        }
        return parent.children.stream()
                .filter(child -> child.order.id.equals(request.id))
                .filter(child -> child.done == null || !child.done.status.equals("lost"))
                .filter(child -> !rejectIsForgotten(parent, child, request))
                .mapToLong(Child::arrivedAt)
                .min()
                .orElse(Spans.FOR_EVER);
    }

    /** A query that crossed the reject on its way does not count, since the router then heard the reject. */
    private boolean rejectIsForgotten(Parent parent, Child child, Line query) {
        VenueFacts venue = run.venue(query.venue);
        return venue.forgetsRejects
                && child.done != null
                && child.done.status.equals("rejected")
                && query.t > child.done.t + venue.answerMicros()
                && !mustHaveBeenHeard(parent, child, child.done);
    }

    /** The reject was clear and prompt, and no fault met it. Only the simulator knows that of its routers. */
    private boolean mustHaveBeenHeard(Parent parent, Child child, Line reject) {
        VenueFacts venue = run.venue(reject.venue);
        long savedBy = reject.t + venue.answerMicros() + SAVED_WITHIN_MICROS + run.outages.jitterMicros();
        Spans way = Spans.of(child.order.t, savedBy);
        return parent.submit != null
                && !reject.reason.equals("unavailable")
                && reject.t - child.order.t <= venue.answerMicros()
                && parent.requests.stream().noneMatch(line -> line.kind == Kind.WITHHELD && line.id.equals(reject.id))
                && !venue.away.meets(child.order.t, savedBy)
                && run.outages.faultless(parent.submit, way) == way.length();
    }
}
