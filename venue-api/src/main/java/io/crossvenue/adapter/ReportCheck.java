package io.crossvenue.adapter;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.venue.VenueReport;
import io.crossvenue.core.venue.VenueReport.About;

/** What the router does to every report that an adapter gives it. */
public final class ReportCheck {
    private static final long SIZE_MAX = 1_000 * Terms.SIZE_MAX;

    private ReportCheck() {}

    /** Numbers that no order could have would only corrupt the budget. The child stays at risk instead. */
    public static VenueReport vetted(VenueReport report) {
        return report instanceof VenueReport.Found found && !sound(found)
                ? new VenueReport.Unclear(
                        found.childId(),
                        found.atMicros(),
                        found.queryId() == 0 ? About.ORDER : About.QUERY,
                        found.trouble())
                : report;
    }

    public static boolean sound(VenueReport.Found report) {
        for (Execution each : report.executions()) {
            if (each.size() <= 0 || each.size() > SIZE_MAX || each.price() < 0 || each.price() > Dollars.ONE) {
                return false;
            }
        }
        return report.filled() >= 0 && report.filled() <= SIZE_MAX;
    }
}
