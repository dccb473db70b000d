package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds keys anywhere in a text, while it keeps only hashes of them. It hashes how each key begins, and the whole of it. A hash of
 * every length would let a reader of the memory extend a guessed beginning one character at a time.
 */
final class KeyPrints {
    private static final int START_MASK = (1 << 20) - 1;

    /** In {@link String#hashCode}, the weight of a character that has a shortest key behind it. */
    private static final int LEAVING_WEIGHT = ("\1" + "\0".repeat(Keys.LENGTH_MIN)).hashCode();

    /** One of these follows a value that was cut short, in an error, in JSON, in a URL or in a FIX message. */
    private static final List<String> VALUE_ENDS = List.of("...", "\"", "'", "&", "\1", " ");

    /** The hash codes of the keys' beginnings, which rule out nearly every place in a text. */
    private final BitSet starts = new BitSet();

    private final Map<String, Set<Print>> byHashOfStart = new HashMap<>();

    /** @param ends those of {@link #VALUE_ENDS} that the key does not contain */
    private record Print(String hash, int length, List<String> ends) {
        boolean isWholeAt(String text, int from) {
            return from + length <= text.length()
                    && Keys.hash(text.substring(from, from + length)).equals(hash);
        }

        int lengthIfCutShort(String text, int from) {
            int whole = Math.min(length, text.length() - from);
            return IntStream.range(Keys.LENGTH_MIN, whole)
                    .filter(cut -> ends.stream().anyMatch(end -> text.startsWith(end, from + cut)))
                    .findFirst()
                    .orElse(whole);
        }
    }

    /** Learns the key as it is, and as JSON or a URL would spell it. */
    void add(String key) {
        String inJson = key.replace("\\", "\\\\").replace("\"", "\\\"");
        String inUrl = URLEncoder.encode(key, StandardCharsets.UTF_8);
        for (String spelling : List.of(key, inJson, inJson.replace("/", "\\/"), inUrl, inUrl.replace("%2F", "/"))) {
            String start = spelling.substring(0, Keys.LENGTH_MIN);
            List<String> ends =
                    VALUE_ENDS.stream().filter(end -> !spelling.contains(end)).toList();
            starts.set(start.hashCode() & START_MASK);
            byHashOfStart
                    .computeIfAbsent(Keys.hash(start), first -> new HashSet<>())
                    .add(new Print(Keys.hash(spelling), spelling.length(), ends));
        }
    }

    void markKeys(String text, BitSet keys) {
        if (byHashOfStart.isEmpty()) {
            return;
        }
        int start = 0;
        for (int at = 0; at < text.length(); at++) {
            int from = at + 1 - Keys.LENGTH_MIN;
            start = 31 * start + text.charAt(at) - (from > 0 ? LEAVING_WEIGHT * text.charAt(from - 1) : 0);
            if (from >= 0 && starts.get(start & START_MASK)) {
                keys.set(from, from + lengthOfKeyAt(text, from));
            }
        }
    }

    /** A key that is cut short counts too, since an error quotes only the start of a long value. */
    private int lengthOfKeyAt(String text, int from) {
        return byHashOfStart.getOrDefault(Keys.hash(text.substring(from, from + Keys.LENGTH_MIN)), Set.of()).stream()
                .mapToInt(print -> print.isWholeAt(text, from) ? print.length : print.lengthIfCutShort(text, from))
                .max()
                .orElse(0);
    }
}
