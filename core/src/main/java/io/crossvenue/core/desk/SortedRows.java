package io.crossvenue.core.desk;

import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from names to rows, in the order of the names. The rows lie in blocks, and an edit copies only the
 * blocks that it touches. The rest are shared, which also lets two versions be compared without reading them.
 */
public final class SortedRows<V> {
    private static final int BLOCK_ROWS_MAX = 128;

    /** None is empty. */
    private final List<Block<V>> blocks;

    /** Each block's first name, so that a search touches no block but the one that it finds. */
    private final String[] firstNames;

    private final int size;

    /** Every order looks its contract up several times, so a block finds a name by its hash and reads no other. */
    private static final class Block<V> {
        private static final int SLOT_BITS = 9;

        final List<String> names;
        final List<V> rows;
        /** Each name's place plus one, with linear probing. */
        private final byte[] slots;

        Block(List<String> names, List<V> rows) {
            this.names = new ArrayList<>(names);
            this.rows = new ArrayList<>(rows);
            slots = new byte[1 << SLOT_BITS];
            for (int place = 0; place < names.size(); place++) {
                slots[slotOf(names.get(place))] = (byte) (place + 1);
            }
        }

        /** With the same names as the other, whose index it shares. */
        Block(Block<V> other, List<V> rows) {
            names = other.names;
            slots = other.slots;
            this.rows = rows;
        }

        @Nullable
        V get(String name) {
            int place = placeIn(slotOf(name));
            return place < 0 ? null : rows.get(place);
        }

        private int slotOf(String name) {
            int slot = (name.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
            while (placeIn(slot) >= 0 && !names.get(placeIn(slot)).equals(name)) {
                slot = (slot + 1) % slots.length;
            }
            return slot;
        }

        private int placeIn(int slot) {
            return Byte.toUnsignedInt(slots[slot]) - 1;
        }
    }

    public SortedRows() {
        this(List.of(), 0);
    }

    private SortedRows(List<Block<V>> blocks, int size) {
        this.blocks = blocks;
        this.size = size;
        firstNames = blocks.stream().map(block -> block.names.get(0)).toArray(String[]::new);
    }

    int size() {
        return size;
    }

    public @Nullable V get(String name) {
        return blocks.isEmpty() ? null : blocks.get(blockOf(name)).get(name);
    }

    /** A view, which costs nothing until it is read. */
    public Collection<V> values() {
        return new AbstractCollection<>() {
            @Override
            public Iterator<V> iterator() {
                return blocks.stream().flatMap(block -> block.rows.stream()).iterator();
            }

            @Override
            public int size() {
                return size;
            }
        };
    }

    /** The rows whose names begin so. */
    List<V> startingWith(String prefix) {
        List<V> found = new ArrayList<>();
        for (Block<V> block : blocks.subList(blockOf(prefix), blocks.size())) {
            for (int place = 0; place < block.names.size(); place++) {
                String name = block.names.get(place);
                if (name.startsWith(prefix)) {
                    found.add(block.rows.get(place));
                } else if (name.compareTo(prefix) > 0) {
                    return found;
                }
            }
        }
        return found;
    }

    /** A name that is given no row is removed. */
    public SortedRows<V> with(Map<String, @Nullable V> edits) {
        if (edits.isEmpty()) {
            return this;
        }
        List<String> names = edits.keySet().stream().sorted().toList();
        List<Block<V>> old = blocks.isEmpty() ? List.of(new Block<>(List.of(), List.of())) : blocks;
        List<Block<V>> next = new ArrayList<>(old.size() + 1);
        int newSize = size;
        int copied = 0;
        for (int from = 0; from < names.size(); ) {
            int index = blockOf(names.get(from));
            int to = from + 1;
            while (to < names.size()
                    && (index + 1 == old.size() || names.get(to).compareTo(firstNames[index + 1]) < 0)) {
                to++;
            }
            next.addAll(old.subList(copied, index));
            newSize += appendEdited(next, old.get(index), names.subList(from, to), edits);
            copied = index + 1;
            from = to;
        }
        next.addAll(old.subList(copied, old.size()));
        return new SortedRows<>(next, newSize);
    }

    /** The names whose rows differ from the other map's, or which only one of the two has, in order. */
    @SuppressWarnings("ReferenceEquality") // What the two share need not be read, and reading is most of the cost.
    List<String> differences(SortedRows<V> other) {
        List<String> names = new ArrayList<>();
        Place here = new Place();
        Place there = other.new Place();
        while (this != other && !(here.ended() && there.ended())) {
            if (!here.ended() && !there.ended() && here.block() == there.block()) {
                here.nextBlock();
                there.nextBlock();
                continue;
            }
            int order = here.ended()
                    ? 1
                    : there.ended()
                            ? -1
                            : here.name() == there.name() ? 0 : here.name().compareTo(there.name());
            if (order != 0 || !Objects.equals(here.row(), there.row())) {
                names.add((order <= 0 ? here : there).name());
            }
            if (order <= 0) {
                here.next();
            }
            if (order >= 0) {
                there.next();
            }
        }
        return names;
    }

    /** Walks the rows in order. */
    private final class Place {
        private int block;
        private int row;

        boolean ended() {
            return block == blocks.size();
        }

        Block<V> block() {
            return blocks.get(block);
        }

        String name() {
            return block().names.get(row);
        }

        V row() {
            return block().rows.get(row);
        }

        void next() {
            if (++row == block().names.size()) {
                nextBlock();
            }
        }

        void nextBlock() {
            block++;
            row = 0;
        }
    }

    /** A block that grows too large is cut into equal parts. Returns how many rows it gained. */
    private static <V> int appendEdited(
            List<Block<V>> blocks, Block<V> old, List<String> edited, Map<String, @Nullable V> edits) {
        List<String> names = new ArrayList<>(old.names);
        List<V> rows = new ArrayList<>(old.rows);
        for (String name : edited) {
            int place = Collections.binarySearch(names, name);
            V row = edits.get(name);
            if (place >= 0 && row != null) {
                rows.set(place, row);
            } else if (place >= 0) {
                names.remove(place);
                rows.remove(place);
            } else if (row != null) {
                names.add(-place - 1, name);
                rows.add(-place - 1, row);
            }
        }
        if (!names.isEmpty() && names.equals(old.names)) {
            blocks.add(new Block<>(old, rows));
            return 0;
        }
        long count = names.size();
        long parts = (count + BLOCK_ROWS_MAX - 1) / BLOCK_ROWS_MAX;
        for (long part = 0; part < parts; part++) {
            int from = (int) (count * part / parts);
            int to = (int) (count * (part + 1) / parts);
            blocks.add(new Block<>(names.subList(from, to), rows.subList(from, to)));
        }
        return names.size() - old.names.size();
    }

    /** The last block that does not begin after the name, or else the first. */
    private int blockOf(String name) {
        int low = 0;
        int high = blocks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (firstNames[middle].compareTo(name) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
