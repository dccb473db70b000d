package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Hides the keys that were pasted into a client's text. An issued key has a known form. A chosen key has none, and the desk keeps only
 * its hash. So it is found anywhere once a caller has used it, and until then only as a word of its own.
 */
final class KeyScrubber {
    private static final String HIDDEN = "[a key]";
    private static final Pattern ISSUED_KEY = Pattern.compile("cv_[0-9a-f]{16,}");
    private static final int USED_MAX = 100_000;
    private static final int START_MASK = (1 << 20) - 1;

    /** In {@link String#hashCode}, the weight of a character that has a shortest key behind it. */
    private static final int LEAVING_WEIGHT = ("\1" + "\0".repeat(Keys.LENGTH_MIN)).hashCode();

    private final Set<String> used = new HashSet<>();

    /** The hash codes of how the chosen keys begin, which rule out nearly every place in a text. */
    private final BitSet starts = new BitSet();

    private final Set<Integer> lengths = new TreeSet<>(Comparator.reverseOrder());

    /** Only a valid key is remembered, or anyone could have ordinary words hidden. */
    void noteUse(String key, Desk desk) {
        if (key.length() < Keys.LENGTH_MIN
                || used.size() >= USED_MAX
                || used.contains(key)
                || desk.traderWithKeyHash(Keys.hash(key)) == null) {
            return;
        }
        used.add(key);
        if (!ISSUED_KEY.matcher(key).matches()) {
            starts.set(key.substring(0, Keys.LENGTH_MIN).hashCode() & START_MASK);
            lengths.add(key.length());
        }
    }

    String scrub(String text, Desk desk) {
        String scrubbed = hideWords(lengths.isEmpty() ? text : hideUsed(text), desk);
        return scrubbed.contains("cv_") ? ISSUED_KEY.matcher(scrubbed).replaceAll(HIDDEN) : scrubbed;
    }

    private String hideUsed(String text) {
        String scrubbed = text;
        Set<String> hidden = new HashSet<>();
        int start = 0;
        for (int at = 0; at < text.length(); at++) {
            int from = at + 1 - Keys.LENGTH_MIN;
            start = 31 * start + text.charAt(at) - (from > 0 ? LEAVING_WEIGHT * text.charAt(from - 1) : 0);
            if (from >= 0 && starts.get(start & START_MASK)) {
                for (int length : lengths) {
                    String candidate = text.substring(from, Math.min(from + length, text.length()));
                    if (used.contains(candidate) && hidden.add(candidate)) {
                        scrubbed = scrubbed.replace(candidate, HIDDEN);
                    }
                }
            }
        }
        return scrubbed;
    }

    /** A chosen key may hold separators, so each quoted text is tried whole as well as by its words. */
    private static String hideWords(String text, Desk desk) {
        String scrubbed = text;
        int quoted = 0;
        int word = 0;
        for (int at = 0; at <= text.length(); at++) {
            char next = at == text.length() ? '"' : text.charAt(at);
            switch (next) {
                case '"', '\'', '|' -> {
                    scrubbed = quoted == word ? scrubbed : hideIfKey(scrubbed, text, quoted, at, desk);
                    scrubbed = hideIfKey(scrubbed, text, word, at, desk);
                    quoted = at + 1;
                    word = at + 1;
                }
                case ' ', '\t', '\r', '\n', ',', '/', '?', '&', '=', '\\' -> {
                    scrubbed = hideIfKey(scrubbed, text, word, at, desk);
                    word = at + 1;
                }
                default -> {}
            }
        }
        return scrubbed;
    }

    private static String hideIfKey(String scrubbed, String text, int from, int to, Desk desk) {
        return to - from >= Keys.LENGTH_MIN && desk.traderWithKeyHash(Keys.hash(text.substring(from, to))) != null
                ? scrubbed.replace(text.substring(from, to), HIDDEN)
                : scrubbed;
    }
}
