package io.crossvenue.api.http;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A set of orders. A shard numbers its orders in long runs, so each takes about one bit. */
final class OrdersMet {
    private static final int RUN = 4_096;

    private final Map<Run, BitSet> runs = new HashMap<>();

    private record Run(int shard, long index) {}

    /** Returns whether it is new. */
    boolean add(int shard, long number) {
        BitSet run = runs.computeIfAbsent(new Run(shard, number / RUN), unused -> new BitSet());
        int place = (int) (number % RUN);
        boolean met = run.get(place);
        run.set(place);
        return !met;
    }
}
