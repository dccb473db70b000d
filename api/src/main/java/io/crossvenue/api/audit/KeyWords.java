package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds valid keys by their hashes alone, where a text has them as words of their own. It reads the text once. */
final class KeyWords {
    private static final String QUOTES = "\"'\1";
    private static final String SPACES = " \t\r\n";
    private static final String PUNCTUATION = ",;:/?&=\\|";

    /** A chosen key may hold punctuation, so a word is also tried together with those before it, up to this many in all. */
    private static final int JOINED_MAX = 8;

    /** Three characters for each, as in a URL. */
    private static final int SPELT_LENGTH_MAX = 3 * Keys.LENGTH_MAX;

    /** A text gets this many tries, and one for every two characters. Any further candidate is hidden untried. */
    private static final int TRIES_MIN = 256;

    private static final Pattern URL_ESCAPE = Pattern.compile("%(\\p{XDigit}{2})");
    private static final Pattern JSON_ESCAPE = Pattern.compile("\\\\u00(\\p{XDigit}{2})|\\\\(.)");

    private KeyWords() {}

    static String replaceIn(String text, Desk desk, String replacement) {
        BitSet keys = placesOfKeys(text, desk);
        StringBuilder replaced = new StringBuilder();
        int copied = 0;
        for (int from = keys.nextSetBit(0); from >= 0; from = keys.nextSetBit(copied)) {
            replaced.append(text, copied, from).append(replacement);
            copied = keys.nextClearBit(from);
        }
        return copied == 0 ? text : replaced.append(text, copied, text.length()).toString();
    }

    private static BitSet placesOfKeys(String text, Desk desk) {
        BitSet keys = new BitSet();
        Deque<Integer> starts = new ArrayDeque<>(List.of(0));
        int quoted = 0;
        int string = 0;
        boolean escaped = false;
        int triesLeft = TRIES_MIN + text.length() / 2;
        for (int at = 0; at <= text.length(); at++) {
            char next = at == text.length() ? '"' : text.charAt(at);
            boolean endsQuote = QUOTES.indexOf(next) >= 0;
            boolean mayBeInKey = next == '\'' || (escaped && at < text.length());
            escaped = !escaped && next == '\\';
            boolean endsWords = (endsQuote && !mayBeInKey) || SPACES.indexOf(next) >= 0;
            if (!endsWords && !endsQuote && PUNCTUATION.indexOf(next) < 0) {
                continue;
            }
            if (endsQuote && starts.element() != quoted) {
                starts.add(quoted);
            }
            if (endsQuote && endsWords && string != quoted) {
                starts.add(string);
            }
            for (int from : starts) {
                if (at - from >= Keys.LENGTH_MIN
                        && at - from <= SPELT_LENGTH_MAX
                        && (triesLeft-- <= 0 || spellsKey(text.substring(from, at), desk))) {
                    keys.set(from, at);
                }
            }
            if (endsWords) {
                starts.clear();
            } else if (starts.size() == JOINED_MAX) {
                starts.remove();
            }
            starts.add(at + 1);
            quoted = endsQuote ? at + 1 : quoted;
            string = endsQuote && endsWords ? at + 1 : string;
        }
        return keys;
    }

    private static boolean spellsKey(String word, Desk desk) {
        return Stream.of(
                        word,
                        unescaped(word, JSON_ESCAPE),
                        unescaped(word, URL_ESCAPE),
                        unescaped(word.replace('+', ' '), URL_ESCAPE))
                .distinct()
                .anyMatch(spelling -> desk.traderWithKeyHash(Keys.hash(spelling)) != null);
    }

    /** Unlike a decoder of URLs or of JSON, it takes a piece of either, however that was cut. */
    private static String unescaped(String word, Pattern escapes) {
        return escapes.matcher(word)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        escape.group(1) == null
                                ? escape.group(2)
                                : Character.toString(HexFormat.fromHexDigits(escape.group(1)))));
    }
}
