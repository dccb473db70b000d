package io.crossvenue.core.desk;

import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable map from names to rows, in the order in which the names were first given. An edit costs only what it changes. */
final class OrderedRows<V> {
    final SortedRows<V> byName;

    /** Each name's place, which is written so that places sort as numbers do. */
    private final SortedRows<String> places;

    private final SortedRows<V> byPlace;

    OrderedRows() {
        this(new SortedRows<>(), new SortedRows<>(), new SortedRows<>());
    }

    private OrderedRows(SortedRows<V> byName, SortedRows<String> places, SortedRows<V> byPlace) {
        this.byName = byName;
        this.places = places;
        this.byPlace = byPlace;
    }

    @Nullable
    V get(String name) {
        return byName.get(name);
    }

    /** A view, which costs nothing until it is read. */
    Collection<V> values() {
        return byPlace.values();
    }

    /** The rows that the other map lacks or has with other values, in their order. It is quick if they are few. */
    List<V> changedSince(OrderedRows<V> other) {
        return byName.differences(other.byName).stream()
                .flatMap(name -> Stream.ofNullable(places.get(name)))
                .sorted()
                .flatMap(place -> Stream.ofNullable(byPlace.get(place)))
                .toList();
    }

    /** Of two rows with one name, the later wins. */
    OrderedRows<V> with(List<V> rows, Function<V, String> nameOf) {
        Map<String, @Nullable V> named = new HashMap<>();
        Map<String, @Nullable String> added = new HashMap<>();
        Map<String, @Nullable V> placed = new HashMap<>();
        for (V row : rows) {
            String name = nameOf.apply(row);
            String place = added.getOrDefault(name, places.get(name));
            if (place == null) {
                place = HexFormat.of().toHexDigits(places.size() + added.size());
                added.put(name, place);
            }
            named.put(name, row);
            placed.put(place, row);
        }
        return new OrderedRows<>(byName.with(named), places.with(added), byPlace.with(placed));
    }
}
