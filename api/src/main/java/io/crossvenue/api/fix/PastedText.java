package io.crossvenue.api.fix;

import io.crossvenue.fix.Tag;
import java.util.Arrays;

/** Tells which characters of a FIX message a person can have pasted. The others are its times, and the router's own ids. */
final class PastedText {
    private static final String TIME = "00000000-00:00:00.000000000";
    private static final int TIME_LENGTH_MIN = TIME.indexOf('.');

    private PastedText() {}

    /**
     * The message with \1 in place of every other character.
     *
     * @param ours whether the router wrote it. Its ids of executions begin with the order's, and can end with an operator's text.
     */
    static String of(String message, boolean ours) {
        char[] pasted = message.toCharArray();
        String orderId = "";
        for (int at = 0, end; (end = message.indexOf('\1', at)) >= 0; at = end + 1) {
            int tag = 0;
            for (; isDigit(pasted[at]) && tag <= Tag.SECONDARY_EXEC_ID; at++) {
                tag = 10 * tag + pasted[at] - '0';
            }
            if (pasted[at++] != '=') {
                continue;
            } else if (ours && tag == Tag.ORDER_ID) {
                orderId = message.substring(at, end);
            }
            int ownEnd = switch (tag) {
                case Tag.SENDING_TIME, Tag.ORIG_SENDING_TIME, Tag.TRANSACT_TIME, Tag.EXPIRE_TIME ->
                    isTime(pasted, at, end) ? end : at;
                case Tag.ORDER_ID, Tag.SECONDARY_ORDER_ID, Tag.EXEC_ID, Tag.EXEC_REF_ID ->
                    message.startsWith(orderId, at) ? at + orderId.length() : at;
                case Tag.SECONDARY_EXEC_ID -> ours ? end : at;
                default -> at;
            };
            Arrays.fill(pasted, at, ownEnd, '\1');
        }
        return new String(pasted);
    }

    private static boolean isTime(char[] text, int from, int to) {
        boolean fits = to - from >= TIME_LENGTH_MIN && to - from <= TIME.length();
        for (int at = from; fits && at < to; at++) {
            fits = (isDigit(text[at]) ? '0' : text[at]) == TIME.charAt(at - from);
        }
        return fits;
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
