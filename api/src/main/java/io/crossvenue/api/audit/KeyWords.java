package io.crossvenue.api.audit;

import io.crossvenue.config.Keys;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds valid keys by their hashes alone. It hashes every part of every word that is as long as a key can be. A text
 * of many long words is searched only while there is time, and the words that are left are hidden.
 */
final class KeyWords {
    private static final List<Pattern> ESCAPES =
            List.of(Pattern.compile("%(\\p{XDigit}{2})"), Pattern.compile("\\\\u00(\\p{XDigit}{2})|\\\\([\"\\\\/])"));

    /** A text gets these tries however late it is. They cover an order with the longest ids, and a full batch with UUIDs. */
    private static final int SURE_TRIES = 4_000;

    private static final int SURE_TRIES_FOR_A_CHARACTER = 5;

    /** A word that needs more is hidden at once. No valid request has one that needs half as many. */
    private static final int WORD_TRIES_MAX = 1_000_000;

    /** So is a word whose escapes are nested so deeply that it can be read in more ways. */
    private static final int READINGS_MAX = 16;

    /** Traders repeat their contracts and accounts, and each FIX report repeats its order's id. */
    private static final int HARMLESS_WORDS_MAX = 1 << 12;

    private static final int HARMLESS_LENGTH_MAX = 128;

    private static final int HASH_START_DIGITS = 5;

    private final BooleanSupplier late;

    /** How the hashes of valid keys begin. It spares nearly every try the spelling of its hash. */
    private final BitSet hashStarts = new BitSet();

    private final Set<Desk> desksInHashStarts = Collections.newSetFromMap(new WeakHashMap<>());

    /** How the hashes begin of recent words that hold no key of {@link #desk}. */
    private final long[] harmless = new long[HARMLESS_WORDS_MAX];

    private Desk desk = Desk.EMPTY;
    private long sureTries;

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

    /** Marks the places of this desk's keys in the text. */
    void markKeys(String text, Desk ofText, BitSet keys) {
        use(ofText);
        sureTries = SURE_TRIES + (long) SURE_TRIES_FOR_A_CHARACTER * text.length();
        TextParts.eachWord(text, (from, to) -> searchUnlessHarmless(text.substring(from, to), from, keys));
        // A key that came in as a hash may have spaces, and is found only as a whole value.
        TextParts.eachValue(text, (from, to) -> {
            byte[] value = text.substring(from, to).replace('+', ' ').getBytes(StandardCharsets.UTF_8);
            if (isKey(value, 0, value.length)) {
                keys.set(from, to);
            }
        });
    }

    private void use(Desk other) {
        if (other.equals(desk)) {
            return;
        }
        if (desksInHashStarts.add(other)) {
            // The last desk's keys are there already, and most changes leave all but one trader alone.
            other.compareRows(desk, (old, now) -> {
                if (now instanceof Trader trader) {
                    trader.keyHashes().stream()
                            .filter(hash -> hash.length() >= HASH_START_DIGITS
                                    && hash.chars().allMatch(HexFormat::isHexDigit))
                            .forEach(hash -> hashStarts.set(HexFormat.fromHexDigits(hash, 0, HASH_START_DIGITS)));
                }
            });
        }
        desk = other;
        Arrays.fill(harmless, 0);
    }

    private void searchUnlessHarmless(String word, int start, BitSet keys) {
        if (word.length() > HARMLESS_LENGTH_MAX) {
            searchWord(word, start, keys);
            return;
        }
        long print = ByteBuffer.wrap(Keys.digest(word.getBytes(StandardCharsets.ISO_8859_1), 0, word.length()))
                .getLong();
        int place = (int) print & (HARMLESS_WORDS_MAX - 1);
        if (harmless[place] != print) {
            searchWord(word, start, keys);
            harmless[place] = keys.nextSetBit(start) < 0 ? print : 0;
        }
    }

    private void searchWord(String word, int start, BitSet keys) {
        List<Reading> readings = readings(word, start);
        long tries = tries(readings);
        if (tooMany(readings) || (tries > sureTries && late.getAsBoolean())) {
            keys.set(start, start + word.length());
            return;
        }
        sureTries -= tries;
        for (Reading reading : readings) {
            searchParts(reading, keys);
        }
    }

    private void searchParts(Reading reading, BitSet keys) {
        byte[] word = reading.word.getBytes(StandardCharsets.ISO_8859_1);
        for (int from = 0; from < word.length; from++) {
            for (int to = from + Keys.LENGTH_MIN; to <= Math.min(from + Keys.LENGTH_MAX, word.length); to++) {
                if (isKey(word, from, to)) {
                    keys.set(reading.places[from], reading.places[to]);
                }
            }
        }
    }

    private boolean isKey(byte[] text, int from, int to) {
        byte[] hash = Keys.digest(text, from, to);
        return hashStarts.get(ByteBuffer.wrap(hash).getInt() >>> (Integer.SIZE - 4 * HASH_START_DIGITS))
                && desk.traderWithKeyHash(HexFormat.of().formatHex(hash)) != null;
    }

    /** The word as it stands, and then without each kind of escape, again and again. It stops once there are too many to try. */
    private static List<Reading> readings(String word, int start) {
        List<Reading> readings = new ArrayList<>();
        int[] places = new int[word.length() + 1];
        Arrays.setAll(places, at -> start + at);
        readings.add(new Reading(word, places));
        if (word.indexOf('%') < 0 && word.indexOf('\\') < 0) {
            return readings;
        }
        for (int next = 0; next < readings.size() && !tooMany(readings); next++) {
            Reading escaped = readings.get(next);
            for (Pattern escapes : ESCAPES) {
                Matcher escape = escapes.matcher(escaped.word);
                if (escape.find()) {
                    Reading plain = unescaped(escaped, escape);
                    if (readings.stream().noneMatch(known -> known.word.equals(plain.word))) {
                        readings.add(plain);
                    }
                }
            }
        }
        return readings;
    }

    private static boolean tooMany(List<Reading> readings) {
        return readings.size() > READINGS_MAX || tries(readings) > WORD_TRIES_MAX;
    }

    private static long tries(List<Reading> readings) {
        long tries = 0;
        for (Reading reading : readings) {
            tries += reading.tries();
        }
        return tries;
    }

    /** Unlike a decoder of URLs or of JSON, it takes a piece of either, however that was cut. */
    private static Reading unescaped(Reading escaped, Matcher escape) {
        String word = escaped.word;
        StringBuilder plain = new StringBuilder();
        int[] places = new int[word.length() + 1];
        for (int at = 0; at < word.length(); ) {
            places[plain.length()] = escaped.places[at];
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
        places[plain.length()] = escaped.places[word.length()];
        return new Reading(plain.toString(), places);
    }
}
