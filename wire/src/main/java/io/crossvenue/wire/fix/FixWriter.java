package io.crossvenue.wire.fix;

import com.paritytrading.philadelphia.FIXMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.function.Consumer;

/** Builds one outgoing message at a time. {@link FixLink#begin} starts each, and {@link #send} ends it. */
public final class FixWriter {
    private static final int HEADER_BYTES_MAX = 32;

    private final FixSettings settings;
    private final Consumer<ByteBuffer> socket;
    private final FIXMessage message;
    private final StringBuilder scratch = new StringBuilder();
    private ByteBuffer frame = ByteBuffer.allocate(0);

    FixWriter(FixSettings settings, Consumer<ByteBuffer> socket) {
        this.settings = settings;
        this.socket = socket;
        this.message = new FIXMessage(settings.config());
    }

    FixWriter begin() {
        message.reset();
        return this;
    }

    public FixWriter character(int tag, char value) {
        message.addField(tag).setChar(value);
        return this;
    }

    /** Writes UTF-8, cut to the size of a field. A control character becomes a space, so text cannot add a field. */
    public FixWriter text(int tag, String value) {
        scratch.setLength(0);
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        int length = Math.min(bytes.length, settings.fieldBytesMax());
        while (length < bytes.length && (bytes[length] & 0xC0) == 0x80) {
            length--;
        }
        for (int i = 0; i < length; i++) {
            scratch.append((char) Math.max(' ', bytes[i] & 0xFF));
        }
        return addScratch(tag);
    }

    public FixWriter number(int tag, long value) {
        message.addField(tag).setInt(value);
        return this;
    }

    /** Writes {@code scaled} divided by 10 to the power of {@code decimals}, exactly. */
    public FixWriter decimal(int tag, long scaled, int decimals) {
        scratch.setLength(0);
        scratch.append(scaled);
        int sign = scaled < 0 ? 1 : 0;
        while (scratch.length() - sign <= decimals) {
            scratch.insert(sign, '0');
        }
        if (decimals > 0) {
            scratch.insert(scratch.length() - decimals, '.');
        }
        return addScratch(tag);
    }

    /** A UTC timestamp, with as many decimals as the settings say. */
    public FixWriter micros(int tag, long sinceEpoch) {
        LocalDateTime time = LocalDateTime.ofEpochSecond(Math.floorDiv(sinceEpoch, 1_000_000), 0, ZoneOffset.UTC);
        scratch.setLength(0);
        pad(time.getYear() * 10_000 + time.getMonthValue() * 100 + time.getDayOfMonth(), 10_000_000)
                .append('-');
        pad(time.getHour(), 10).append(':');
        pad(time.getMinute(), 10).append(':');
        pad(time.getSecond(), 10).append('.');
        pad(Math.floorMod(sinceEpoch, 1_000_000), 100_000).setLength(18 + settings.timeDecimals());
        return addScratch(tag);
    }

    /** Never blocks. It does nothing on a connection that is not open. */
    public void send() {
        int room = 2 * HEADER_BYTES_MAX;
        for (int i = 0; i < message.getFieldCount(); i++) {
            room += message.valueAt(i).length() + 7;
        }
        frame = frame.capacity() < room ? ByteBuffer.allocate(2 * room) : frame.clear();
        message.put(frame.position(HEADER_BYTES_MAX));

        // The header goes in last, just before the body, because it holds the body's length.
        scratch.setLength(0);
        scratch.append("8=").append(settings.beginString()).append("\u00019=");
        scratch.append(frame.position() - HEADER_BYTES_MAX).append('\u0001');
        int start = HEADER_BYTES_MAX - scratch.length();
        putScratch(start);
        int sum = 0;
        for (int i = start; i < frame.position(); i++) {
            sum += frame.get(i);
        }
        scratch.setLength(0);
        scratch.append("10=");
        pad(sum & 0xFF, 100).append('\u0001');
        int end = frame.position() + scratch.length();
        putScratch(frame.position());
        socket.accept(frame.limit(end).position(start));
    }

    private StringBuilder pad(int value, int firstPlace) {
        for (int place = firstPlace; place > value && place > 1; place /= 10) {
            scratch.append('0');
        }
        return scratch.append(value);
    }

    private FixWriter addScratch(int tag) {
        message.addField(tag).setString(scratch);
        return this;
    }

    private void putScratch(int at) {
        for (int i = 0; i < scratch.length(); i++) {
            frame.put(at + i, (byte) scratch.charAt(i));
        }
    }
}
