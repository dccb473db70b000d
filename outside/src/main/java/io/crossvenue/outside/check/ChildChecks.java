package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What reached the venues, by their own records. */
final class ChildChecks {
    private ChildChecks() {}

    static void noOverfill(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            long asked = order.terms.amount() == null ? order.largestSize() : Long.MAX_VALUE;
            long size = order.closing == null ? asked : Math.min(asked, order.closing.size());
            long filled = order.venueFilledBy(VenueChild.NEVER);
            tally.expect(filled <= size, "overfilled", order, filled, size);
        }
    }

    static void sentOnce(History history, Tally tally) {
        Set<String> ids = new HashSet<>();
        for (VenueChild child : history.venues.children) {
            tally.expect(ids.add(child.order.id()), "arrived again", child);
        }
    }

    static void limitKept(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            for (VenueChild.Line fill : order.venueFills()) {
                boolean amended = order.amendments.stream()
                        .anyMatch(amendment ->
                                fill.t() + history.clockSlack > amendment.t() && order.within(amendment.limit(), fill));
                tally.expect(
                        amended || order.within(order.terms.limit(), fill), "worse than the limit", order.terms, fill);
            }
        }
    }

    static void termsKept(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Terms terms = order.terms;
            for (VenueChild child : order.children) {
                boolean same = child.order.contract().equals(terms.contract())
                        && child.order.side().equals(terms.venueSide());
                boolean chosen = terms.venues() == null || terms.venues().contains(child.venue);
                boolean took =
                        child.fills.stream().anyMatch(fill -> fill.liquidity().equals("taker"));
                boolean rested = child.restedAt != VenueChild.NEVER;
                boolean broke = (took && terms.postOnly() != null)
                        || (rested && terms.timeInForce().equals("ioc"));
                tally.expect(same && chosen && !broke, "against its order's terms", terms, child);
            }
        }
    }

    static void displayKept(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            Long display = order.terms.displaySize();
            for (VenueChild child : order.children) {
                if (display != null && child.restedAt != VenueChild.NEVER) {
                    long resting = order.children.stream()
                                    .mapToLong(each -> each.heldAt(child.restedAt))
                                    .sum()
                            - order.venueFilledBy(child.restedAt);
                    tally.expect(resting <= display, "showed more than its display size", order, resting, child);
                }
            }
        }
    }

    static void childrenListed(History history, Tally tally) {
        for (OrderHistory order : history.entered()) {
            OrderView closing = order.closing;
            if (closing != null && closing.ended()) {
                List<VenueChild> unlisted = order.children.stream()
                        .filter(child -> !child.listedIn(closing))
                        .toList();
                tally.expect(
                        unlisted.size() <= closing.trimmedChildren()
                                && unlisted.stream().allMatch(child -> child.fills.isEmpty()),
                        "left out a child that filled, or more than it counts",
                        order,
                        closing.trimmedChildren(),
                        unlisted);
            }
        }
    }

    /** Judges every child that began to rest while the client ran. The venues must share one clock. */
    static void neverCrossed(History history, Tally tally) {
        long start = history.all(Event.class).get(0).t();
        Map<String, List<VenueChild>> resting = new HashMap<>();
        history.venues.children.stream()
                .filter(child -> child.restedAt != VenueChild.NEVER)
                .sorted(Comparator.comparingLong(child -> child.restedAt))
                .forEachOrdered(child -> {
                    List<VenueChild> book =
                            resting.computeIfAbsent(child.order.contract(), contract -> new ArrayList<>());
                    book.removeIf(other -> other.endedAt <= child.restedAt);
                    if (child.restedAt >= start) {
                        List<VenueChild> crossed = book.stream()
                                .filter(other -> crosses(child, other) || crosses(other, child))
                                .toList();
                        tally.expect(crossed.isEmpty(), "rested across the desk's own", child, crossed);
                    }
                    book.add(child);
                });
    }

    private static boolean crosses(VenueChild bid, VenueChild offer) {
        return !bid.strangerTo(offer)
                && bid.order.side().equals("buy")
                && offer.order.side().equals("sell")
                && bid.order.price().compareTo(offer.order.price()) >= 0;
    }
}
