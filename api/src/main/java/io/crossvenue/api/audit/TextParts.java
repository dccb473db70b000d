package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;

/** Finds the parts of a text that are long enough to hold a key, in time that is linear in its length. */
final class TextParts {
    /** One bit for each of these characters. */
    private static final long VALUE_ENDS = 1L << '"' | 1L << '\1' | 1L << '=' | 1L << '\'' | 1L << '&';

    /** Hears where a part begins and ends. */
    interface Visitor {
        void visit(int from, int to);
    }

    private TextParts() {}

    /** A word is visible ASCII. In JSON, a quote that begins or ends a string also ends a word, and an escape is one character. */
    static void eachWord(String text, Visitor visitor) {
        boolean json = isJson(text);
        for (int from = 0; from + Keys.LENGTH_MIN <= text.length(); ) {
            // Most fields of a FIX message are short, and looking back from a key's length passes them with few reads.
            int to = json ? from : afterLastInvisible(text, from);
            if (to > from) {
                from = to;
                continue;
            }
            int characters = 0;
            for (; to < text.length() && isVisible(text.charAt(to)); to++, characters++) {
                char next = text.charAt(to);
                if (json && next == '"' && boundsAString(text, to)) {
                    break;
                } else if (json && next == '\\' && to + 1 < text.length() && isVisible(text.charAt(to + 1))) {
                    to++;
                }
            }
            if (characters >= Keys.LENGTH_MIN) {
                visitor.visit(from, to);
            }
            // Read from its second character, a short word may pair its backslashes otherwise, and so reach further.
            from = characters < Keys.LENGTH_MIN && characters < to - from ? from + 1 : to + 1;
        }
    }

    /** A value of JSON, of a URL's query or of a FIX message, or one that a refusal quotes. It may have spaces. */
    static void eachValue(String text, Visitor visitor) {
        for (int from = 0; from + Keys.LENGTH_MIN <= text.length(); ) {
            int end = from + Keys.LENGTH_MIN - 1;
            while (end >= from && !endsAValue(text.charAt(end))) {
                end--;
            }
            if (end < from) {
                end = from + Keys.LENGTH_MIN;
                while (end < text.length() && !endsAValue(text.charAt(end))) {
                    end++;
                }
                visitor.visit(from, end);
            }
            from = end + 1;
        }
    }

    private static boolean endsAValue(char character) {
        return character < Long.SIZE && (VALUE_ENDS >>> character & 1) != 0;
    }

    /** Among the characters that a shortest key at this place would take. If all are visible, it is the same place. */
    private static int afterLastInvisible(String text, int from) {
        int after = from + Keys.LENGTH_MIN;
        while (after > from && isVisible(text.charAt(after - 1))) {
            after--;
        }
        return after;
    }

    private static boolean isVisible(char character) {
        return character >= '!' && character <= '~';
    }

    private static boolean boundsAString(String text, int quote) {
        if (quote + 1 == text.length()) {
            return true;
        }
        char before = quote == 0 ? '"' : text.charAt(quote - 1);
        char after = text.charAt(quote + 1);
        return before == ':'
                || before == ','
                || before == '{'
                || before == '['
                || isSpace(before)
                || after == ':'
                || after == ','
                || after == '}'
                || after == ']'
                || isSpace(after);
    }

    private static boolean isJson(String text) {
        int first = afterSpaces(text, 0);
        int second = afterSpaces(text, first + 1);
        return text.startsWith("{", first)
                || (text.startsWith("[", first) && (text.startsWith("{", second) || text.startsWith("\"", second)));
    }

    private static int afterSpaces(String text, int from) {
        int at = from;
        while (at < text.length() && isSpace(text.charAt(at))) {
            at++;
        }
        return at;
    }

    private static boolean isSpace(char character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }
}
