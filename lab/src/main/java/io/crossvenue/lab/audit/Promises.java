package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks one order against each promise. It shares no code with the router, so that they cannot err alike. */
final class Promises {
    private static final long LATE_CHILD_MICROS = 10_000_000;

    private final RunFacts run;
    private final Audit.Options options;
    private final Violations violations;
    private final CorrectionChecks corrections;
    private final MoneyChecks money;

    Promises(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.options = options;
        this.violations = violations;
        corrections = new CorrectionChecks(run, options, violations);
        money = new MoneyChecks(run, violations);
    }

    void check(Parent parent) {
        reportsNeverGoBack(parent);
        corrections.check(parent);
        money.check(parent);
        reportsNeverRunAhead(parent);
        Line submit = parent.submit;
        if (submit == null) {
            return;
        }
        keepsToItsTerms(parent, submit, options, violations);
        Line ending = parent.ending();
        if (ending != null) {
            endsTruly(parent, submit, ending);
        }
    }

    static void keepsToItsTerms(Parent parent, Line submit, Audit.Options options, Violations violations) {
        if (submit.amount != 0) {
            AmountCheck.check(parent, submit, options.clockSlackMicros(), violations);
        } else if (parent.filled() > submit.size) {
            List<String> parts = parent.children.stream()
                    .filter(child -> child.filled > 0)
                    .limit(12)
                    .map(child -> child + ": " + Line.contracts(child.filled))
                    .toList();
            violations.add(
                    "overfill",
                    parent.id + ": " + Line.contracts(parent.filled()) + " of " + Line.contracts(submit.size) + " "
                            + parts);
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
                            child + ": " + way(submit) + ", " + Line.contracts(fill.size) + " at "
                                    + Line.dollars(fill.price) + " with fee " + Line.dollars(fill.fee) + ", limit "
                                    + Line.dollars(submit.price));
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
                violations.add(
                        "filled-decreased", parent.id + ": " + report.state() + ", after " + Line.contracts(floor));
            }
            if (ending != null
                    && (report.isFinal() || (streamed ? endStreamed : ending.t < report.began))
                    && !(report.status.equals(ending.status) && report.size == ending.size)) {
                violations.add("final-changed", parent.id + ": " + ending.state() + ", then " + report.state());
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
                violations.add(
                        "ahead-of-venues",
                        parent.id + ": " + report.state() + ", when venues had " + Line.contracts(confirmed));
                return;
            }
        }
    }

    private void endsTruly(Parent parent, Line submit, Line ending) {
        // What the venues added after a settlement by hand is a correction, which CorrectionChecks counts.
        boolean byHand = parent.settledByHand();
        long filled = byHand ? ending.size : parent.filled();
        String ended = parent.id + ": " + ending.state();
        if (ending.size != filled) {
            violations.add("final-total", ended + ", but venues have " + Line.contracts(filled));
        }
        if (submit.amount == 0 && ending.status.equals("filled") != (filled == submit.size)) {
            violations.add(
                    "final-status",
                    ended + ", with " + Line.contracts(filled) + " of " + Line.contracts(submit.size)
                            + " at the venues");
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

    private static String way(Line order) {
        return (order.buy ? "buy " : "sell ") + order.contract;
    }
}
