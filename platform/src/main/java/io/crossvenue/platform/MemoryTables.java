package io.crossvenue.platform;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Tables as sorted maps, for one thread. They keep nothing once they are dropped. */
public final class MemoryTables implements Tables {
    private final Map<Table, NavigableMap<byte[], byte[]>> rows = new EnumMap<>(Table.class);

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return rows(table).get(key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
        for (Map.Entry<byte[], byte[]> row : rows(table).subMap(from, to).entrySet()) {
            if (!visitor.visit(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    @Override
    public boolean mayHold(byte[] key) {
        return rows(Table.FILTERED).containsKey(key);
    }

    @Override
    public void write(List<Change> changes) {
        for (Change change : changes) {
            if (change.value() == null) {
                rows(change.table()).remove(change.key());
            } else if (change.adds()) {
                rows(change.table())
                        .merge(
                                change.key(),
                                change.value(),
                                (a, b) -> Tables.counter(Tables.count(a) + Tables.count(b)));
            } else {
                rows(change.table()).put(change.key(), change.value());
            }
        }
    }

    @Override
    public void sync() {}

    @Override
    public void discardBelow(byte[] key) {
        rows(Table.SERIES).headMap(key).clear();
    }

    @Override
    public void close() {}

    private NavigableMap<byte[], byte[]> rows(Table table) {
        return rows.computeIfAbsent(table, unused -> new TreeMap<>(Arrays::compareUnsigned));
    }
}
