package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.OrderView;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** What a broker relies on, by the venues' records: amounts, closes, and who trades with whom. */
final class BrokerChecks {
    private BrokerChecks() {}

    static void amountKept(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            BigDecimal amount = order.terms.amount();
            if (amount == null) {
                continue;
            }
            BigDecimal rest = order.inOwnTerms(order.venueFills()).stream()
                    .map(fill -> fill.price()
                            .multiply(BigDecimal.valueOf(fill.size()))
                            .add(fill.fee()))
                    .reduce(amount, BigDecimal::subtract);
            tally.expect(rest.signum() >= 0, "spent more than its amount", order, rest);
            OrderView closing = order.closing;
            if (closing != null && closing.status().equals("filled")) {
                tally.expect(
                        closing.filled() > 0 && rest.compareTo(order.terms.limit()) < 0,
                        "filled with money left for a contract",
                        order,
                        rest);
            }
        }
    }

    /** A router may not yet have heard of a bust, so one counts only in a close's favour. */
    static void closesStopAtFlat(History history, Tally tally) {
        Map<List<String>, List<OrderHistory>> byPosition =
                history.entered().stream().collect(Collectors.groupingBy(BrokerChecks::positionOf));
        for (List<OrderHistory> orders : byPosition.values()) {
            List<VenueChild> all =
                    orders.stream().flatMap(order -> order.children.stream()).toList();
            for (OrderHistory order : orders) {
                for (VenueChild close : order.terms.reduceOnly() == null ? List.<VenueChild>of() : order.children) {
                    for (VenueChild.Line fill : close.fills) {
                        long there = all.stream()
                                .filter(other -> other.venue.equals(close.venue))
                                .mapToLong(other -> closable(close, other, fill.t()))
                                .sum();
                        long net = all.stream()
                                .mapToLong(other -> closable(close, other, fill.t()))
                                .sum();
                        long left = closesOnePart(order) ? there : Math.min(there, net);
                        tally.expect(left >= 0, "closed past flat", order, close, left);
                    }
                }
            }
        }
    }

    /** False if the router had told of a position on the close's venues, and the open orders could not have been closing all of it. */
    static boolean mayHaveHadNothingToClose(History history, Call refusal) {
        OrderHistory close = history.order(refusal.subject()).orElse(null);
        if (close == null || close.terms.reduceOnly() == null) {
            return false;
        }
        Map<String, Long> heldAtLeast = new HashMap<>();
        List<OrderHistory> open = new ArrayList<>();
        for (OrderHistory other : history.ordersOf(close.intent.trader())) {
            if (!positionOf(other).equals(positionOf(close)) || other.intent.t() > refusal.t() || !other.entered()) {
                continue;
            }
            boolean closes = other.terms.venueSide().equals(close.terms.venueSide());
            if (other.endHeardAt() < refusal.sent()) {
                for (VenueChild child : other.children) {
                    long filled = sizeBy(child.fills, VenueChild.NEVER);
                    heldAtLeast.merge(
                            child.venue, closes ? -filled : filled - sizeBy(child.busts, VenueChild.NEVER), Long::sum);
                }
            } else if (closes) {
                open.add(other);
            }
        }
        long net = heldAtLeast.values().stream().mapToLong(size -> size).sum();
        if ((!closesOnePart(close) || open.stream().anyMatch(other -> other.terms.reduceOnly() != null))
                && couldTrade(open, net)) {
            return true;
        }
        heldAtLeast.entrySet().removeIf(held -> held.getValue() <= 0 || !close.mayUse(held.getKey()));
        return couldClose(open, heldAtLeast)
                && heldAtLeast.entrySet().stream().allMatch(held -> couldClose(open, Map.ofEntries(held)));
    }

    /** A child that no venue has read yet also counts at its router, so this goes by the orders' terms. */
    private static boolean couldClose(List<OrderHistory> orders, Map<String, Long> heldByVenue) {
        List<OrderHistory> there = orders.stream()
                .filter(order -> heldByVenue.keySet().stream().anyMatch(order::mayUse))
                .toList();
        return couldTrade(
                there, heldByVenue.values().stream().mapToLong(size -> size).sum());
    }

    private static boolean couldTrade(List<OrderHistory> orders, long size) {
        return orders.stream().anyMatch(order -> order.terms.amount() != null)
                || orders.stream().mapToLong(OrderHistory::largestSize).sum() >= size;
    }

    private static List<String> positionOf(OrderHistory order) {
        return List.of(
                order.intent.trader(), Objects.requireNonNullElse(order.terms.account(), ""), order.terms.contract());
    }

    /** Only such a close may take the net position past flat. */
    private static boolean closesOnePart(OrderHistory close) {
        List<String> venues = close.terms.venues();
        return close.terms.timeInForce().equals("ioc")
                && venues != null
                && Set.copyOf(venues).size() == 1;
    }

    private static long closable(VenueChild close, VenueChild other, long time) {
        long filled = sizeBy(other.fills, time);
        return other.order.side().equals(close.order.side()) ? sizeBy(other.busts, time) - filled : filled;
    }

    private static long sizeBy(List<VenueChild.Line> lines, long time) {
        return lines.stream()
                .filter(line -> line.t() <= time)
                .mapToLong(VenueChild.Line::size)
                .sum();
    }

    static void noSelfTrade(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            String customer =
                    order.terms.account() == null ? null : order.intent.trader() + "/" + order.terms.account();
            for (VenueChild child : order.children) {
                tally.expect(
                        !child.accountsApart || Objects.equals(customer, child.order.account()),
                        "named another account",
                        order,
                        child);
            }
        }
        for (VenueChild child : history.venues.children) {
            for (VenueChild.Line fill : child.fills) {
                String against = fill.against();
                if (against != null) {
                    tally.expect(
                            history.venues.of(against.substring(0, against.lastIndexOf('-'))).stream()
                                    .anyMatch(other -> other.order.id().equals(against) && other.strangerTo(child)),
                            "traded with itself or the desk",
                            child,
                            against);
                }
            }
        }
    }
}
