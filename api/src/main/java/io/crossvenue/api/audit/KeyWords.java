package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Finds valid keys by their hashes alone. It hashes every part of every word that is as long as a key can be. */
final class KeyWords {
    /** In JSON, a quote that begins or ends a string also ends a word. */
    private static final Pattern WORD_IN_JSON =
            Pattern.compile("(?:\\\\[!-~]|[!#-~]|(?<![{\\[,:\\s])\"(?![}\\],:\\s]|$)){" + Keys.LENGTH_MIN + ",}+");

    private static final Pattern WORD = Pattern.compile("[!-~]{" + Keys.LENGTH_MIN + ",}+");

    /** A key that came in as a hash may have spaces, and is found only as a whole value. */
    private static final Pattern VALUE = Pattern.compile("[^\"'\1&=]{" + Keys.LENGTH_MIN + ",}+");

    private static final List<Pattern> ESCAPES =
            List.of(Pattern.compile("%(\\p{XDigit}{2})"), Pattern.compile("\\\\u00(\\p{XDigit}{2})|\\\\([\"\\\\/])"));

    /** Enough for a long URL, and for a body that is full of the longest ids. A word that needs more is hidden untried. */
    private static final int TRIES_MIN = 16_384;

    private static final int TRIES_FOR_A_CHARACTER = 20;

    private KeyWords() {}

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

        void markKeys(Desk desk, BitSet keys) {
            for (int from = 0; from < word.length(); from++) {
                for (int to = from + Keys.LENGTH_MIN; to <= Math.min(from + Keys.LENGTH_MAX, word.length()); to++) {
                    if (desk.traderWithKeyHash(Keys.hash(word.substring(from, to))) != null) {
                        keys.set(places[from], places[to]);
                    }
                }
            }
        }
    }

    static BitSet placesOfKeys(String text, Desk desk) {
        BitSet keys = new BitSet();
        long triesLeft = TRIES_MIN + (long) TRIES_FOR_A_CHARACTER * text.length();
        Matcher word = (text.stripLeading().startsWith("{") ? WORD_IN_JSON : WORD).matcher(text);
        while (word.find()) {
            List<Reading> readings = readings(word.group(), word.start());
            long tries = readings.get(0).tries();
            if (tries > triesLeft) {
                keys.set(word.start(), word.end());
            } else {
                triesLeft -= tries;
                readings.forEach(reading -> reading.markKeys(desk, keys));
            }
        }
        VALUE.matcher(text)
                .results()
                .filter(value -> desk.traderWithKeyHash(Keys.hash(value.group().replace('+', ' '))) != null)
                .forEach(value -> keys.set(value.start(), value.end()));
        return keys;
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
