package io.crossvenue.api.json;

import io.crossvenue.core.money.Dollars;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;

/** JSON's tokens as UTF-8, in an array that grows. */
final class JsonBytes {
    private static final int FIRST_BYTES = 64 << 10;
    /** The most that a number, an amount or a time takes, with its quotes. */
    private static final int SHORT_VALUE_BYTES = 32;

    private static final int ESCAPE_BYTES = 6;
    private static final long SECONDS_A_DAY = 86_400;
    private static final long YEAR_10000_MICROS = 253_402_300_800_000_000L;
    private static final String HEX = "0123456789ABCDEF";

    /** The characters that stand for themselves in a string. */
    private static final boolean[] PLAIN = new boolean[0x80];

    static {
        Arrays.fill(PLAIN, ' ', PLAIN.length, true);
        PLAIN['"'] = false;
        PLAIN['\\'] = false;
    }

    private byte[] bytes = new byte[FIRST_BYTES];
    private int end;
    private long second = -1;
    /** The opening quote and the time of that second. */
    private byte[] secondText = {};

    int size() {
        return end;
    }

    /** Takes out what was written after this size. */
    Buffer takeFrom(int start) {
        Buffer taken = Buffer.buffer(end - start).appendBytes(bytes, start, end - start);
        dropFrom(start);
        return taken;
    }

    ByteBuffer view() {
        return ByteBuffer.wrap(bytes, 0, end);
    }

    void dropFrom(int start) {
        end = start;
        if (end == 0 && bytes.length > 16 * FIRST_BYTES) {
            bytes = new byte[FIRST_BYTES];
        }
    }

    /** Writes a comma, unless an array or an object has just begun. */
    void separate() {
        if (bytes[end - 1] != '[' && bytes[end - 1] != '{') {
            mark(',');
        }
    }

    /** Begins a field, and leaves room for a short value. The name is ASCII and needs no escape. */
    @SuppressWarnings("deprecation") // As in plain.
    void name(String name) {
        int length = name.length();
        makeRoom(length + 4 + SHORT_VALUE_BYTES);
        byte[] into = bytes;
        int at = end;
        if (into[at - 1] != '{') {
            into[at++] = ',';
        }
        into[at] = '"';
        name.getBytes(0, length, into, at + 1);
        into[at + length + 1] = '"';
        into[at + length + 2] = ':';
        end = at + length + 3;
    }

    void mark(char ascii) {
        makeRoom(1);
        bytes[end++] = (byte) ascii;
    }

    /** For text of ours that is ASCII and needs no escape. */
    @SuppressWarnings("deprecation") // It is wrong only for characters past a byte, and it is one array copy.
    void plain(String ascii) {
        int length = ascii.length();
        makeRoom(length);
        ascii.getBytes(0, length, bytes, end);
        end += length;
    }

    void copy(Buffer rendered) {
        makeRoom(rendered.length());
        rendered.getBytes(bytes, end);
        end += rendered.length();
    }

    @SuppressWarnings("deprecation") // As in plain.
    void quoted(String text) {
        int length = text.length();
        makeRoom(ESCAPE_BYTES * length + 2);
        int plain = 0;
        while (plain < length && isPlain(text.charAt(plain))) {
            plain++;
        }
        byte[] into = bytes;
        into[end] = '"';
        text.getBytes(0, plain, into, end + 1);
        int at = plain < length ? escaped(text, plain, end + 1 + plain) : end + 1 + length;
        into[at] = '"';
        end = at + 1;
    }

    private static boolean isPlain(char c) {
        return c < PLAIN.length && PLAIN[c];
    }

    /** Writes the rest of a text, and returns where it ends. The audit trail's texts are JSON, and so are full of quotes. */
    private int escaped(String text, int from, int to) {
        byte[] into = bytes;
        int at = to;
        for (int i = from; i < text.length(); i++) {
            char c = text.charAt(i);
            if (isPlain(c)) {
                into[at++] = (byte) c;
            } else if (c == '"') {
                into[at++] = '\\';
                into[at++] = '"';
            } else {
                at = unusual(c, at);
            }
        }
        return at;
    }

