package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;

/** Other firms' best prices at every moment, by the venues' records. They record these for the busiest contracts only. */
final class TrueMarket {
    /** By when each began. An empty side has the price 0. */
    private final Map<Side, NavigableMap<Long, Long>> prices = new HashMap<>();

    private final Set<String> contracts = new HashSet<>();

    void read(String venue, LineFields line) {
        Side side = new Side(venue, line.text("contract"), line.text("side").equals("buy"));
        contracts.add(side.contract());
        prices.computeIfAbsent(side, first -> new TreeMap<>()).put(line.whole("t", 0), line.money("price"));
    }

    /** A venue starts with empty books. */
    void started(String venue, long t) {
        prices.forEach((side, known) -> {
            if (side.venue().equals(venue)) {
                known.put(t, 0L);
            }
        });
    }

    boolean recorded(String contract) {
        return contracts.contains(contract);
    }

    /** The parts of this time in which other firms had a price, and it passed the test. */
    Spans when(Side side, long from, long until, LongPredicate test) {
        NavigableMap<Long, Long> known = prices.getOrDefault(side, Collections.emptyNavigableMap());
        Long first = known.floorKey(from);
        Spans spans = new Spans();
        known.subMap(first == null ? from : first, true, until, false).forEach((since, price) -> {
            if (price != 0 && test.test(price)) {
                Long next = known.higherKey(since);
                spans.add(Math.max(from, since), next == null ? until : Math.min(until, next));
            }
        });
        return spans;
    }
}
