package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;

/** Makes a resting child smaller. Safety rule 1: it holds its whole size until its venue has confirmed a size that the log asked for. */
final class Reductions {
    private Reductions() {}

    /** Returns whether the size is less than any asked for so far. */
    static boolean ask(OrderDraft draft, String childId, long size) {
        Child child = draft.child(childId);
        Intent intent = child.intent();
        if (child.state().ended() || !intent.resting() || size <= 0 || size >= intent.leastSize()) {
            return false;
        }
        draft.replace(child.with(intent.sized(intent.size(), size)));
        return true;
    }

    /** Returns whether size was freed. If the child has filled that much already, only its end can free any. */
    static boolean confirm(OrderDraft draft, String childId, long size) {
        Child child = draft.child(childId);
        if (!wasAskedFor(child, size) || size <= child.filled()) {
            return false;
        }
        draft.replace(resized(child, size));
        return true;
    }

    /** A child that fills at a size that was asked for has been reduced, although the confirmation may be lost or late. */
    static Child inLightOf(Child child, Command.Report report) {
        return report.state() == ChildState.FILLED && wasAskedFor(child, report.filled())
                ? resized(child, report.filled())
                : child;
    }

    private static boolean wasAskedFor(Child child, long size) {
        return !child.state().ended()
                && size >= child.intent().leastSize()
                && size < child.intent().size();
    }

    private static Child resized(Child child, long size) {
        return child.with(child.intent().sized(size, child.intent().askedSize()));
    }
}
