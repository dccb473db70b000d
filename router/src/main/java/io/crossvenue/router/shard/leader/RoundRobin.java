package io.crossvenue.router.shard.leader;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** A queue in which traders take turns. Each trader's items keep their order. */
final class RoundRobin<T> {
    private final Map<String, Line<T>> lines = new HashMap<>();
    private final Deque<Line<T>> turns = new ArrayDeque<>();
    private int size;

    private record Line<T>(String trader, Deque<T> items) {}

    int size() {
        return size;
    }

    /** Of the traders who have items, the one for whom this is greatest. */
    String greatest(ToLongFunction<String> measure) {
        String greatest = turns.getFirst().trader;
        long most = Long.MIN_VALUE;
        // Not over the map, whose table stays as large as the longest backlog made it.
        for (Line<T> line : turns) {
            long measured = measure.applyAsLong(line.trader);
            if (measured >= most) {
                most = measured;
                greatest = line.trader;
            }
        }
        return greatest;
    }

    void add(String trader, T item) {
        Line<T> line = lines.get(trader);
        if (line == null) {
            line = new Line<>(trader, new ArrayDeque<>(1));
            lines.put(trader, line);
            turns.add(line);
        }
        line.items.add(item);
        size++;
    }

    T first() {
        return turns.getFirst().items.getFirst();
    }

    T remove() {
        Line<T> line = turns.removeFirst();
        T item = line.items.removeFirst();
        size--;
        if (line.items.isEmpty()) {
            lines.remove(line.trader);
        } else {
            turns.add(line);
        }
        return item;
    }

    T removeNewest(String trader) {
        Line<T> line = Objects.requireNonNull(lines.get(trader));
        T item = line.items.removeLast();
        size--;
        if (line.items.isEmpty()) {
            lines.remove(trader);
            turns.remove(line);
        }
        return item;
    }
}
