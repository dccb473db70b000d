package io.crossvenue.core.format;

import java.util.AbstractSequentialList;
import java.util.List;
import java.util.ListIterator;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** An immutable list that stays in its stored form, for what is written once, carried far and seldom read. */
final class PackedList<T> extends AbstractSequentialList<T> {
    private static final byte[] EMPTY = {};

    private final byte[] bytes;
    private final Function<ByteReader, T> read;

    private PackedList(byte[] bytes, Function<ByteReader, T> read) {
        this.bytes = bytes;
        this.read = read;
    }

    static <T> List<T> of(List<T> items, BiConsumer<ByteWriter, T> write, Function<ByteReader, T> read) {
        return of(bytesOf(items, write), read);
    }

    static <T> List<T> of(byte[] bytes, Function<ByteReader, T> read) {
        return bytes.length == 0 ? List.of() : new PackedList<>(bytes, read);
    }

    static <T> byte[] bytesOf(List<T> items, BiConsumer<ByteWriter, T> write) {
        if (items instanceof PackedList<T> packed) {
            return packed.bytes;
        }
        return items.isEmpty()
                ? EMPTY
                : new ByteWriter(24 * items.size()).list(items, write).toBytes();
    }

    @Override
    public ListIterator<T> listIterator(int from) {
        return new ByteReader(bytes).list(read).listIterator(from);
    }

    /** It reads no item beyond the one asked for. */
    @Override
    public T get(int index) {
        ByteReader in = new ByteReader(bytes);
        for (int before = Objects.checkIndex(index, in.count()); before > 0; before--) {
            var unused = read.apply(in);
        }
        return read.apply(in);
    }

    @Override
    public int size() {
        return new ByteReader(bytes).count();
    }
}
