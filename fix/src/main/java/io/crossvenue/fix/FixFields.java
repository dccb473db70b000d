package io.crossvenue.fix;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A received message, valid only during the call that delivers it. A field that is missing or has the wrong form
 * throws {@link MalformedException}.
 */
public final class FixFields {
    static final int TAG_CLASSES = 64;

    private static final int TIME_BYTES_MAX = "20270131-23:59:59.123456789".length();

    private final byte[] bytes;
    /** For each field: its tag, and where its value starts and ends. */
    private final int[] index;

    /** For the tags that leave each remainder: the number, from 1, of the first field that has one; else 0. */
    private final short[] firsts;

    private final int from;
    private final int size;
    private final int textBytesMax;
    private final @Nullable Defect defect;

    FixFields(
            byte[] bytes, int[] index, short[] firsts, int from, int size, int textBytesMax, @Nullable Defect defect) {
        this.firsts = firsts;
        this.bytes = bytes;
        this.index = index;
        this.from = from;
        this.size = size;
        this.textBytesMax = textBytesMax;
        this.defect = defect;
    }

    /** The same message, valid for as long as it is kept. */
    public FixFields copy() {
        int start = size == 0 ? 0 : index[1];
        int[] moved = Arrays.copyOf(index, 3 * size);
        for (int i = 0; i < moved.length; i++) {
            moved[i] -= i % 3 == 0 ? 0 : start;
        }
        byte[] values = Arrays.copyOfRange(bytes, start, start + length());
        return new FixFields(values, moved, firsts.clone(), from, size, textBytesMax, defect);
    }

    /** How many bytes lie between the start of the first value and the end of the last. */
    public int length() {
        return size == 0 ? 0 : index[3 * size - 1] - index[1];
    }

    public @Nullable Defect defect() {
        return defect;
    }

    /** How many fields there are between BodyLength and CheckSum. */
    public int size() {
        return size;
    }

    public int tagAt(int position) {
        return index[3 * position];
    }

    /** The whole value, however long, read as UTF-8. */
    public String valueAt(int position) {
        int start = index[3 * position + 1];
        return new String(bytes, start, index[3 * position + 2] - start, StandardCharsets.UTF_8);
    }

    /** The message's type, or 0 for one whose name has several characters. */
    public char type() {
        int at = find(Tag.MSG_TYPE);
        return index[at + 2] - index[at + 1] == 1 ? charAt(index[at + 1]) : 0;
    }

    public boolean has(int tag) {
        return indexOf(tag, from) >= 0;
    }

    /** How many times the tag appears. */
    public int count(int tag) {
        int count = 0;
        for (int at = indexOf(tag, from); at >= 0; at = indexOf(tag, at + 1)) {
            count++;
        }
        return count;
    }

    public boolean flag(int tag) {
        return has(tag) && character(tag) == 'Y';
    }

    public char character(int tag) {
        int at = find(tag);
        if (index[at + 2] - index[at + 1] != 1) {
            throw malformed(tag, "one character");
        }
        return charAt(index[at + 1]);
    }

    /** The field's bytes, read as UTF-8. */
    public String text(int tag) {
        return text(tag, StandardCharsets.UTF_8);
    }

    public String text(int tag, Charset charset) {
        int at = find(tag);
        if (index[at + 2] - index[at + 1] > textBytesMax) {
            throw malformed(tag, "at most " + textBytesMax + " bytes");
        }
        return textAt(at, charset);
    }

    /** The same for free text, which is cut short where {@link #text} would refuse it. */
    public String excerpt(int tag) {
        return textAt(find(tag), StandardCharsets.UTF_8);
    }

    private String textAt(int at, Charset charset) {
        int length = Math.min(textBytesMax, index[at + 2] - index[at + 1]);
        return new String(bytes, index[at + 1], length, charset);
    }

    public long number(int tag) {
        return decimal(tag, 0);
    }

    public long number(int tag, long least, long most) {
        long number = number(tag);
        if (number < least || number > most) {
            throw malformed(tag, "from " + least + " to " + most);
        }
        return number;
    }

