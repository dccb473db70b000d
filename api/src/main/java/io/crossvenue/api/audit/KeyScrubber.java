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
    /** An operator may try to set a key with either, and no desk knows that key yet. */
    private static final Pattern KEY_FIELD = Pattern.compile("(\"key(?:Hash)?\"\\s*:\\s*\")(?:\\\\.|[^\"\\\\])++");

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
        String scrubbed = KeyWords.replaceIn(text, desk, HIDDEN);
        scrubbed = used.replaceIn(scrubbed, HIDDEN);
        scrubbed = scrubbed.contains("\"key") ? KEY_FIELD.matcher(scrubbed).replaceAll("$1" + HIDDEN) : scrubbed;
        return scrubbed.contains("cv_") ? ISSUED_KEY.matcher(scrubbed).replaceAll(HIDDEN) : scrubbed;
    }
}
