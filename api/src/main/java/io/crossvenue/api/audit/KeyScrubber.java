package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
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
    /** No call has this field, but an operator may try to set a key with it. */
    private static final Pattern KEY_FIELD = Pattern.compile("(\"key\"\\s*:\\s*\")(?:\\\\.|[^\"\\\\])++");

    private static final int USED_MAX = 100_000;
    private static final int START_MASK = (1 << 20) - 1;

    /** In {@link String#hashCode}, the weight of a character that has a shortest key behind it. */
    private static final int LEAVING_WEIGHT = ("\1" + "\0".repeat(Keys.LENGTH_MIN)).hashCode();

    private final Set<String> used = new HashSet<>();

    /** The hash codes of how the chosen keys begin, which rule out nearly every place in a text. */
    private final BitSet starts = new BitSet();

    /** The chosen keys that were used, as they are and as JSON or a URL would have them. */
    private final NavigableSet<String> spellings = new TreeSet<>();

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
            String inJson = key.replace("\\", "\\\\").replace("\"", "\\\"");
            String inUrl = URLEncoder.encode(key, StandardCharsets.UTF_8);
            for (String spelling : List.of(key, inJson, inJson.replace("/", "\\/"), inUrl, inUrl.replace("%2F", "/"))) {
                starts.set(spelling.substring(0, Keys.LENGTH_MIN).hashCode() & START_MASK);
                spellings.add(spelling);
            }
        }
    }

    String scrub(String text, Desk desk) {
        // Whole words go first, since a key that nobody has used may begin like one that somebody has.
        String scrubbed = hideWords(text, desk);
        scrubbed = spellings.isEmpty() ? scrubbed : hideUsed(scrubbed);
        scrubbed = scrubbed.contains("\"key\"") ? KEY_FIELD.matcher(scrubbed).replaceAll("$1" + HIDDEN) : scrubbed;
        return scrubbed.contains("cv_") ? ISSUED_KEY.matcher(scrubbed).replaceAll(HIDDEN) : scrubbed;
    }

    private String hideUsed(String text) {
        StringBuilder scrubbed = new StringBuilder();
        int copied = 0;
        int start = 0;
        for (int at = 0; at < text.length(); at++) {
            int from = at + 1 - Keys.LENGTH_MIN;
            start = 31 * start + text.charAt(at) - (from > 0 ? LEAVING_WEIGHT * text.charAt(from - 1) : 0);
            int length = from >= copied && starts.get(start & START_MASK) ? lengthOfKeyAt(text, from) : 0;
            if (length > 0) {
                scrubbed.append(text, copied, from).append(HIDDEN);
                copied = from + length;
            }
        }
        return copied == 0 ? text : scrubbed.append(text, copied, text.length()).toString();
    }

    /** A key that is cut short counts too, since an error quotes only the start of a long value. */
    private int lengthOfKeyAt(String text, int from) {
        String start = text.substring(from, from + Keys.LENGTH_MIN);
        int length = 0;
        for (String spelling : spellings.subSet(start, start + Character.MAX_VALUE)) {
            while (text.regionMatches(from, spelling, 0, length + 1)) {
                length++;
            }
        }
        return length;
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
