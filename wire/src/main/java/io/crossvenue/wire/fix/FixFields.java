package io.crossvenue.wire.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import io.crossvenue.wire.MalformedException;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;

/**
 * A received message, valid only during the call that delivers it. A field that is missing or has the wrong form
 * throws {@link MalformedException}. Philadelphia's own getters are not used for values: they overflow silently, read
 * prices as doubles and know no microseconds.
 */
public final class FixFields {
    private static final String TIME_SHAPE = "00000000-00:00:00.000000000";

    private final FIXMessage message;
    private final int from;

    FixFields(FIXMessage message, int from) {
        this.message = message;
        this.from = from;
    }

    /** The message's type, or 0 for one whose name has several characters. */
    public char type() {
        FIXValue type = value(Tag.MSG_TYPE);
        return type.length() == 1 ? type.charAt(0) : 0;
    }

    public boolean has(int tag) {
        return message.indexOf(tag, from) >= 0;
    }

    /** How many times the tag appears. */
    public int count(int tag) {
        int count = 0;
        for (int at = message.indexOf(tag, from); at >= 0; at = message.indexOf(tag, at + 1)) {
            count++;
        }
        return count;
    }

    public boolean flag(int tag) {
        return has(tag) && character(tag) == 'Y';
    }

    public char character(int tag) {
        FIXValue value = value(tag);
        if (value.length() != 1) {
            throw malformed(tag, "one character");
        }
        return value.charAt(0);
    }

    /** The field's bytes, read as UTF-8. */
    public String text(int tag) {
        FIXValue value = value(tag);
        byte[] bytes = new byte[value.length()];
        value.copyTo(bytes);
        return new String(bytes, StandardCharsets.UTF_8);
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
        FIXValue value = value(tag);
        boolean negative = value.charAt(0) == '-';
        boolean fraction = false;
        boolean digits = false;
        int missing = decimals;
        long scaled = 0;
        for (int i = negative ? 1 : 0; i < value.length(); i++) {
            char c = value.charAt(i);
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
        FIXValue value = value(tag);
        boolean shaped = value.length() >= 17 && value.length() != 18 && value.length() <= TIME_SHAPE.length();
        for (int i = 0; shaped && i < value.length(); i++) {
            char c = value.charAt(i);
            shaped = TIME_SHAPE.charAt(i) == (c >= '0' && c <= '9' ? '0' : c);
        }
        if (!shaped) {
            throw malformed(tag, "a time like 20270131-23:59:59.123456");
        }
        try {
            LocalDate date = LocalDate.of(digits(value, 0, 4), digits(value, 4, 6), digits(value, 6, 8));
            LocalTime time = LocalTime.of(digits(value, 9, 11), digits(value, 12, 14), digits(value, 15, 17));
            return (date.toEpochDay() * 86_400 + time.toSecondOfDay()) * 1_000_000 + digits(value, 18, 24);
        } catch (DateTimeException e) {
            throw malformed(tag, "a time that exists");
        }
    }

    /** The entries of a repeating group, each as the message from that entry onward. */
    public List<FixFields> group(int countTag, int firstTag) {
        List<FixFields> entries = new ArrayList<>();
        for (int at = message.indexOf(firstTag, from); at >= 0; at = message.indexOf(firstTag, at + 1)) {
            entries.add(new FixFields(message, at));
        }
        if (entries.size() != (has(countTag) ? number(countTag) : 0)) {
            throw malformed(countTag, "the number of entries, " + entries.size());
        }
        return entries;
    }

    private FIXValue value(int tag) {
        FIXValue value = message.valueOf(tag, from);
        if (value == null || value.isEmpty()) {
            throw new MalformedException("tag " + tag + " is missing");
        }
        return value;
    }

    private static long append(int tag, long number, int digit) {
        if (number > (Long.MAX_VALUE - digit) / 10) {
            throw malformed(tag, "a smaller number");
        }
        return number * 10 + digit;
    }

    /** Positions past the end count as zeros. */
    private static int digits(FIXValue value, int start, int end) {
        int number = 0;
        for (int i = start; i < end; i++) {
            number = number * 10 + (i < value.length() ? value.charAt(i) - '0' : 0);
        }
        return number;
    }

    private static MalformedException malformed(int tag, String expected) {
        return new MalformedException("tag " + tag + " must be " + expected);
    }
}
