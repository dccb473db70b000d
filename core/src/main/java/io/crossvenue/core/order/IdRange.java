package io.crossvenue.core.order;

import org.jspecify.annotations.Nullable;

/**
 * Ids that differ only in the rising number that ends them, such as q-1000 to q-9999. It is stored.
 *
 * @param prefix what comes before the number, and then a mark for each digit. Up to release 0.4.0 it had no marks, and
 *     such a range covers numbers of any length.
 * @param count how many times the number has risen
 */
public record IdRange(String prefix, long from, long to, int count) {
    /** Random numbers never rise so many times in a row. */
    private static final int COUNTER_MIN = 20;

    private static final int DIGITS_MAX = 18;

    /** No id holds a control character. */
    private static final String DIGIT_MARK = "\1";

    /** The range of this id alone, or null if it ends in no number. */
    static @Nullable IdRange of(String id) {
        IdRange one = ofAnyLength(id);
        return one == null ? null : new IdRange(one.markedTo(id.length()), one.from, one.to, 1);
    }

    /** The same, with no marks in its prefix. */
    public static @Nullable IdRange ofAnyLength(String id) {
        int start = id.length();
        while (start > Math.max(0, id.length() - DIGITS_MAX)
                && id.charAt(start - 1) >= '0'
                && id.charAt(start - 1) <= '9') {
            start--;
        }
        if (start == id.length()) {
            return null;
        }
        long number = Long.parseLong(id, start, id.length(), 10);
        return new IdRange(id.substring(0, start), number, number, 1);
    }

    /** Until a range is known for a counter, it covers no id. */
    public boolean isCounter() {
        return count >= COUNTER_MIN;
    }

    public boolean covers(String id) {
        IdRange one = isCounter() ? ofAnyLength(id) : null;
        return one != null
                && one.to >= from
                && one.to <= to
                && (prefix.equals(one.prefix) || prefix.equals(one.markedTo(id.length())));
    }

    private String markedTo(int length) {
        return prefix + DIGIT_MARK.repeat(length - prefix.length());
    }
}
