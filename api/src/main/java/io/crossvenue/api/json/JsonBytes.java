package io.crossvenue.api.json;

import io.crossvenue.core.money.Dollars;
import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Arrays;

/** JSON's tokens as UTF-8, in an array that grows. */
final class JsonBytes {
    private static final int FIRST_BYTES = 64 << 10;
    private static final int LONG_BYTES_MAX = 20;
    private static final int TIME_OF_DAY_BYTES = 16;
    private static final int ESCAPE_BYTES = 6;
    private static final long SECONDS_A_DAY = 86_400;
    private static final long YEAR_10000_MICROS = 253_402_300_800_000_000L;
    private static final String HEX = "0123456789ABCDEF";

    private byte[] bytes = new byte[FIRST_BYTES];
    private int end;
    private long day = -1;
    private String dayText = "";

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

    /** Begins a field. The name is ASCII and needs no escape. */
    @SuppressWarnings("deprecation") // As in plain.
    void name(String name) {
        int length = name.length();
        makeRoom(length + 4);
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

    void quoted(String text) {
        int length = text.length();
        makeRoom(ESCAPE_BYTES * length + 2);
        byte[] into = bytes;
        int at = end;
        into[at++] = '"';
        for (int i = 0; i < length; i++) {
            char c = text.charAt(i);
            if (c >= ' ' && c < 0x80 && c != '"' && c != '\\') {
                into[at++] = (byte) c;
            } else {
                at = unusual(c, at);
            }
        }
        into[at++] = '"';
        end = at;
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
        if (number < 0) {
            plain(Long.toString(number));
            return;
        }
        int count = 1;
        for (long rest = number / 10; rest > 0; rest /= 10) {
            count++;
        }
        makeRoom(LONG_BYTES_MAX);
        end += count;
        for (int at = end - 1; count-- > 0; number /= 10) {
            bytes[at--] = (byte) ('0' + number % 10);
        }
    }

    /** As {@link Dollars#moneyText} spells it. */
    void dollars(long micros) {
        if (micros < 0) {
            plain(Dollars.moneyText(micros));
            return;
        }
        whole(micros / 1_000_000);
        fraction((int) (micros % 1_000_000));
        for (int least = end - 4; end > least && bytes[end - 1] == '0'; ) {
            end--;
        }
    }

    /** As {@link Words#time} spells it. */
    void time(long micros) {
        if (micros < 0 || micros >= YEAR_10000_MICROS) {
            plain(Words.time(micros));
            return;
        }
        long seconds = micros / 1_000_000;
        if (seconds / SECONDS_A_DAY != day) {
            day = seconds / SECONDS_A_DAY;
            dayText = LocalDate.ofEpochDay(day) + "T";
        }
        plain(dayText);
        makeRoom(TIME_OF_DAY_BYTES);
        int ofDay = (int) (seconds % SECONDS_A_DAY);
        pair(ofDay / 3_600, end);
        bytes[end + 2] = ':';
        pair(ofDay / 60 % 60, end + 3);
        bytes[end + 5] = ':';
        pair(ofDay % 60, end + 6);
        end += 8;
        fraction((int) (micros % 1_000_000));
        bytes[end++] = 'Z';
    }

    private void fraction(int millionths) {
        makeRoom(7);
        bytes[end] = '.';
        pair(millionths / 10_000, end + 1);
        pair(millionths / 100 % 100, end + 3);
        pair(millionths % 100, end + 5);
        end += 7;
    }

    private void pair(int number, int at) {
        bytes[at] = (byte) ('0' + number / 10);
        bytes[at + 1] = (byte) ('0' + number % 10);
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
