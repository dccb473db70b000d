package io.crossvenue.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.AsciiEncoding;

/** Builds one outgoing message at a time, as bytes. {@link FixLink#begin} starts each, and {@link #send} ends it. */
public final class FixWriter {
    private static final int HEADER_BYTES_MAX = 32;

    /** Room for a tag, its two delimiters, and any number or time. */
    private static final int FIELD_BYTES = 48;

    private static final long MICROS_PER_DAY = 86_400_000_000L;

    private final FixSettings settings;
    private final Consumer<ByteBuffer> socket;
    private final byte[] prefix;
    private byte[] frame = new byte[512];
    private ByteBuffer whole = ByteBuffer.wrap(frame);
    private int end;
    private boolean latin1;

    /** The last day that was written, and its date as the number yyyymmdd. */
    private long epochDay = Long.MIN_VALUE;

    private long date;

    FixWriter(FixSettings settings, Consumer<ByteBuffer> socket) {
        this.settings = settings;
        this.socket = socket;
        prefix = ("8=" + settings.beginString() + "\u00019=").getBytes(StandardCharsets.US_ASCII);
    }

    void useLatin1() {
        latin1 = true;
    }

    FixWriter begin() {
        end = HEADER_BYTES_MAX;
        return this;
    }

    public FixWriter character(int tag, char value) {
        field(tag, 0);
        return put(value).endField();
    }

    /** Writes text, cut to the size of a field. A control character becomes a space, so text cannot add a field. */
    public FixWriter text(int tag, String value) {
        int length = Math.min(value.length(), settings.fieldBytesMax());
        field(tag, length);
        for (int i = 0; i < length; i++) {
            char c = value.charAt(i);
            if (c >= 0x80) {
                return encoded(value);
            }
            frame[end + i] = (byte) Math.max(' ', c);
        }
        end += length;
        return endField();
    }

    public FixWriter number(int tag, long value) {
        return decimal(tag, value, 0);
    }

    /** Writes {@code scaled} divided by 10 to the power of {@code decimals}, exactly. */
    public FixWriter decimal(int tag, long scaled, int decimals) {
        field(tag, decimals);
        if (scaled < 0) {
            put('-');
        }
        // The least long has no opposite, and as many digits as the greatest.
        int count = AsciiEncoding.digitCount(scaled == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(scaled));
        digits(scaled, Math.max(count, decimals + 1));
        if (decimals > 0) {
            System.arraycopy(frame, end - decimals, frame, end - decimals + 1, decimals);
            frame[end++ - decimals] = '.';
        }
        return endField();
    }

    /** A UTC timestamp, with as many decimals as the settings say. */
    public FixWriter micros(int tag, long sinceEpoch) {
        long day = Math.floorDiv(sinceEpoch, MICROS_PER_DAY);
        if (day != epochDay) {
            LocalDate parts = LocalDate.ofEpochDay(day);
            epochDay = day;
            date = parts.getYear() * 10_000L + parts.getMonthValue() * 100L + parts.getDayOfMonth();
        }
        long micros = Math.floorMod(sinceEpoch, MICROS_PER_DAY);
        long second = micros / 1_000_000;
        field(tag, 0);
        digits(date, 8).put('-');
        digits(second / 3_600, 2).put(':').digits(second / 60 % 60, 2).put(':');
        digits(second % 60, 2).put('.').digits(micros, 6);
        end -= 6 - settings.timeDecimals();
        return endField();
    }

    /** Runs the body, and returns the bytes of the fields that it wrote, for {@link #recorded}. */
    public byte[] record(Consumer<FixWriter> body) {
        int start = end;
        body.accept(this);
        return Arrays.copyOfRange(frame, start, end);
    }

    public FixWriter recorded(byte[] fields) {
        makeRoom(fields.length);
        System.arraycopy(fields, 0, frame, end, fields.length);
        end += fields.length;
        return this;
    }

    /** Never blocks. It does nothing on a connection that is not open. */
    public void send() {
        // The header goes in last, just before the body, because it holds the body's length.
        int bodyEnd = end;
        int bodyBytes = bodyEnd - HEADER_BYTES_MAX;
        int lengthDigits = AsciiEncoding.digitCount(bodyBytes);
        int start = HEADER_BYTES_MAX - prefix.length - lengthDigits - 1;
        end = start;
        recorded(prefix).digits(bodyBytes, lengthDigits).endField();
        end = bodyEnd;
        field(10, 0);
        digits(ByteScan.checkSum(frame, start, bodyEnd), 3).endField();
        socket.accept(whole.limit(end).position(start));
    }

    public static boolean isLatin1(String text) {
        return StandardCharsets.ISO_8859_1.newEncoder().canEncode(text);
    }

    private FixWriter encoded(String value) {
        boolean narrow = latin1 && isLatin1(value);
        byte[] bytes = value.getBytes(narrow ? StandardCharsets.ISO_8859_1 : StandardCharsets.UTF_8);
        int length = Math.min(bytes.length, settings.fieldBytesMax());
        while (!narrow && length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        makeRoom(length + 1);
        for (int i = 0; i < length; i++) {
            frame[end++] = (byte) Math.max(' ', bytes[i] & 0xFF);
        }
        return endField();
    }

    private void field(int tag, int moreBytes) {
        makeRoom(FIELD_BYTES + moreBytes);
        digits(tag, AsciiEncoding.digitCount(tag)).put('=');
    }

    /** The last digits of the value, without its sign. */
    private FixWriter digits(long value, int count) {
        long rest = value;
        for (int at = end + count - 1; at >= end; at--) {
            frame[at] = (byte) ('0' + Math.abs(rest % 10));
            rest /= 10;
        }
        end += count;
        return this;
    }

    private FixWriter put(char c) {
        frame[end++] = (byte) c;
        return this;
    }

    private FixWriter endField() {
        return put((char) FixParser.SOH);
    }

    private void makeRoom(int bytes) {
        if (frame.length < end + bytes) {
            frame = Arrays.copyOf(frame, 2 * (end + bytes));
            whole = ByteBuffer.wrap(frame);
        }
    }
}
