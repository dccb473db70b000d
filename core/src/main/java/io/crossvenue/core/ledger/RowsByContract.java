package io.crossvenue.core.ledger;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One row for each contract, in the order in which they first came. Every replica lists them each second. Walking a linked map of
 * 10,000 held its thread up for a millisecond, so they are in an array.
 */
final class RowsByContract<T> {
    private Map<String, Integer> places = new HashMap<>();

    /** Whether a copy may have the same places. They seldom change, and copying them would hold up a takeover. */
    private boolean shared;

    /** A removal leaves a hole, and the holes are closed once they are the greater part. */
    private final List<@Nullable T> rows = new ArrayList<>();

    /** For one that is empty. */
    void copyFrom(RowsByContract<T> other) {
        places = other.places;
        shared = true;
        other.shared = true;
        rows.addAll(other.rows);
    }

    @Nullable
    T get(String contract) {
        Integer place = places.get(contract);
        return place == null ? null : rows.get(place);
    }

    void put(String contract, T row) {
        Integer place = places.get(contract);
        if (place == null) {
            stopSharing();
            places.put(contract, rows.size());
            rows.add(row);
        } else {
            rows.set(place, row);
        }
    }

    void remove(String contract) {
        if (!places.containsKey(contract)) {
            return;
        }
        stopSharing();
        rows.set(places.remove(contract), null);
        if (rows.size() > 2 * places.size()) {
            List<@Nullable T> before = new ArrayList<>(rows);
            rows.clear();
            places.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .forEachOrdered(each -> rows.add(before.get(each.setValue(rows.size()))));
        }
    }

    private void stopSharing() {
        if (shared) {
            shared = false;
            places = new HashMap<>(places);
        }
    }

    List<T> all() {
        List<T> all = new ArrayList<>(places.size());
        for (T row : rows) {
            if (row != null) {
                all.add(row);
            }
        }
        return Collections.unmodifiableList(all);
    }
}
