package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds valid keys by their hashes alone. It hashes every part of every word that is as long as a key can be. A text
 * of many long words is searched only while there is time, and the words that are left are hidden.
 */
final class KeyWords {
    /** In JSON, a quote that begins or ends a string also ends a word. */
    private static final Pattern WORD_IN_JSON =
            Pattern.compile("(?:\\\\[!-~]|[!#-~]|(?<![{\\[,:\\s])\"(?![}\\],:\\s]|$)){" + Keys.LENGTH_MIN + ",}+");

    private static final Pattern WORD = Pattern.compile("[!-~]{" + Keys.LENGTH_MIN + ",}+");

    /** A key that came in as a hash may have spaces, and is found only as a whole value. */
    private static final Pattern VALUE = Pattern.compile("[^\"'\1&=]{" + Keys.LENGTH_MIN + ",}+");

    private static final List<Pattern> ESCAPES =
            List.of(Pattern.compile("%(\\p{XDigit}{2})"), Pattern.compile("\\\\u00(\\p{XDigit}{2})|\\\\([\"\\\\/])"));

    private static final Pattern JSON = Pattern.compile("\\s*(?:\\{|\\[\\s*[{\"])");

    /** A text gets these tries however late it is. They cover an order with the longest ids, and a full batch with UUIDs. */
    private static final int SURE_TRIES = 4_000;

    private static final int SURE_TRIES_FOR_A_CHARACTER = 5;

    /** A word that needs more is hidden at once. No valid request has one that needs half as many. */
    private static final int WORD_TRIES_MAX = 1_000_000;

    private final BooleanSupplier late;

    /** How the hashes of valid keys begin. It spares nearly every try the spelling of its hash. */
    private final BitSet hashStarts = new BitSet();

    private final Set<Desk> desksInHashStarts = Collections.newSetFromMap(new WeakHashMap<>());

    /** @param places where each character begins in the text, and then where the last ends */
    @SuppressWarnings("ArrayRecordComponent") // Nobody changes them.
    private record Reading(String word, int[] places) {
        long tries() {
            long tries = 0;
            for (int length = Keys.LENGTH_MIN; length <= Math.min(Keys.LENGTH_MAX, word.length()); length++) {
                tries += word.length() - length + 1;
            }
            return tries;
        }
    }

    KeyWords(BooleanSupplier late) {
        this.late = late;
    }

    BitSet placesOfKeys(String text, Desk desk) {
        if (desksInHashStarts.add(desk)) {
            desk.traders().stream()
                    .flatMap(trader -> trader.keyHashes().stream())
                    .filter(hash -> hash.length() >= 4 && hash.chars().allMatch(HexFormat::isHexDigit))
                    .forEach(hash -> hashStarts.set(HexFormat.fromHexDigits(hash, 0, 4)));
        }
        BitSet keys = new BitSet();
        long sureTries = SURE_TRIES + (long) SURE_TRIES_FOR_A_CHARACTER * text.length();
        Matcher word = (JSON.matcher(text).lookingAt() ? WORD_IN_JSON : WORD).matcher(text);
        while (word.find()) {
            List<Reading> readings = readings(word.group(), word.start());
            long tries = readings.stream().mapToLong(Reading::tries).sum();
            if (tries > sureTries && (tries > WORD_TRIES_MAX || late.getAsBoolean())) {
                keys.set(word.start(), word.end());
            } else {
                sureTries -= tries;
                readings.forEach(reading -> markKeys(reading, desk, keys));
            }
        }
        VALUE.matcher(text)
                .results()
                .filter(value -> desk.traderWithKeyHash(Keys.hash(value.group().replace('+', ' '))) != null)
                .forEach(value -> keys.set(value.start(), value.end()));
        return keys;
    }

    private void markKeys(Reading reading, Desk desk, BitSet keys) {
        byte[] word = reading.word.getBytes(StandardCharsets.ISO_8859_1);
        for (int from = 0; from < word.length; from++) {
            for (int to = from + Keys.LENGTH_MIN; to <= Math.min(from + Keys.LENGTH_MAX, word.length); to++) {
                byte[] hash = Keys.digest(word, from, to);
                if (hashStarts.get(ByteBuffer.wrap(hash).getChar())
                        && desk.traderWithKeyHash(HexFormat.of().formatHex(hash)) != null) {
                    keys.set(reading.places[from], reading.places[to]);
                }
            }
        }
    }

    /** The word as it stands, and then without each kind of escape that it has. */
    private static List<Reading> readings(String word, int start) {
        List<Reading> readings = new ArrayList<>();
        readings.add(new Reading(
                word, IntStream.rangeClosed(start, start + word.length()).toArray()));
        for (Pattern escapes : ESCAPES) {
            if (escapes.matcher(word).find()) {
                readings.add(unescaped(word, start, escapes.matcher(word)));
            }
        }
        return readings;
    }

    /** Unlike a decoder of URLs or of JSON, it takes a piece of either, however that was cut. */
    private static Reading unescaped(String word, int start, Matcher escape) {
        StringBuilder plain = new StringBuilder();
        int[] places = new int[word.length() + 1];
        for (int at = 0; at < word.length(); ) {
            places[plain.length()] = start + at;
            if (escape.region(at, word.length()).lookingAt()) {
                plain.append(
                        escape.group(1) == null
                                ? escape.group(2).charAt(0)
                                : (char) HexFormat.fromHexDigits(escape.group(1)));
                at = escape.end();
            } else {
                plain.append(word.charAt(at++));
            }
        }
        places[plain.length()] = start + word.length();
        return new Reading(plain.toString(), places);
    }
}
