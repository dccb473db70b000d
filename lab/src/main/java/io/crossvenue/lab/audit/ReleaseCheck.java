package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Checks icebergs, sliced orders and stops against what the venues saw of them. */
final class ReleaseCheck {
    /** A leader's clock follows the others' by readings, which take a trip. */
    private static final long CLOCK_READING_MICROS = 5_000;

    /** The ids of one order's children end in their numbers. */
    private static final Comparator<String> OLDEST_FIRST =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private final RunFacts run;
    private final Violations violations;
    private final StopCheck stops;
    private final long slackMicros;

    ReleaseCheck(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.violations = violations;
        stops = new StopCheck(run, options, violations);
        slackMicros = options.clockSlackMicros();
    }

    void check(Parent parent) {
        Line submit = parent.submit;
        if (submit != null && submit.stopPrice != 0) {
            stops.check(parent, submit);
        }
        if (submit == null || parent.children.isEmpty()) {
            return;
        }
        // An operator's word may have freed the size of a child that lived on.
        if (submit.displaySize != 0 && !parent.settledByHand()) {
            showsNoMore(parent, submit);
        }
        if (submit.sliceMicros != 0 && !parent.settledByHand()) {
            keepsToItsSlices(parent, submit);
        }
    }

    private void showsNoMore(Parent parent, Line submit) {
        NavigableMap<Long, Long> changes = new TreeMap<>();
        for (Child child : parent.children) {
            if (child.restedAt != Line.NEVER) {
                addShown(child, changes);
            }
        }
        long shown = 0;
        for (var change : changes.entrySet()) {
            shown += change.getValue();
            if (shown > submit.displaySize) {
                violations.add(
                        "display-exceeded",
                        "%s had %s resting at t=%d, and may show %s"
                                .formatted(
                                        parent.id,
                                        Line.contracts(shown),
                                        change.getKey(),
                                        Line.contracts(submit.displaySize)));
                return;
            }
        }
    }

    private static void addShown(Child child, NavigableMap<Long, Long> changes) {
        long shown = child.order.size;
        long filled = 0;
        changes.merge(child.restedAt, shown, Long::sum);
        for (Line step : Stream.of(child.fills.stream(), child.reductions.stream(), Stream.ofNullable(child.done))
                .flatMap(lines -> lines)
                .sorted(Comparator.comparingLong(line -> line.t))
                .toList()) {
            long left = switch (step.kind) {
                case FILL -> shown - step.size;
                case REDUCE -> Math.min(shown, step.size - filled);
                default -> 0;
            };
            filled += step.kind == Line.Kind.FILL ? step.size : 0;
            changes.merge(Math.max(step.t, child.restedAt), Math.max(0, left) - shown, Long::sum);
            shown = Math.max(0, left);
        }
    }

    /** A child holds its whole size beside all that filled before it was read. */
    private void keepsToItsSlices(Parent parent, Line submit) {
        List<Line> steps = new ArrayList<>();
        Set<String> untaken = new HashSet<>();
        for (Child child : parent.children) {
            steps.add(child.order);
            if (child.done != null && child.done.status.matches("rejected|lost")) {
                untaken.add(child.order.id);
            }
        }
        steps.addAll(parent.fills());
        steps.sort(Comparator.comparingLong(line -> line.t));
        long firstChildAt = parent.children.get(0).order.t;
        long beganBy = submit.stopPrice == 0 ? Math.min(firstChildAt, submit.ackedAt) : firstChildAt;
        long filled = 0;
        for (Line step : steps) {
            boolean fills = step.kind == Line.Kind.FILL;
            long used = step.size + (!fills && untaken.contains(step.id) ? filledByElders(parent, step) : filled);
            filled = fills ? used : filled;
            long due = mostDue(submit, beganBy, step.t);
            if (used > due && !run.outages.clocksInDoubtBy(submit, step.t)) {
                violations.add(
                        "slice-early",
                        "%s had filled or sent %s by t=%d, when at most %s was due"
                                .formatted(parent.id, Line.contracts(used), step.t, Line.contracts(due)));
                return;
            }
        }
    }

    /** A child that its venue did not take may have come so late that its size had rightly gone to younger ones. */
    private static long filledByElders(Parent parent, Line child) {
        return parent.fills().stream()
                .filter(fill -> fill.t <= child.t && OLDEST_FIRST.compare(fill.id, child.id) < 0)
                .mapToLong(fill -> fill.size)
                .sum();
    }

    /** The slices began between the submit and that time. For each number of slices that this allows, the earliest start releases the most. */
    private long mostDue(Line submit, long beganBy, long t) {
        long slack = slackMicros + CLOCK_READING_MICROS + run.outages.jitterMicros();
        long earliest = submit.t - slack;
        double most = 0;
        for (long count = slices(submit, beganBy + slack); count <= slices(submit, earliest); count++) {
            long start = Math.max(earliest, submit.expireAt - count * submit.sliceMicros);
            double begun =
                    1 + Math.floor((double) (t + slack - start) * (double) count / (double) (submit.expireAt - start));
            most = Math.max(most, begun / (double) count);
        }
        return (long) Math.ceil(most * (double) submit.size);
    }

    private static long slices(Line submit, long start) {
        return Math.max(0, submit.expireAt - start - 1) / submit.sliceMicros + 1;
    }
}
