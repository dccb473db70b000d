package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks one order against each promise. It shares no code with the router, so that they cannot err alike. */
final class Promises {
    private static final long END_WITHIN_MICROS = 30_000_000;
    private static final long LATE_CHILD_MICROS = 10_000_000;

    private final RunFacts run;
    private final Audit.Options options;
    private final Violations violations;
    private final CorrectionChecks corrections;

    Promises(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.options = options;
        this.violations = violations;
        corrections = new CorrectionChecks(run, options, violations);
    }

    /** Whether it waits for an operator, in a run where that is allowed. */
    boolean isHeld(Parent parent) {
        return (options.allowPaused() || run.mayPause())
                && parent.ending() == null
                && lastStatus(parent).equals("paused");
    }

    void check(Parent parent) {
        reportsNeverGoBack(parent);
        corrections.check(parent);
        reportsNeverRunAhead(parent);
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        keepsToItsTerms(parent, submit, violations);
        Line ending = parent.ending();
        if (ending != null) {
            endsTruly(parent, submit, ending);
        } else if (!isHeld(parent)) {
            violations.add("not-final", parent.id + ": last status " + lastStatus(parent));
        }
    }

    static void keepsToItsTerms(Parent parent, Line submit, Violations violations) {
        if (parent.filled() > submit.size) {
            List<String> parts = parent.children.stream()
                    .filter(child -> child.filled > 0)
                    .limit(12)
                    .map(child -> child + ": " + child.filled)
                    .toList();
            violations.add("overfill", parent.id + ": " + parent.filled() + " of " + submit.size + " " + parts);
        }
        for (Child child : parent.children) {
            if (child.order.buy != submit.buy || !child.order.contract.equals(submit.contract)) {
                violations.add(
                        "wrong-side-or-contract", child + " is " + way(child.order) + ", its parent " + way(submit));
            }
            for (Line fill : child.fills) {
                if (submit.surplus(fill) < 0) {
                    violations.add(
                            "limit-broken",
                            child + ": " + way(submit) + ", " + fill.size + " at " + dollars(fill.price) + " with fee "
                                    + dollars(fill.fee) + ", limit " + dollars(submit.price));
                }
            }
        }
    }

    /**
     * A read comes after everything that was heard before it was asked. A streamed report comes only after earlier
     * streamed ones, since a read can fetch something newer while it is on its way.
     */
    private void reportsNeverGoBack(Parent parent) {
        List<Line> reports = parent.reports;
        // The most filled of the first n reports.
        long[] most = new long[reports.size() + 1];
        long mostStreamed = 0;
        boolean endStreamed = false;
        @Nullable Line ending = null;
        for (int i = 0; i < reports.size(); i++) {
            Line report = reports.get(i);
            boolean streamed = report.began == Line.NEVER;
            int before = i;
            while (!streamed && before > 0 && reports.get(before - 1).t >= report.began) {
                before--;
            }
            long floor = streamed ? mostStreamed : most[before];
            if (report.size < floor) {
                violations.add("filled-decreased", parent.id + ": " + state(report) + ", after " + floor);
            }
            if (ending != null
                    && (report.isFinal() || (streamed ? endStreamed : ending.t < report.began))
                    && !(report.status.equals(ending.status) && report.size == ending.size)) {
                violations.add("final-changed", parent.id + ": " + state(ending) + ", then " + state(report));
            }
            most[i + 1] = Math.max(most[i], report.size);
            ending = ending == null && report.isFinal() ? report : ending;
            mostStreamed = streamed ? Math.max(mostStreamed, report.size) : mostStreamed;
            endStreamed |= streamed && report.isFinal();
        }
    }

    private void reportsNeverRunAhead(Parent parent) {
        List<Line> fills = parent.fills().stream()
                .sorted(Comparator.comparingLong(fill -> fill.t))
                .toList();
        long confirmed = 0;
        int next = 0;
        for (Line report : parent.reports) {
            while (next < fills.size() && fills.get(next).t <= report.t + options.clockSlackMicros()) {
                confirmed += fills.get(next++).size;
            }
            if (report.size > confirmed) {
                violations.add("ahead-of-venues", parent.id + ": " + state(report) + ", when venues had " + confirmed);
                return;
            }
        }
    }

    private void endsTruly(Parent parent, Line submit, Line ending) {
        // What the venues added after a settlement by hand is a correction, which CorrectionChecks counts.
        boolean byHand = parent.settledByHand();
        long filled = byHand ? ending.size : parent.filled();
        String ended = parent.id + ": " + state(ending);
        if (ending.size != filled) {
            violations.add("final-total", ended + ", but venues have " + filled);
        }
        if (ending.status.equals("filled") != (filled == submit.size)) {
            violations.add("final-status", ended + ", with " + filled + " of " + submit.size + " at the venues");
        }
        if (run.declared()
                && ending.t > Math.max(run.timedUntil(), submit.expireAt) + END_WITHIN_MICROS + run.cancelAllMicros()) {
            violations.add("late-final", ended + ", over 30 s after both its expiry and the end of the traffic");
        }
        long endedAt = byHand ? Long.MAX_VALUE : ending.t + options.clockSlackMicros();
        for (Child child : parent.children) {
            if (child.fills.stream().anyMatch(fill -> fill.t > endedAt)) {
                violations.add("fill-after-final", child + " filled after " + ended);
            }
            if (wasOpenAt(child, endedAt)) {
                violations.add("open-child", child + " was still open after " + ended);
            }
        }
    }

    /**
     * A child that ends rejected or lost was never live. One with no end at all is excused only if it may be a late
     * child, settled by a query, that was still on its way to being rejected when the record stopped.
     */
    private boolean wasOpenAt(Child child, long t) {
        if (child.done != null) {
            return child.done.status.equals("cancelled") && child.done.t > t;
        }
        boolean mayBeLate = child.filled == 0 && child.queries > 0 && child.order.t > run.end() - LATE_CHILD_MICROS;
        return child.filled < child.order.size && !mayBeLate;
    }

    /** A slow answer can be older than the reports that were heard while it was on its way, so it dates from its request. */
    private static String lastStatus(Parent parent) {
        return parent.reports.stream()
                .reduce((newest, next) -> knownFrom(next) >= knownFrom(newest) ? next : newest)
                .map(report -> report.status)
                .orElse("unheard");
    }

    private static long knownFrom(Line report) {
        return report.began == Line.NEVER ? report.t : report.began;
    }

    private static String state(Line report) {
        return report.status + " with " + report.size + " at t=" + report.t;
    }

    private static String way(Line order) {
        return (order.buy ? "buy " : "sell ") + order.contract;
    }

    private static String dollars(long micros) {
        return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
    }
}
