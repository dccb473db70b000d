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
final class ContractRows<T> {
    private final Map<String, Integer> places = new HashMap<>();

    /** A removal leaves a hole, and the holes are closed once they are the greater part. */
    private final List<@Nullable T> rows = new ArrayList<>();

    /** For one that is empty. */
    void copyFrom(ContractRows<T> other) {
        places.putAll(other.places);
        rows.addAll(other.rows);
    }

    @Nullable
    T get(String contract) {
        Integer place = places.get(contract);
        return place == null ? null : rows.get(place);
    }

    void put(String contract, T row) {
        Integer place = places.putIfAbsent(contract, rows.size());
        if (place == null) {
            rows.add(row);
        } else {
            rows.set(place, row);
        }
    }

    void remove(String contract) {
        Integer place = places.remove(contract);
        if (place != null) {
            rows.set(place, null);
        }
        if (rows.size() > 2 * places.size()) {
            List<@Nullable T> before = new ArrayList<>(rows);
            rows.clear();
            places.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .forEachOrdered(each -> rows.add(before.get(each.setValue(rows.size()))));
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
