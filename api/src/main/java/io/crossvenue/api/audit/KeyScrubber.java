package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Hides the keys that were pasted into a client's text. An issued key has a known form. A chosen key has none, and the desk keeps only
 * its hash. So it is found wherever it is whole, and also where it is cut short once a caller has used it.
 */
final class KeyScrubber {
    private static final String HIDDEN = "[a key]";
    private static final String ISSUED_PREFIX = "cv_";
    private static final int ISSUED_DIGITS_MIN = 16;
    private static final Pattern ISSUED_KEY = Pattern.compile(ISSUED_PREFIX + "[0-9a-f]{" + ISSUED_DIGITS_MIN + ",}");
    /** An operator may try to set a key with either, and no desk knows that key yet. */
    private static final Pattern KEY_FIELD =
            Pattern.compile("(\"key(?:Hash)?\"\\s*:\\s*\")(?:\\\\[^\1]|[^\"\\\\\1])++");

    private static final int USED_MAX = 100_000;

    /** A table, because a test for a digit and then for a letter would be mispredicted at every other place of a key. */
    private static final boolean[] ISSUED_DIGITS = new boolean['f' + 1];

    static {
        "0123456789abcdef".chars().forEach(digit -> ISSUED_DIGITS[digit] = true);
    }

    private final Set<String> usedHashes = new HashSet<>();
    private final KeyPrints used = new KeyPrints();
    private final KeyWords words;

    /** @param late whether the time for costly searches is up */
    KeyScrubber(BooleanSupplier late) {
        words = new KeyWords(late);
    }

    /** Only a valid key is learnt, or anyone could have ordinary words hidden. */
    void noteUse(String key, Desk desk) {
        if (key.length() >= Keys.LENGTH_MIN && usedHashes.size() < USED_MAX && !isIssued(key)) {
            String hash = Keys.hash(key);
            if (desk.traderWithKeyHash(hash) != null && usedHashes.add(hash)) {
                used.add(key);
            }
        }
    }

    /** It is asked for every line, and {@link #ISSUED_KEY} would take as long as the rest of one. */
    private static boolean isIssued(String key) {
        int at = ISSUED_PREFIX.length();
        while (at < key.length() && isIssuedDigit(key.charAt(at))) {
            at++;
        }
        return at == key.length() && at >= ISSUED_PREFIX.length() + ISSUED_DIGITS_MIN && key.startsWith(ISSUED_PREFIX);
    }

    private static boolean isIssuedDigit(char character) {
        return character < ISSUED_DIGITS.length && ISSUED_DIGITS[character];
    }

    String scrub(String text, Desk desk) {
        return scrub(text, text, desk);
    }

    /** See {@link Scrubber#apply(String, String)}. */
    String scrub(String text, String pasted, Desk desk) {
        // A body in UTF-16 has zeros between its characters.
        String plain = text.replace("\0", "");
        BitSet keys = new BitSet();
        words.markKeys(pasted.replace("\0", ""), desk, keys);
        used.markKeys(plain, keys);
        // Every search reads the whole text, since what one hides may be the sign that another looks for.
        if (plain.contains("\"key")) {
            KEY_FIELD.matcher(plain).results().forEach(field -> keys.set(field.end(1), field.end()));
        }
        if (plain.contains(ISSUED_PREFIX)) {
            ISSUED_KEY.matcher(plain).results().forEach(key -> keys.set(key.start(), key.end()));
        }
        return keys.isEmpty() ? plain : without(keys, plain);
    }

    private static String without(BitSet keys, String text) {
        StringBuilder kept = new StringBuilder();
        int copied = 0;
        for (int from = keys.nextSetBit(0); from >= 0; from = keys.nextSetBit(copied)) {
            kept.append(text, copied, from).append(HIDDEN);
            copied = keys.nextClearBit(from);
        }
        return kept.append(text, copied, text.length()).toString();
    }
}
