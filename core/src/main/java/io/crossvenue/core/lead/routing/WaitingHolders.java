package io.crossvenue.core.lead.routing;

import io.crossvenue.core.market.Book;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongConsumer;

/**
 * The orders that hold size until their next look. A child that falls short may show that their size has gone. They then
 * choose again before later orders do, or those would take the next best size from them. Orders are given by number.
 */
final class WaitingHolders {
    private final Map<Long, List<Offer>> held = new HashMap<>();
    private final NavigableSet<Long> displaced = new TreeSet<>();

    void holds(long order, Offer leg) {
        held.computeIfAbsent(order, number -> new ArrayList<>(2)).add(leg);
    }

    void released(long order) {
        held.remove(order);
        displaced.remove(order);
    }

    void childFellShort(long itsOrder, Book book) {
        held.forEach((order, legs) -> {
            if (order < itsOrder && Offer.on(book, legs) != null) {
                displaced.add(order);
            }
        });
    }

    /** Gives each displaced order that is older than this one a single turn, oldest first. */
    void serveBefore(long order, LongConsumer decide) {
        while (!displaced.isEmpty() && displaced.first() < order) {
            long earlier = displaced.first();
            displaced.remove(earlier);
            decide.accept(earlier);
        }
    }
}
