package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Hides the keys that were pasted into a client's text. An issued key has a known form. A chosen key has none, and the desk keeps only
 * its hash. So it is found anywhere once a caller has used it, and until then only as a word of its own.
 */
final class KeyScrubber {
    private static final String HIDDEN = "[a key]";
    private static final Pattern ISSUED_KEY = Pattern.compile("cv_[0-9a-f]{16,}");
    /** An operator may try to set a key with either, and no desk knows that key yet. */
    private static final Pattern KEY_FIELD =
            Pattern.compile("(\"key(?:Hash)?\"\\s*:\\s*\")(?:\\\\[^\1]|[^\"\\\\\1])++");

    /** A URL and JSON spell the spaces between words so. In a URL a plus may be one too. */
    private static final List<Pattern> SPELT_SPACES = List.of(
            Pattern.compile("(?i:%0[9ad]|%20|\\\\u00(?:0[9ad]|20))|\\\\[nrt]"), Pattern.compile("(?i)%0[9ad]|%20|\\+"));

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
        // A body in UTF-16 has zeros between its characters.
        String scrubbed = KeyWords.replaceIn(text.replace("\0", ""), desk, HIDDEN);
        for (Pattern spaces : SPELT_SPACES) {
            String spaced = spaces.matcher(scrubbed).replaceAll(" ");
            String hidden = spaced.equals(scrubbed) ? spaced : KeyWords.replaceIn(spaced, desk, HIDDEN);
            scrubbed = hidden.equals(spaced) ? scrubbed : hidden;
        }
        scrubbed = used.replaceIn(scrubbed, HIDDEN);
        scrubbed = scrubbed.contains("\"key") ? KEY_FIELD.matcher(scrubbed).replaceAll("$1" + HIDDEN) : scrubbed;
        return scrubbed.contains("cv_") ? ISSUED_KEY.matcher(scrubbed).replaceAll(HIDDEN) : scrubbed;
    }
}
