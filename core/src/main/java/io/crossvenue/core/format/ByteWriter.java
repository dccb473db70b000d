package io.crossvenue.core.format;

import io.crossvenue.core.money.Sizes;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes the parts of the binary formats. Equal values always give equal bytes, which the state's hash relies on. */
public final class ByteWriter {
    /** A 0 in two bytes, which {@link #number} never writes. */
    static final byte[] FRACTION = {(byte) 0x80, 0};

    private static final int NUMBER_BYTES_MAX = 10;

    private byte[] bytes;
    private int size;

    public ByteWriter(int expectedSize) {
        bytes = new byte[expectedSize];
    }

    public int size() {
        return size;
    }

    /** Takes back all that follows this many bytes. */
    public void truncate(int kept) {
        size = kept;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    public void copyTo(byte[] into, int at) {
        System.arraycopy(bytes, 0, into, at, size);
    }

    /** One byte. */
    public ByteWriter code(int code) {
        makeRoom(1);
        bytes[size++] = (byte) code;
        return this;
    }

    public ByteWriter flag(boolean value) {
        return code(value ? 1 : 0);
    }

    /** Seven bits a byte, lowest first. A number below 0 takes ten bytes. */
    public ByteWriter number(long value) {
        makeRoom(NUMBER_BYTES_MAX);
        byte[] into = bytes;
        int at = size;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            into[at++] = (byte) (rest | 0x80);
        }
        into[at] = (byte) rest;
        size = at + 1;
        return this;
    }

    /** Short on either side of 0. */
    public ByteWriter signed(long value) {
        return number(value << 1 ^ value >> 63);
    }

    /** A size, as its number of contracts. One with a fraction is a mark that starts no number, and then its hundredths. */
    public ByteWriter size(long hundredths) {
        return Sizes.isWhole(hundredths) ? number(Sizes.whole(hundredths)) : fraction(hundredths);
    }

    /** A size that is short on either side of 0. */
    public ByteWriter signedSize(long hundredths) {
        return Sizes.isWhole(hundredths) ? signed(Sizes.whole(hundredths)) : fraction(hundredths);
    }

    /** A time that is short if it is 0 or near the base. The origin and 0 change places, so every value has a form. */
    public ByteWriter time(long micros, long baseMicros) {
        long origin = baseMicros - 1;
        return signed(micros == 0 ? 0 : micros == origin ? -origin : micros - origin);
    }

    /** Its length and whether it is wide, then a byte for each ASCII character or a number for each UTF-16 unit. */
    public ByteWriter text(String text) {
        int start = size;
        int length = text.length();
        number((long) length << 1);
        makeRoom(length);
        byte[] into = bytes;
        int at = size;
        int seen = 0;
        for (int i = 0; i < length; i++) {
            char c = text.charAt(i);
            seen |= c;
            into[at + i] = (byte) c;
        }
        size = seen < 0x80 ? at + length : start;
        return seen < 0x80 ? this : wideText(text);
    }

    public ByteWriter optionalText(@Nullable String text) {
        return text == null ? flag(false) : flag(true).text(text);
    }

    /** Its length, then itself. */
    public ByteWriter block(byte[] block) {
        return number(block.length).raw(block, 0, block.length);
    }

    public ByteWriter raw(byte[] from, int start, int length) {
        makeRoom(length);
        System.arraycopy(from, start, bytes, size, length);
        size += length;
        return this;
    }

    public <T> ByteWriter optional(@Nullable T value, BiConsumer<ByteWriter, T> write) {
        flag(value != null);
        if (value != null) {
            write.accept(this, value);
        }
        return this;
    }

    public <T> ByteWriter list(List<T> items, BiConsumer<ByteWriter, T> write) {
        int count = items.size();
        number(count);
        for (int i = 0; i < count; i++) {
            write.accept(this, items.get(i));
        }
        return this;
    }

    private ByteWriter fraction(long hundredths) {
        return raw(FRACTION, 0, FRACTION.length).signed(hundredths);
    }

    private ByteWriter wideText(String text) {
        if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
            throw new EncodingException("text is not valid Unicode");
        }
        number((long) text.length() << 1 | 1);
        text.chars().forEach(this::number);
        return this;
    }

    private void makeRoom(int more) {
        if (more > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
        }
    }
}
