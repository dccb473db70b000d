package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.TradeList;
import io.crossvenue.core.venue.VenueReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Holds back a new price that has overtaken its fill, since it does not say what the fill's own figures were, and a booked
 * fill never changes. The child then has size without a price, so its venue is asked. A successor gets the correction from
 * the venue's list, whose cursor waits for it.
 */
final class EarlyPrices {
    /** A venue may never give the first figures again. */
    private static final long PATIENCE_NS = 60_000 * Time.MILLIS;

    private final Time time;
    private final Map<String, Held> byChild = new HashMap<>();

    private record Held(long sinceNs, Set<Execution> prices) {}

    EarlyPrices(Time time) {
        this.time = time;
    }

    boolean holds(String childId) {
        return byChild.containsKey(childId);
    }

    void forget(String childId) {
        byChild.remove(childId);
    }

    /** The report as it should be booked: without the prices that must wait, and with those that need not any longer. */
    VenueReport.Found inOrder(Order order, Child child, VenueReport.Found report) {
        Held before = byChild.remove(child.id());
        if (before == null && report.executions().stream().noneMatch(EarlyPrices::reprices)) {
            return report;
        }
        Held held = before == null ? new Held(time.nowNs(), new LinkedHashSet<>()) : before;
        List<Execution> ready = new ArrayList<>();
        report.executions().forEach(each -> (reprices(each) ? held.prices : ready).add(each));
        // An answer that accounts for the whole child is all that the venue has to say.
        boolean lastWord =
                (report.queryId() != 0 && report.filled() > 0 && sizeOf(report.executions()) >= report.filled())
                        || time.nowNs() - held.sinceNs >= PATIENCE_NS;
        Set<String> told = new HashSet<>();
        ready.forEach(each -> told.add(each.execId()));
        for (Execution price : List.copyOf(held.prices)) {
            if (lastWord
                    || told.contains(price.execId())
                    || TradeList.find(order.fills(), child.id(), price.execId()) != null) {
                held.prices.remove(price);
                ready.add(price);
            }
        }
        if (!held.prices.isEmpty()) {
            byChild.put(child.id(), held);
        }
        List<Execution> unbooked = new ArrayList<>(held.prices);
        ready.stream()
                .filter(each -> TradeList.find(order.fills(), child.id(), each.execId()) == null)
                .forEach(unbooked::add);
        long least = report.state().ended() ? 0 : child.itemised() + sizeOf(unbooked);
        return report.with(Math.max(report.filled(), least), ready);
    }

    private static boolean reprices(Execution execution) {
        return execution.restatement() != null && !execution.restatement().bust();
    }

    private static long sizeOf(Collection<Execution> executions) {
        Set<String> counted = new HashSet<>();
        return executions.stream()
                .filter(each -> counted.add(each.execId()))
                .mapToLong(Execution::size)
                .sum();
    }
}
