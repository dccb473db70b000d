package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.HashSet;
import java.util.Set;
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

    private final Set<String> usedHashes = new HashSet<>();
    private final KeyPrints used = new KeyPrints();

    /** Only a valid key is learnt, or anyone could have ordinary words hidden. */
    void noteUse(String key, Desk desk) {
        if (key.length() >= Keys.LENGTH_MIN && usedHashes.size() < USED_MAX) {
            String hash = Keys.hash(key);
            if (desk.traderWithKeyHash(hash) != null
                    && usedHashes.add(hash)
                    && !ISSUED_KEY.matcher(key).matches()) {
                used.add(key);
            }
        }
    }

    String scrub(String text, Desk desk) {
        // Whole words go first, since a key that nobody has used may begin like one that somebody has.
        String scrubbed = hideWords(text, desk);
        scrubbed = used.replaceIn(scrubbed, HIDDEN);
        scrubbed = scrubbed.contains("\"key\"") ? KEY_FIELD.matcher(scrubbed).replaceAll("$1" + HIDDEN) : scrubbed;
        return scrubbed.contains("cv_") ? ISSUED_KEY.matcher(scrubbed).replaceAll(HIDDEN) : scrubbed;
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
