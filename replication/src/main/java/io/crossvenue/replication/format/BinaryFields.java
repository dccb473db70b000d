package io.crossvenue.replication.format;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Checked reading of big-endian fields. Nothing is allocated for a length that the bytes do not back. */
public final class BinaryFields {
    private BinaryFields() {}

    /** Runs a reader that must take exactly the remaining bytes. */
    public static <T> T parse(ByteBuffer bytes, Function<ByteBuffer, T> reader) {
        try {
            T value = reader.apply(bytes);
            require(!bytes.hasRemaining(), "bytes follow the last field");
            return value;
        } catch (BufferUnderflowException e) {
            throw new FormatException("a field is cut short");
        }
    }

    public static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new FormatException(complaint);
        }
    }

    public static int natural(ByteBuffer from) {
        int value = from.getInt();
        require(value >= 0 && value < Integer.MAX_VALUE, "a number is out of range");
        return value;
    }

    public static long naturalLong(ByteBuffer from) {
        long value = from.getLong();
        require(value >= 0 && value < Long.MAX_VALUE / 2, "a number is out of range");
        return value;
    }

    public static boolean flag(ByteBuffer from) {
        byte value = from.get();
        require(value == 0 || value == 1, "a flag is neither 0 nor 1");
        return value == 1;
    }

    public static byte flag(boolean value) {
        return (byte) (value ? 1 : 0);
    }

    /** Reads one byte as a place in the list. */
    public static <T> T oneOf(ByteBuffer from, List<T> choices) {
        int code = from.get();
        require(code >= 0 && code < choices.size(), "a code is unknown");
        return choices.get(code);
    }

    public static byte[] bytes(ByteBuffer from) {
        int length = natural(from);
        require(length <= from.remaining(), "a length runs past the end");
        byte[] bytes = new byte[length];
        from.get(bytes);
        return bytes;
    }

    public static void putBytes(ByteBuffer to, byte[] bytes) {
        to.putInt(bytes.length).put(bytes);
    }

    /** Reads text that may go into a log line or a status, so control characters are refused. */
    public static String text(ByteBuffer from) {
        String text = new String(bytes(from), StandardCharsets.UTF_8);
        require(text.chars().noneMatch(Character::isISOControl), "text holds a control character");
        return text;
    }

    public static void putText(ByteBuffer to, String text) {
        putBytes(to, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Runs a writer on a buffer of this size at most, and returns what it wrote. */
    public static byte[] write(int bytesMax, Consumer<ByteBuffer> writer) {
        ByteBuffer to = ByteBuffer.allocate(bytesMax);
        writer.accept(to);
        return to.hasRemaining() ? Arrays.copyOf(to.array(), to.position()) : to.array();
    }
}
