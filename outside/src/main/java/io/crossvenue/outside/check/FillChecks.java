package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Export;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.OrderView.Traded;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fills that traders were shown, against those that the venues made. */
final class FillChecks {
    /** An average is shown with six decimals, rounded either way. */
    private static final BigDecimal ROUNDING = new BigDecimal("0.000001");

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
            // An order in dollars always ends with the size that it bought, and BrokerChecks judges its status.
            boolean full = filled == closing.size();
            tally.expect(
                    closing.filled() == filled
                            && (order.terms.amount() == null ? closing.status().equals("filled") == full : full),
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

    static void tradedStands(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing != null) {
                Traded stands = standing(order);
                tally.expect(agree(stands, closing.traded()), "traded is not what stands", stands, closing);
            }
        }
    }

    private static Traded standing(OrderHistory order) {
        long size = 0;
        BigDecimal fees = BigDecimal.ZERO;
        BigDecimal value = BigDecimal.ZERO;
        for (Execution each : order.venueExecutions()) {
            boolean bust = each.kind().equals(Execution.BUST);
            long change = bust ? -each.size() : each.size();
            size += change;
            fees = bust ? fees.subtract(each.fee()) : fees.add(each.fee());
            value = value.add(each.price().multiply(BigDecimal.valueOf(change)));
        }
        BigDecimal net = order.terms.buys() ? value.add(fees) : value.subtract(fees);
        return new Traded(size, fees, size == 0 ? null : net.divide(BigDecimal.valueOf(size), MathContext.DECIMAL64));
    }

    private static boolean agree(Traded stands, @Nullable Traded shown) {
        if (shown == null || shown.size() != stands.size() || shown.fees().compareTo(stands.fees()) != 0) {
            return false;
        }
        BigDecimal exact = stands.averageNetPrice();
        BigDecimal rounded = shown.averageNetPrice();
        if (exact == null || rounded == null) {
            return exact == null && rounded == null;
        }
        return exact.subtract(rounded).abs().compareTo(ROUNDING) < 0;
    }

    static void exportMatches(History history, Tally tally) {
        for (Export export : history.all(Export.class)) {
            List<Execution> made = new ArrayList<>();
            for (OrderHistory order : history.ordersOf(export.trader())) {
                made.addAll(order.venueExecutions());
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
