package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Checks, by the venues' records, that the desk's best resting bid in a contract is always below its best offer.
 * Only two different customers may cross, and only if both rest at venues that tell accounts apart. */
final class Crossings {
    private static final Comparator<Line> BY_PRICE =
            Comparator.<Line>comparingLong(line -> line.price).thenComparing(line -> line.id);

    private Crossings() {}

    /** Files the times at which each of the order's children joined and left a book. */
    static void file(Parent parent, RunFacts run, long clockSlackMicros, LinePartitions byContract) {
        for (Child child : parent.children) {
            if (run.venue(child.order.venue).lacksFinality(run)
                    && parent.settledByHand()
                    && deniedBeforeResting(parent, child)) {
                continue;
            }
            long joined = child.restedAt + clockSlackMicros;
            if (child.restedAt != Line.NEVER && (child.done == null || child.done.t > joined)) {
                byContract.add(step(run, child, Line.Kind.REST, joined));
                if (child.done != null) {
                    byContract.add(step(run, child, Line.Kind.DONE, child.done.t));
                }
            }
        }
    }

    /** Judges one contract's steps. */
    static void check(List<Line> steps, Violations violations) {
        steps.sort(Comparator.<Line>comparingLong(step -> step.t).thenComparing(step -> step.kind == Line.Kind.REST));
        NavigableSet<Line> bids = new TreeSet<>(BY_PRICE);
        NavigableSet<Line> offers = new TreeSet<>(BY_PRICE);
        for (Line step : steps) {
            NavigableSet<Line> side = step.buy ? bids : offers;
            if (step.kind == Line.Kind.DONE) {
                side.remove(step);
                continue;
            }
            side.add(step);
            for (Line other : step.buy ? offers : bids.descendingSet()) {
                Line bid = step.buy ? step : other;
                Line offer = step.buy ? other : step;
                if (bid.price < offer.price) {
                    break;
                } else if (!AccountCheck.strangers(bid.account, offer.account)) {
                    violations.add(
                            "desk-crossed",
                            step.contract + " at t=" + step.t + ": the bid " + bid.id + " reaches the offer "
                                    + offer.id);
                    break;
                }
            }
        }
    }

    /**
     * Whether the venue refused the child's cancel and then answered a query about it, all before the child arrived. A
     * venue with no finality can give no better proof that a child will never rest.
     */
    private static boolean deniedBeforeResting(Parent parent, Child child) {
        List<Line> early = parent.requests.stream()
                .filter(request -> request.id.equals(child.order.id) && request.t <= child.restedAt)
                .toList();
        long cancelledAt = early.stream()
                .filter(request -> request.kind == Line.Kind.CANCEL)
                .mapToLong(cancel -> cancel.t)
                .min()
                .orElse(Long.MAX_VALUE);
        return early.stream()
                .anyMatch(request ->
                        request.kind == Line.Kind.QUERY && request.reason.isEmpty() && request.t >= cancelledAt);
    }

    private static Line step(RunFacts run, Child child, Line.Kind kind, long t) {
        Line step = new Line();
        step.kind = kind;
        step.t = t;
        step.id = child.order.id;
        step.contract = child.order.contract;
        step.account = run.venue(child.order.venue).meetsAs(child.order);
        step.buy = child.order.buy;
        step.price = child.order.price;
        return step;
    }
}
