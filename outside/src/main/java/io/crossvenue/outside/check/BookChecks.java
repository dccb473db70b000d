package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.Book;
import io.crossvenue.outside.record.Event.Outage;
import io.crossvenue.outside.record.Micros;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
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

    private BookChecks() {}

    static void ownSize(History history, Tally tally) {
        Map<Place, List<VenueChild>> children = history.venues.children.stream()
                .collect(Collectors.groupingBy(child ->
                        new Place(child.venue, child.order.contract(), child.order.side(), child.order.price())));
        List<Outage> outages = history.all(Outage.class);
        for (Book book : history.all(Book.class)) {
            if (outages.stream().anyMatch(outage -> QuorumChecks.disturbs(outage, book.t()))) {
                continue;
            }
            Map.of("buy", book.bids(), "sell", book.asks()).forEach((side, levels) -> {
                for (Book.Level level : levels) {
                    Place place = new Place(level.venue(), book.contract(), side, level.price());
                    judge(book, level, children.getOrDefault(place, List.of()), tally);
                }
            });
        }
    }

    private static void judge(Book book, Book.Level level, List<VenueChild> there, Tally tally) {
        long from = book.sent() - LAG_MAX;
        long until = book.t() + LAG_MAX;
        long most = there.stream()
                .filter(child -> child.order.t() < until && child.endedAt > from)
                .mapToLong(child -> child.order.size())
                .sum();
        boolean rested = there.stream().anyMatch(child -> child.restedAt < from && child.endedAt > until);
        String when = book.contract() + " at " + book.t();
        tally.expectInTime(
                level.own() <= Math.min(most, level.size()), "more is own than the desk had there", when, level, most);
        tally.expectInTime(level.own() > 0 || !rested, "the desk's size is shown as others'", when, level);
    }
}
