package io.crossvenue.lab.audit;

import java.io.PrintWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A report, for people. */
final class ReportText {
    private ReportText() {}

    static void print(Report report, PrintWriter out) {
        out.printf("%-22s %9s %9s %9s %9s%n", "Time in ms", "p50", "p99", "p99.9", "max");
        times(out, "to done", report.timeToDone());
        times(out, "to acknowledgement", report.timeToAck());
        times(out, "to a venue", report.timeToVenue());
        if (report.byInterface().size() > 1) {
            report.byInterface().forEach((via, slice) -> times(out, "  over " + via, slice.timeToVenue()));
        }
        times(out, "to cancel", report.timeToCancel());
        times(out, "to a 429 or 503", report.timeToRefusal());
        report.timeToRead().forEach((what, ms) -> times(out, "to read a " + what, ms));
        times(out, "in the client itself", report.clientDelay());
        out.println();
        row(
                out,
                "Traffic",
                "%,.1f parents/s, %,d book updates/s, %,d refused, %,d with no known outcome"
                        .formatted(
                                report.parentsPerSec(),
                                report.updatesPerSec(),
                                report.refused(),
                                report.counts().get("unknownOutcome")));
        row(
                out,
                "Filled",
                "%s of ioc size, %s of the mean ioc order, %s of resting size"
                        .formatted(
                                percent(report.fillShare()),
                                percent(report.orderFillShare()),
                                percent(report.restingFillShare())));
        row(out, "Surplus", decimal(report.surplusCents()) + " cents for each ioc contract ordered");
        row(
                out,
                "Children",
                "%s a parent, %s missed, %,.1f re-routes/s, %s queries each"
                        .formatted(
                                decimal(report.childrenPerParent()),
                                percent(report.missShare()),
                                report.reroutesPerSec(),
                                decimal(report.queriesPerChild())));
        row(
                out,
                "Mishaps",
                "%,d rate-limited, %,d cancels lost to fills, %,d self-trades stopped, %s unknown at most"
                        .formatted(
                                report.rateLimited(),
                                report.cancelFillRaces(),
                                report.selfTrades(),
                                report.peakUnknownChildren() == null ? "-" : report.peakUnknownChildren()));
        row(
                out,
                "Gaps",
                "%,.0f ms without an acknowledgement, %,.0f ms without a child"
                        .formatted(report.longestAckGapMs(), report.longestRouteGapMs()));
        if (!report.pausedOrders().isEmpty()) {
            row(out, "Paused", report.counts().get("paused") + " orders wait for an operator; see pausedOrders");
        }
        out.println();
        verdict(report, out);
        out.flush();
    }

    private static void verdict(Report report, PrintWriter out) {
        for (Report.Violation violation : report.violations()) {
            out.printf("VIOLATION %s: %,d%n", violation.kind(), violation.count());
            violation.examples().forEach(example -> out.println("  " + example));
        }
        out.printf(
                "%s: %,d orders, %,d children and %,d fills checked against the venues' own records.%n",
                report.clean() ? "Every promise held" : "PROMISES BROKEN",
                report.counts().get("submitted"),
                report.counts().get("children"),
                report.counts().get("fills"));
    }

    private static void times(PrintWriter out, String name, Report.@Nullable Times ms) {
        if (ms != null) {
            out.printf("  %-20s %,9.2f %,9.2f %,9.2f %,9.2f%n", name, ms.p50(), ms.p99(), ms.p999(), ms.max());
        }
    }

    private static void row(PrintWriter out, String name, String text) {
        out.printf("%-9s %s%n", name, text);
    }

    private static String percent(@Nullable Double share) {
        return share == null ? "-" : String.format(Locale.ROOT, "%.1f%%", share * 100);
    }

    private static String decimal(@Nullable Double value) {
        return value == null ? "-" : String.format(Locale.ROOT, "%.3f", value);
    }
}
