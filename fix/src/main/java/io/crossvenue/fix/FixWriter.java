package io.crossvenue.fix;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.function.Consumer;

/** Builds one outgoing message at a time. {@link FixLink#begin} starts each, and {@link #send} ends it. */
public final class FixWriter {
    private static final int HEADER_BYTES_MAX = 32;

    private final FixSettings settings;
    private final Consumer<ByteBuffer> socket;
    private final StringBuilder scratch = new StringBuilder();
    private byte[] frame = new byte[512];
    private int end;

    FixWriter(FixSettings settings, Consumer<ByteBuffer> socket) {
        this.settings = settings;
        this.socket = socket;
    }

    FixWriter begin() {
        end = HEADER_BYTES_MAX;
        return this;
    }

    public FixWriter character(int tag, char value) {
        field(tag).append(value);
        return addScratch();
    }

    /** Writes UTF-8, cut to the size of a field. A control character becomes a space, so text cannot add a field. */
    public FixWriter text(int tag, String value) {
        field(tag);
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        int length = Math.min(bytes.length, settings.fieldBytesMax());
        while (length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        for (int i = 0; i < length; i++) {
            scratch.append((char) Math.max(' ', bytes[i] & 0xFF));
        }
        return addScratch();
    }

    public FixWriter number(int tag, long value) {
        field(tag).append(value);
        return addScratch();
    }

    /** Writes {@code scaled} divided by 10 to the power of {@code decimals}, exactly. */
    public FixWriter decimal(int tag, long scaled, int decimals) {
        int firstDigit = field(tag).length() + (scaled < 0 ? 1 : 0);
        scratch.append(scaled);
        while (scratch.length() - firstDigit <= decimals) {
            scratch.insert(firstDigit, '0');
        }
        if (decimals > 0) {
            scratch.insert(scratch.length() - decimals, '.');
        }
        return addScratch();
    }

    /** A UTC timestamp, with as many decimals as the settings say. */
    public FixWriter micros(int tag, long sinceEpoch) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(Math.floorDiv(sinceEpoch, 1_000_000), 0, ZoneOffset.UTC);
        int start = field(tag).length();
        pad(time.getYear() * 10_000 + time.getMonthValue() * 100 + time.getDayOfMonth(), 10_000_000)
                .append('-');
        pad(time.getHour(), 10).append(':');
        pad(time.getMinute(), 10).append(':');
        pad(time.getSecond(), 10).append('.');
        pad(Math.floorMod(sinceEpoch, 1_000_000), 100_000).setLength(start + 18 + settings.timeDecimals());
        return addScratch();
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
        field(8).append(settings.beginString())
                .append("\u00019=")
                .append(end - HEADER_BYTES_MAX)
                .append('\u0001');
        int start = HEADER_BYTES_MAX - scratch.length();
        putScratch(start);
        field(10);
        pad(FixStream.checkSum(frame, start, end), 100);
        addScratch();
        socket.accept(ByteBuffer.wrap(frame, start, end - start));
    }

    private StringBuilder field(int tag) {
        scratch.setLength(0);
        return scratch.append(tag).append('=');
    }

    private StringBuilder pad(int value, int firstPlace) {
        for (int place = firstPlace; place > value && place > 1; place /= 10) {
            scratch.append('0');
        }
        return scratch.append(value);
    }

    private FixWriter addScratch() {
        makeRoom(scratch.append('\u0001').length());
        putScratch(end);
        end += scratch.length();
        return this;
    }

    private void makeRoom(int bytes) {
        if (frame.length < end + bytes) {
            frame = Arrays.copyOf(frame, 2 * (end + bytes));
        }
    }

    private void putScratch(int at) {
        for (int i = 0; i < scratch.length(); i++) {
            frame[at + i] = (byte) scratch.charAt(i);
        }
    }
}
