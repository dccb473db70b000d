package io.crossvenue.lab.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Events in the order of their times, for each key. */
final class Timelines<K, E> {
    private final Map<K, NavigableMap<Long, List<E>>> byKey = new HashMap<>();

    void add(K key, long t, E event) {
        byKey.computeIfAbsent(key, first -> new TreeMap<>())
                .computeIfAbsent(t, first -> new ArrayList<>(1))
                .add(event);
    }

    /** The first time is included, and the second is not. */
    Stream<E> within(K key, long from, long until) {
        return byKey.getOrDefault(key, Collections.emptyNavigableMap()).subMap(from, until).values().stream()
                .flatMap(List::stream);
    }
}
