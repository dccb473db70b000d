package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What the timed orders asked of the venues, and how often that went wrong. */
final class VenueCosts {
    private static final long UNKNOWN_AFTER_MICROS = 100_000;

    long children;
    long queries;
    long messages;
    long rateLimited;
    long reroutes;
    long cancelFillRaces;
    long selfTrades;

    /** Twice the time, plus 1 when a child becomes unknown and 0 when it stops being so. */
    private final Samples unknownChanges = new Samples();

    void add(Parent parent, long doneAt) {
        children += parent.children.size();
        messages += parent.children.size() + parent.requests.size();
        for (Child child : parent.children) {
            queries += child.queries;
            if (child.done != null) {
                count(child.done);
            }
            long unknownFrom = child.order.t + UNKNOWN_AFTER_MICROS;
            long unknownUntil = Math.min(child.answeredAt, doneAt);
            if (unknownUntil > unknownFrom) {
                unknownChanges.add(unknownFrom * 2 + 1);
                unknownChanges.add(unknownUntil * 2);
            }
        }
        parent.requests.forEach(this::count);
        cancelFillRaces += parent.requests.stream()
                .filter(request -> request.lostToFill)
                .map(request -> request.id)
                .distinct()
                .count();
        countReroutes(parent.children);
    }

    long peakUnknownChildren() {
        long unknown = 0;
        long peak = 0;
        for (long change : unknownChanges.sorted()) {
            unknown += change % 2 == 1 ? 1 : -1;
            peak = Math.max(peak, unknown);
        }
        return peak;
    }

    private void count(Line line) {
        rateLimited += line.reason.equals("rate-limit") ? 1 : 0;
        selfTrades += line.reason.equals("self-trade") ? 1 : 0;
    }

    /** A child is a re-route if it was read while size that earlier children gave back was still unused. */
    private void countReroutes(List<Child> inOrderRead) {
        List<Return> returns = new ArrayList<>();
        for (Child child : inOrderRead) {
            if (child.done != null) {
                returns.add(new Return(child.done.t, child.order.size - child.filled));
            }
        }
        returns.sort(Comparator.comparingLong(Return::t));
        long unused = 0;
        int next = 0;
        for (Child child : inOrderRead) {
            while (next < returns.size() && returns.get(next).t < child.order.t) {
                unused += returns.get(next++).size;
            }
            reroutes += unused > 0 ? 1 : 0;
            unused = Math.max(0, unused - child.order.size);
        }
    }

    private record Return(long t, long size) {}
}
