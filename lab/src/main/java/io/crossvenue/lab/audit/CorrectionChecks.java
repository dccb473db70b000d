package io.crossvenue.lab.audit;

import java.util.Comparator;
import java.util.List;

/** Checks that an order's trader ends with what the venues have, after busts, new prices and settlements by hand. */
final class CorrectionChecks {
    private final RunFacts run;
    private final Audit.Options options;
    private final Violations violations;

    CorrectionChecks(RunFacts run, Audit.Options options, Violations violations) {
        this.run = run;
        this.options = options;
        this.violations = violations;
    }

    void check(Parent parent) {
        List<Line> made = parent.corrections();
        if (parent.settledByHand()) {
            checkSettled(parent, made);
            return;
        }
        for (Line report : parent.reports) {
            List<Line> before = until(made, report.t + options.clockSlackMicros());
            if (report.corrections > before.size() || report.sizeChange < -busted(before) || report.sizeChange > 0) {
                violations.add("correction-invented", told(parent, report) + ", when venues had " + state(before));
                return;
            }
        }
        List<Line> due = until(made, run.heardUntil());
        parent.reports.stream()
                .max(Comparator.comparingLong(report -> report.corrections))
                .filter(most -> most.corrections < due.size() || most.sizeChange > -busted(due))
                .ifPresent(most -> violations.add("correction-missed", told(parent, most) + ", of " + state(due)));
    }

    /** The venue's fills may become late fills or reprice an operator's, and a bust may be split between the two. */
    private void checkSettled(Parent parent, List<Line> made) {
        List<Line> fills = parent.fills();
        long step = fills.stream()
                .mapToLong(fill -> run.venue(fill.venue).sizeStep())
                .min()
                .orElse(Line.CONTRACT);
        for (Line report : parent.reports) {
            long heardAt = report.t + options.clockSlackMicros();
            List<Line> before = until(made, heardAt);
            List<Line> filled = until(fills, heardAt);
            // A fill that is reported out of order can be booked in pieces, each of a size step or more.
            long lateFillsMax = Math.floorDiv(report.sizeChange + busted(before), step);
            // A venue's fill that replaces part of an operator's costs one more: the bust that takes that part back.
            long repricedMax = report.size > 0 ? filled.size() + Math.min(report.unconfirmed, filled.size()) : 0;
            if (report.corrections > lateFillsMax + repricedMax + 2L * before.size()
                    || report.sizeChange < -busted(before)
                    || report.sizeChange > Math.max(0, sizeOf(filled) - report.size)) {
                violations.add(
                        "correction-invented",
                        told(parent, report) + ", when venues had filled " + Line.contracts(sizeOf(filled)) + " and "
                                + state(before));
                return;
            }
        }
        long due = run.heardUntil();
        Line last = parent.reports.stream()
                .max(Comparator.<Line>comparingLong(report -> report.corrections)
                        .thenComparingLong(report -> report.size))
                .orElseThrow();
        long net = last.size + last.sizeChange;
        if (net < sizeOf(until(fills, due)) - busted(made) || net > parent.filled() - busted(until(made, due))) {
            violations.add(
                    "final-total",
                    parent.id + " was settled by hand and shows " + Line.contracts(net)
                            + " after corrections, but venues have " + Line.contracts(parent.filled() - busted(made)));
        } else if (last.corrections < until(made, due).size()) {
            violations.add("correction-missed", told(parent, last) + ", of " + state(until(made, due)));
        }
    }

    private static long sizeOf(List<Line> fills) {
        return fills.stream().mapToLong(fill -> fill.size).sum();
    }

    private static List<Line> until(List<Line> lines, long t) {
        return lines.stream().filter(line -> line.t <= t).toList();
    }

    private static long busted(List<Line> corrections) {
        return -corrections.stream().mapToLong(line -> line.sizeChange).sum();
    }

    private static String told(Parent parent, Line report) {
        return parent.id + ": heard of " + report.corrections + " corrections for " + Line.contracts(report.sizeChange)
                + " by t=" + report.t;
    }

    private static String state(List<Line> corrections) {
        return corrections.size() + " for " + Line.contracts(-busted(corrections));
    }
}
