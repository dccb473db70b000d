package io.crossvenue.api.audit;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * One line of the audit trail, before it is written.
 *
 * @param desk it tells whose the key is, and which words are keys
 * @param bytes about how much memory the details hold
 */
public record AuditEntry(
        long atMicros, String event, Desk desk, String keyHash, String address, int bytes, Details details) {
    private static final String HIDDEN = "[a key]";
    private static final Pattern ISSUED_KEY = Pattern.compile("cv_[0-9a-f]{16,}");

    /** Writes the rest of the line, on the trail's thread. All text from a client must pass through {@code scrub}. */
    public interface Details {
        void write(JsonOut out, UnaryOperator<String> scrub);
    }

    boolean hasValidKey() {
        return desk.traderWithKeyHash(keyHash) != null;
    }

    void write(JsonOut out) {
        out.time("time", atMicros).text("event", event);
        Trader trader = desk.traderWithKeyHash(keyHash);
        if (trader != null) {
            out.text("trader", trader.name());
        }
        if (trader != null || desk.revoked(keyHash)) {
            out.text("keyId", DeskJson.keyId(keyHash));
        }
        details.write(out.text("address", address), this::scrub);
    }

    /** A key can be pasted into any field. One that was issued has a known form, and one that was chosen is found by its hash. */
    private String scrub(String text) {
        String scrubbed = text.contains("cv_") ? ISSUED_KEY.matcher(text).replaceAll(HIDDEN) : text;
        // A chosen key may hold separators, so each quoted text is tried whole as well as by its words.
        int quoted = 0;
        int word = 0;
        for (int at = 0; at <= text.length(); at++) {
            char next = at == text.length() ? '"' : text.charAt(at);
            switch (next) {
                case '"', '\'', '|' -> {
                    scrubbed = quoted == word ? scrubbed : hideIfKey(scrubbed, text, quoted, at);
                    scrubbed = hideIfKey(scrubbed, text, word, at);
                    quoted = at + 1;
                    word = at + 1;
                }
                case ' ', '\t', '\r', '\n', ',', '/', '?', '&', '=', '\\' -> {
                    scrubbed = hideIfKey(scrubbed, text, word, at);
                    word = at + 1;
                }
                default -> {}
            }
        }
        return scrubbed;
    }

    private String hideIfKey(String scrubbed, String text, int from, int to) {
        return to - from >= Keys.LENGTH_MIN && desk.traderWithKeyHash(Keys.hash(text.substring(from, to))) != null
                ? scrubbed.replace(text.substring(from, to), HIDDEN)
                : scrubbed;
    }
}
