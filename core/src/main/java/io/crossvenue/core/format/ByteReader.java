package io.crossvenue.core.format;

import io.crossvenue.core.money.Sizes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ByteWriter} wrote, or throws an {@link EncodingException}. */
public final class ByteReader {
    private final byte[] bytes;
    private final @Nullable Map<Object, Object> shared;
    private int at;

    public ByteReader(byte[] bytes) {
        this(bytes, null);
    }

    private ByteReader(byte[] bytes, @Nullable Map<Object, Object> shared) {
        this.bytes = bytes;
        this.shared = shared;
    }

    /** For many orders that will stay in memory, which then have one copy of each name between them. */
    public static ByteReader sharingNames(byte[] bytes) {
        return new ByteReader(bytes, new HashMap<>());
    }

    public int code() {
        require(at < bytes.length, "the bytes end too soon");
        return bytes[at++] & 0xFF;
    }

    public boolean flag() {
        int code = code();
        require(code <= 1, "a flag is neither 0 nor 1");
        return code == 1;
    }

    public long number() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = code();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new EncodingException("a number is too long");
    }

    public int intNumber() {
        return (int) number();
    }

    public long signed() {
        long folded = number();
        return folded >>> 1 ^ -(folded & 1);
    }

    /** In hundredths of a contract. */
    public long size() {
        return skipsFractionMark() ? signed() : Sizes.ofAny(number());
    }

    public long signedSize() {
        return skipsFractionMark() ? signed() : Sizes.ofAny(signed());
    }

    public long time(long baseMicros) {
        long origin = baseMicros - 1;
        long offset = signed();
        return offset == 0 ? 0 : offset == -origin ? origin : origin + offset;
    }

    @SuppressWarnings("deprecation") // This constructor is right for ASCII, and copies once.
    public String text() {
        long header = number();
        int length = bounded(header >>> 1);
        if (length == 0) {
            return "";
        } else if ((header & 1) == 0) {
            at += length;
            return new String(bytes, 0, at - length, length);
        }
        char[] units = new char[length];
        for (int i = 0; i < length; i++) {
            units[i] = (char) number();
        }
        return new String(units);
    }

    public @Nullable String optionalText() {
        return flag() ? text() : null;
    }

    /** Text that many orders have in common. */
    public String name() {
        return shared(text());
    }

    /** The value, or an equal one that was read before. */
    @SuppressWarnings("unchecked") // Equal values have one class.
    public <T> T shared(T value) {
        return shared == null ? value : (T) shared.computeIfAbsent(value, Function.identity());
    }

    public byte[] block() {
        int length = count();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    public <T> @Nullable T optional(Function<ByteReader, T> read) {
        return flag() ? read.apply(this) : null;
    }

    @SuppressWarnings("unchecked") // The array holds only what was read.
    public <T> List<T> list(Function<ByteReader, T> read) {
        int count = count();
        if (count <= 1) {
            return count == 0 ? List.of() : List.of(read.apply(this));
        }
        Object[] items = new Object[count];
        for (int i = 0; i < count; i++) {
            items[i] = read.apply(this);
        }
        return (List<T>) List.of(items);
    }

    /** How many things follow. Each takes a byte at least, so damage cannot ask for much memory. */
    public int count() {
        return bounded(number());
    }

    public boolean atEnd() {
        return at == bytes.length;
    }

    /** Returns the value, which must have taken all the bytes. */
    public <T> T whole(T value) {
        require(at == bytes.length, "bytes are left over");
        return value;
    }

    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new EncodingException(otherwise);
        }
    }

    private boolean skipsFractionMark() {
        byte[] mark = ByteWriter.FRACTION;
        boolean marked = at + 1 < bytes.length && bytes[at] == mark[0] && bytes[at + 1] == mark[1];
        at += marked ? mark.length : 0;
        return marked;
    }

    private int bounded(long count) {
        require(count >= 0 && count <= bytes.length - at, "a length is past the end of the bytes");
        return (int) count;
    }
}
