package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Export;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fills that traders were shown, against those that the venues made. */
final class FillChecks {
    private FillChecks() {}

    static void filledGrows(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            List<OrderView> views = order.sightings.stream()
                    .map(Sighting::order)
                    .sorted(Comparator.comparingLong(OrderView::version))
                    .toList();
            for (int i = 1; i < views.size(); i++) {
                OrderView older = views.get(i - 1);
                OrderView newer = views.get(i);
                boolean grew = newer.filled() >= older.filled() && newer.fills().containsAll(older.fills());
                tally.expect(
                        newer.version() == older.version() ? newer.equals(older) : grew,
                        "lost a fill, or has two states in one version",
                        older,
                        newer);
            }
        }
    }

    static void neverAhead(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (Sighting seen : order.sightings) {
                tally.expect(
                        seen.order().filled() <= order.venueFilledBy(seen.heard() + history.clockSlack),
                        "ahead of the venues",
                        order,
                        seen);
            }
            for (Fix report : order.reports()) {
                tally.expect(
                        Long.parseLong(report.tag(14)) <= order.venueFilledBy(report.t() + history.clockSlack),
                        "ahead of the venues",
                        report);
            }
        }
    }

    /** The client settles no child by hand, so no fill may come late. */
    static void finalMatches(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing == null || !closing.ended()) {
                continue;
            }
            expectSame(tally, order, order.inOwnTerms(order.venueFills()), closing.fills());
            long filled = order.venueFilledBy(VenueChild.NEVER);
            boolean full = filled == closing.size();
            tally.expect(
                    closing.filled() == filled && closing.status().equals("filled") == full,
                    "wrong total or status",
                    closing,
                    filled);
            long endHeard = order.endHeardAt() + history.clockSlack;
            for (VenueChild child : order.children) {
                boolean couldTrade = child.restedAt != VenueChild.NEVER || !child.fills.isEmpty();
                tally.expect(!couldTrade || child.endedAt <= endHeard, "live after its order's end", order, child);
            }
        }
    }

    static void bustsBooked(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing != null
                    && !(order.venueBusts().isEmpty() && closing.corrections().isEmpty())) {
                expectSame(tally, order, order.inOwnTerms(order.venueBusts()), closing.corrections());
            }
        }
    }

    static void exportMatches(History history, Tally tally) {
        for (Export export : history.all(Export.class)) {
            List<Execution> made = new ArrayList<>();
            for (OrderHistory order : history.ordersOf(export.trader())) {
                made.addAll(order.inOwnTerms(order.venueFills()));
                made.addAll(order.inOwnTerms(order.venueBusts()));
            }
            expectSame(tally, export.trader(), made, export.rows());
        }
    }

    private static void expectSame(Tally tally, Object whose, List<Execution> made, List<Execution> shown) {
        Map<Execution, Integer> excess = new HashMap<>();
        shown.forEach(execution -> excess.merge(execution, 1, Integer::sum));
        made.forEach(execution -> excess.merge(execution, -1, Integer::sum));
        excess.values().removeIf(count -> count == 0);
        tally.expect(excess.isEmpty(), "shown more (+) or less (-) often than the venues made it", whose, excess);
    }
}
