package io.crossvenue.fix;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields of one message's body. A data field may hold any byte, so it ends where its length field says, and
 * not at the next delimiter.
 */
final class FixParser {
    static final byte SOH = 1;

    private static final int DIGITS_MAX = 9;

    private final FixSettings settings;
    /** For each field: its tag, and where its value starts and ends. */
    private int[] index = new int[3 * 32];

    private int count;
    private final short[] firsts = new short[FixFields.TAG_CLASSES];
    private @Nullable Defect defect;

    FixParser(FixSettings settings) {
        this.settings = settings;
    }

    /** The body ends with a delimiter. The result is valid until the next call. */
    FixFields parse(byte[] bytes, int start, int end) {
        count = 0;
        Arrays.fill(firsts, (short) 0);
        defect = null;
        for (int at = start; at < end; ) {
            at = field(bytes, at, end) + 1;
        }
        return new FixFields(bytes, index, firsts, 0, count, settings.fieldBytesMax(), defect);
    }

    /** Returns the position of the field's last delimiter. It reads on after a defect, to find the header if it can. */
    private int field(byte[] bytes, int start, int end) {
        int equals = start;
        int tag = 0;
        while (bytes[equals] >= '0' && bytes[equals] <= '9' && equals - start < DIGITS_MAX) {
            tag = tag * 10 + bytes[equals++] - '0';
        }
        int stop = ByteScan.delimiter(bytes, equals);
        if (equals == start || bytes[start] == '0' || bytes[equals] != '=') {
            String after = count == 0 ? "BodyLength (9)" : "tag " + index[3 * count - 3];
            found(0, Defect.INVALID_TAG, "the field after " + after + " does not begin with a tag number and =");
            return stop;
        }
        int lengthAt = lastIndexOf(lengthTagOf(tag));
        if (lengthAt >= 0) {
            int length = whole(bytes, index[lengthAt + 1], index[lengthAt + 2]);
            if (length < 0 || length >= end - equals - 1 || bytes[equals + 1 + length] != SOH) {
                int lengthTag = index[lengthAt];
                found(lengthTag, Defect.WRONG_FORMAT, "tag " + lengthTag + " must be the length of tag " + tag);
                return end;
            }
            stop = equals + 1 + length;
        }
        if (count == settings.fieldsMax()) {
            found(0, Defect.OTHER, "a message may have " + count + " fields");
            return end;
        }
        if (stop == equals + 1) {
            found(tag, Defect.NO_VALUE, "tag " + tag + " has no value");
        } else {
            add(tag, equals + 1, stop);
        }
        return stop;
    }

    private void add(int tag, int start, int end) {
        if (3 * count == index.length) {
            index = Arrays.copyOf(index, 2 * index.length);
        }
        index[3 * count] = tag;
        index[3 * count + 1] = start;
        index[3 * count + 2] = end;
        count++;
        if (firsts[tag % FixFields.TAG_CLASSES] == 0) {
            firsts[tag % FixFields.TAG_CLASSES] = (short) Math.min(count, Short.MAX_VALUE);
        }
    }

    private int lastIndexOf(int tag) {
        for (int at = 3 * count - 3; tag != 0 && at >= 0; at -= 3) {
            if (index[at] == tag) {
                return at;
            }
        }
        return -1;
    }

    private void found(int tag, int reason, String text) {
        if (defect == null) {
            defect = new Defect(tag, reason, text);
        }
    }

    /** The number that these bytes spell, or -1 unless they are all digits. */
    static int whole(byte[] bytes, int start, int end) {
        int number = end > start && end - start <= DIGITS_MAX ? 0 : -1;
        for (int i = start; number >= 0 && i < end; i++) {
            number = bytes[i] >= '0' && bytes[i] <= '9' ? number * 10 + bytes[i] - '0' : -1;
        }
        return number;
    }

    /** The tag that gives a data field's length, in FIX 4.4 and 5.0 SP2; 0 for any other field. */
    private static int lengthTagOf(int tag) {
        return switch (tag) {
            case 89 -> 93;
            case 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622 -> tag - 1;
            case 1185, 1278, 1281, 1283, 1398, 1402, 1404, 1469 -> tag - 1;
            default -> 0;
        };
    }
}
