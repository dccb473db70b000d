package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Book;
import io.crossvenue.outside.record.Event.Outage;
import io.crossvenue.outside.record.Micros;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The desk's own size in books, against the children that the venues held. */
final class BookChecks {
    /** Feeds lag, and reports are late or lost, so only what lasted this long is certain to be known. */
    private static final long LAG_MAX = 5 * Micros.SECOND;

    private record Place(String venue, String contract, String side, BigDecimal price) {
        Place {
            price = price.stripTrailingZeros();
        }
    }

    /** So much more was shown as the desk's than the venue held. */
    private record Excess(Place place, long size) {}

    private final VenueRecords venues;
    private final Map<Place, List<VenueChild>> children;

    /** No record says where an unsent child would have rested. But it has one place and one size, so it explains one excess. */
    private final Map<UnsentChild, Excess> explained = new HashMap<>();

    private BookChecks(VenueRecords venues) {
        this.venues = venues;
        children = venues.children.stream()
                .collect(Collectors.groupingBy(child ->
                        new Place(child.venue, child.order.contract(), child.order.side(), child.order.price())));
    }

    static void ownSize(History history, Tally tally) {
        BookChecks checks = new BookChecks(history.venues);
        List<Outage> outages = history.all(Outage.class);
        for (Book book : history.all(Book.class)) {
            if (outages.stream().anyMatch(outage -> QuorumChecks.disturbs(outage, book.t()))) {
                continue;
            }
            Map.of("buy", book.bids(), "sell", book.asks()).forEach((side, levels) -> {
                for (Book.Level level : levels) {
                    checks.judge(book, level, new Place(level.venue(), book.contract(), side, level.price()), tally);
                }
            });
        }
    }

    private void judge(Book book, Book.Level level, Place place, Tally tally) {
        List<VenueChild> there = children.getOrDefault(place, List.of());
        long from = book.sent() - LAG_MAX;
        long until = book.t() + LAG_MAX;
        long most = there.stream()
                .filter(child -> child.order.t() < until && child.endedAt > from)
                .mapToLong(child -> child.order.size())
                .sum();
        boolean rested = there.stream().anyMatch(child -> child.restedAt < from && child.endedAt > until);
        String when = book.contract() + " at " + book.t();
        tally.expect(
                level.own() <= level.size()
                        && (level.own() <= most || unsentExplains(new Excess(place, level.own() - most), from, until)),
                "more is own than the desk had there",
                when,
                level,
                most);
        tally.expect(level.own() > 0 || !rested, "the desk's size is shown as others'", when, level);
    }

    /** The router cannot tell an unsent child from one that has just arrived, until its venue has answered. */
    private boolean unsentExplains(Excess excess, long from, long until) {
        List<UnsentChild> possible = venues.unsent.stream()
                .filter(child ->
                        child.firstAsked() < until && child.lastAsked() > from && couldRest(child, excess.place))
                .toList();
        if (possible.stream().anyMatch(child -> excess.equals(explained.get(child)))) {
            return true;
        }
        Optional<UnsentChild> unused =
                possible.stream().filter(child -> !explained.containsKey(child)).findFirst();
        unused.ifPresent(child -> explained.put(child, excess));
        return unused.isPresent();
    }

    /** Its order's other children show its contract and side. */
    private boolean couldRest(UnsentChild child, Place place) {
        return child.venue().equals(place.venue)
                && venues.of(VenueChild.orderIdOf(child.id())).stream()
                        .allMatch(other -> other.order.contract().equals(place.contract)
                                && other.order.side().equals(place.side));
    }
}