    private int unusual(char c, int at) {
        int shortEscape = "\"\\\b\t\n\f\r".indexOf(c);
        if (shortEscape >= 0) {
            bytes[at++] = '\\';
            bytes[at++] = (byte) "\"\\btnfr".charAt(shortEscape);
        } else if (c < ' ' || Character.isSurrogate(c)) {
            bytes[at++] = '\\';
            bytes[at++] = 'u';
            for (int shift = 12; shift >= 0; shift -= 4) {
                bytes[at++] = (byte) HEX.charAt((c >> shift) & 0xF);
            }
        } else {
            if (c < 0x800) {
                bytes[at++] = (byte) (0xC0 | (c >> 6));
            } else {
                bytes[at++] = (byte) (0xE0 | (c >> 12));
                bytes[at++] = (byte) (0x80 | ((c >> 6) & 0x3F));
            }
            bytes[at++] = (byte) (0x80 | (c & 0x3F));
        }
        return at;
    }

    void whole(long number) {
        makeRoom(SHORT_VALUE_BYTES);
        end = digits(number, end);
    }

    void number(String name, long number) {
        name(name);
        end = digits(number, end);
    }

    /** As {@link Dollars#moneyText} spells it. */
    void dollars(String name, long micros) {
        name(name);
        if (micros < 0) {
            quoted(Dollars.moneyText(micros));
            return;
        }
        byte[] into = bytes;
        into[end] = '"';
        int at = fraction((int) (micros % 1_000_000), digits(micros / 1_000_000, end + 1));
        for (int least = at - 4; at > least && into[at - 1] == '0'; ) {
            at--;
        }
        into[at] = '"';
        end = at + 1;
    }

    /** As {@link Words#time} spells it. */
    void time(String name, long micros) {
        name(name);
        if (micros < 0 || micros >= YEAR_10000_MICROS) {
            quoted(Words.time(micros));
            return;
        }
        if (micros / 1_000_000 != second) {
            spellSecond(micros / 1_000_000);
        }
        System.arraycopy(secondText, 0, bytes, end, secondText.length);
        int at = fraction((int) (micros % 1_000_000), end + secondText.length);
        bytes[at] = 'Z';
        bytes[at + 1] = '"';
        end = at + 2;
    }

    private void spellSecond(long other) {
        long day = other / SECONDS_A_DAY;
        if (second < 0 || day != second / SECONDS_A_DAY) {
            secondText = ("\"" + LocalDate.ofEpochDay(day) + "T00:00:00").getBytes(StandardCharsets.US_ASCII);
        }
        second = other;
        int ofDay = (int) (other % SECONDS_A_DAY);
        pair(ofDay / 3_600, secondText, secondText.length - 8);
        pair(ofDay / 60 % 60, secondText, secondText.length - 5);
        pair(ofDay % 60, secondText, secondText.length - 2);
    }

    /** This and {@link #fraction} need room, and return where they end. */
    private int digits(long number, int at) {
        if (number < 0) {
            end = at;
            plain(Long.toString(number));
            return end;
        }
        int after = at + 1;
        for (long tenth = number / 10, power = 1; power <= tenth; power *= 10) {
            after++;
        }
        int place = after;
        long rest = number;
        for (; rest >= 10; rest /= 100) {
            place -= 2;
            pair((int) (rest % 100), bytes, place);
        }
        if (place > at) {
            bytes[at] = (byte) ('0' + rest);
        }
        return after;
    }

    private int fraction(int millionths, int at) {
        bytes[at] = '.';
        pair(millionths / 10_000, bytes, at + 1);
        pair(millionths / 100 % 100, bytes, at + 3);
        pair(millionths % 100, bytes, at + 5);
        return at + 7;
    }

    private static void pair(int number, byte[] into, int at) {
        into[at] = (byte) ('0' + number / 10);
        into[at + 1] = (byte) ('0' + number % 10);
    }

    private void makeRoom(int more) {
        if (bytes.length - end < more) {
            grow(more);
        }
    }

    /** Apart, so that the check is small enough to be inlined. */
    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, end + more));
    }
}
