package io.crossvenue.core.desk;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable map from names to rows, in the order in which the names were first given. An edit costs only what it changes. */
final class OrderedRows<V> {
    final SortedRows<V> byName;

    /** Each name under its place, which is written so that places sort as numbers do. */
    private final SortedRows<String> names;

    OrderedRows() {
        this(new SortedRows<>(), new SortedRows<>());
    }

    private OrderedRows(SortedRows<V> byName, SortedRows<String> names) {
        this.byName = byName;
        this.names = names;
    }

    @Nullable
    V get(String name) {
        return byName.get(name);
    }

    /** A view, which costs nothing until it is read. */
    Collection<V> values() {
        return new AbstractCollection<>() {
            @Override
            public Iterator<V> iterator() {
                Iterator<String> each = names.values().iterator();
                return new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return each.hasNext();
                    }

                    @Override
                    public V next() {
                        return Objects.requireNonNull(get(each.next()));
                    }
                };
            }

            @Override
            public int size() {
                return names.size();
            }
        };
    }

    /** Of two rows with one name, the later wins. */
    OrderedRows<V> with(List<V> rows, Function<V, String> nameOf) {
        Map<String, @Nullable V> edits = new HashMap<>();
        Map<String, @Nullable String> added = new HashMap<>();
        for (V row : rows) {
            String name = nameOf.apply(row);
            if (edits.put(name, row) == null && get(name) == null) {
                added.put(HexFormat.of().toHexDigits(names.size() + added.size()), name);
            }
        }
        return new OrderedRows<>(byName.with(edits), names.with(added));
    }
}