    /** The value times 10 to the power of {@code decimals}, exactly. */
    public long decimal(int tag, int decimals) {
        int at = find(tag);
        int end = index[at + 2];
        boolean negative = bytes[index[at + 1]] == '-';
        boolean fraction = false;
        boolean digits = false;
        int missing = decimals;
        long scaled = 0;
        for (int i = index[at + 1] + (negative ? 1 : 0); i < end; i++) {
            char c = charAt(i);
            if (c == '.' && !fraction) {
                fraction = true;
            } else if (c < '0' || c > '9' || (fraction && missing == 0 && c != '0')) {
                throw malformed(
                        tag, decimals == 0 ? "a whole number" : "a number with up to " + decimals + " decimals");
            } else {
                digits = true;
                if (!fraction || missing > 0) {
                    scaled = append(tag, scaled, c - '0');
                    missing -= fraction ? 1 : 0;
                }
            }
        }
        if (!digits) {
            throw malformed(tag, "a number");
        }
        for (; missing > 0; missing--) {
            scaled = append(tag, scaled, 0);
        }
        return negative ? -scaled : scaled;
    }

    /** A UTC timestamp with up to nine decimals, as microseconds since the epoch. */
    public long micros(int tag) {
        int at = find(tag);
        int start = index[at + 1];
        int length = index[at + 2] - start;
        boolean shaped = (length == 17 || (length > 18 && length <= TIME_BYTES_MAX && bytes[start + 17] == '.'))
                && bytes[start + 8] == '-'
                && bytes[start + 11] == ':'
                && bytes[start + 14] == ':';
        if (!shaped) {
            throw notATime(tag);
        }
        int day = FixParser.whole(bytes, start, start + 8);
        int hour = FixParser.whole(bytes, start + 9, start + 11);
        int minute = FixParser.whole(bytes, start + 12, start + 14);
        int second = FixParser.whole(bytes, start + 15, start + 17);
        int nanos = length == 17 ? 0 : FixParser.whole(bytes, start + 18, start + length);
        if ((day | hour | minute | second | nanos) < 0) {
            throw notATime(tag);
        }
        for (int missing = TIME_BYTES_MAX - length; missing > 0; missing--) {
            nanos *= 10;
        }
        try {
            LocalDate date = LocalDate.of(day / 10_000, day / 100 % 100, day % 100);
            LocalTime time = LocalTime.of(hour, minute, second);
            return (date.toEpochDay() * 86_400 + time.toSecondOfDay()) * 1_000_000 + nanos / 1_000;
        } catch (DateTimeException e) {
            throw malformed(tag, "a time that exists");
        }
    }

    /** The entries of a repeating group, each as the message from that entry onward. */
    public List<FixFields> group(int countTag, int firstTag) {
        List<FixFields> entries = new ArrayList<>();
        for (int at = indexOf(firstTag, from); at >= 0; at = indexOf(firstTag, at + 1)) {
            entries.add(new FixFields(bytes, index, firsts, at, size, textBytesMax, defect));
        }
        if (entries.size() != (has(countTag) ? number(countTag) : 0)) {
            throw malformed(countTag, "the number of entries, " + entries.size());
        }
        return entries;
    }

    private char charAt(int offset) {
        return (char) (bytes[offset] & 0xFF);
    }

    private int find(int tag) {
        int position = indexOf(tag, from);
        if (position < 0) {
            throw new MalformedException("tag " + tag + " is missing");
        }
        return 3 * position;
    }

    private int indexOf(int tag, int first) {
        int earliest = firsts[tag % TAG_CLASSES] - 1;
        if (earliest < 0) {
            return -1;
        }
        for (int position = Math.max(first, earliest); position < size; position++) {
            if (tagAt(position) == tag) {
                return position;
            }
        }
        return -1;
    }

    private static long append(int tag, long number, int digit) {
        if (number >= Long.MAX_VALUE / 10 && number > (Long.MAX_VALUE - digit) / 10) {
            throw malformed(tag, "a smaller number");
        }
        return number * 10 + digit;
    }

    private static MalformedException notATime(int tag) {
        return malformed(tag, "a time like 20270131-23:59:59.123456");
    }

    private static MalformedException malformed(int tag, String expected) {
        return new MalformedException("tag " + tag + " must be " + expected);
    }
}
