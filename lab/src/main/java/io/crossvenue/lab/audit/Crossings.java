package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Checks, by the venues' records, that the desk's best resting bid in a contract is always below its best offer. */
final class Crossings {
    private static final Comparator<Line> BY_PRICE =
            Comparator.<Line>comparingLong(line -> line.price).thenComparing(line -> line.id);

    private Crossings() {}

    /** Files the times at which each of the order's children joined and left a book. */
    static void file(Parent parent, long clockSlackMicros, LinePartitions byContract) {
        if (parent.settledByHand()) {
            return; // The router was told that a child had ended, and may have rested against it before its cancel
            // landed.
        }
        for (Child child : parent.children) {
            long joined = child.restedAt + clockSlackMicros;
            if (child.restedAt != Line.NEVER && (child.done == null || child.done.t > joined)) {
                byContract.add(step(child, Line.Kind.REST, joined));
                if (child.done != null) {
                    byContract.add(step(child, Line.Kind.DONE, child.done.t));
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
            if (!bids.isEmpty() && !offers.isEmpty() && bids.last().price >= offers.first().price) {
                violations.add(
                        "desk-crossed",
                        step.contract + " at t=" + step.t + ": the bid " + bids.last().id + " reaches the offer "
                                + offers.first().id);
            }
        }
    }

    private static Line step(Child child, Line.Kind kind, long t) {
        Line step = new Line();
        step.kind = kind;
        step.t = t;
        step.id = child.order.id;
        step.contract = child.order.contract;
        step.buy = child.order.buy;
        step.price = child.order.price;
        return step;
    }
}
