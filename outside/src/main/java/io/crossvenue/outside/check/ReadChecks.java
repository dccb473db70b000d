package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Event.Listing;
import io.crossvenue.outside.record.Event.Push;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads, lists and streams never go back and miss nothing, whichever routers serve them. */
final class ReadChecks {
    private ReadChecks() {}

    static void readsGoForward(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (Sighting read : order.askedAfter(Sighting.PUSHED)) {
                order.sightings.stream()
                        .filter(earlier -> earlier.heard() < read.asked())
                        .max(Comparator.comparingLong(earlier -> earlier.order().version()))
                        .ifPresent(newest -> tally.expect(
                                read.order().version() >= newest.order().version(), "went back", order, newest, read));
                for (Fix report : order.reports()) {
                    if (report.t() < read.asked()) {
                        tally.expect(shows(read.order(), report), "older than a FIX report", report, read);
                    }
                }
            }
        }
    }

    private static boolean shows(OrderView view, Fix report) {
        return (!report.has(150, "F") || view.fills().contains(FixChecks.fill(report)))
                && (!report.reportsEnd() || view.ended());
    }

    /** Reads come from memory, from snapshots and from the archive, and each must keep the terms whole. */
    static void termsShown(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Terms terms = order.terms;
            for (Sighting seen : order.sightings) {
                OrderView view = seen.order();
                boolean fixed = terms.contract().equals(view.contract())
                        && terms.side().equals(view.side())
                        && terms.outcome().equals(view.outcome())
                        && terms.timeInForce().equals(view.timeInForce())
                        && micros(terms.expireAt()) == micros(view.expireAt())
                        && micros(terms.enterBy()) == micros(view.enterBy())
                        && Objects.requireNonNullElse(terms.venues(), List.of())
                                .equals(Objects.requireNonNullElse(view.venues(), List.of()))
                        && Objects.equals(terms.postOnly(), true) == view.postOnly()
                        && Objects.equals(terms.reduceOnly(), true) == view.reduceOnly()
                        && Objects.equals(terms.account(), view.account())
                        && dollars(terms.amount()).compareTo(dollars(view.amount())) == 0;
                boolean asSent = (terms.amount() != null || terms.size() == view.size())
                        && terms.limit().compareTo(view.limit()) == 0;
                tally.expect(fixed && (asSent || !order.amendments.isEmpty()), "shown with other terms", terms, view);
            }
        }
    }

    private static BigDecimal dollars(@Nullable BigDecimal amount) {
        return Objects.requireNonNullElse(amount, BigDecimal.ZERO);
    }

    private static long micros(@Nullable String time) {
        return time == null ? VenueChild.NEVER : Micros.parse(time);
    }

    static void listsComplete(History history, Tally tally) {
        for (Listing listing : history.all(Listing.class)) {
            Set<String> listed = new HashSet<>();
            for (OrderView view : listing.orders()) {
                tally.expect(listed.add(view.clientOrderId()), "listed twice", view.orderId(), listing.sent());
            }
            for (OrderHistory order : history.ordersOf(listing.trader())) {
                if (order.acknowledgedAt() < listing.sent()) {
                    tally.expect(
                            listed.contains(order.terms.clientOrderId()), "left out of a list", order, listing.sent());
                }
            }
        }
    }

    static void streamGoesForward(History history, Tally tally) {
        Map<String, Push> latest = new HashMap<>();
        for (Push push : history.all(Push.class)) {
            Push before = latest.put(push.order().orderId(), push);
            if (before != null) {
                tally.expect(push.order().version() >= before.order().version(), "went back", before, push);
            }
        }
    }

    static void streamComplete(History history, Tally tally) {
        // A drill's trader has no stream, or one only for the key that it loses.
        Set<String> drilled = history.subjectsOf(Action.KILL, Action.CANCEL_ALL, Action.RENEW);
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing != null && !drilled.contains(order.intent.trader())) {
                boolean heard = order.sightings.stream()
                        .anyMatch(seen ->
                                seen.asked() == Sighting.PUSHED && seen.order().version() >= closing.version());
                tally.expect(heard, "its last state never came on the stream", order, closing.version());
            }
        }
    }
}
