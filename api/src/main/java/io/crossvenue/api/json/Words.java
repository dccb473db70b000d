package io.crossvenue.api.json;

import io.crossvenue.config.Times;
import io.crossvenue.core.Refusal;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** How enum constants and times are spelled in JSON, CSV and queries. */
public final class Words {
    private static final int QUOTED_MAX = 64;
    private static final DateTimeFormatter TIME =
            new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);
    private static final ClassValue<List<String>> SPELLINGS = new ClassValue<>() {
        @Override
        protected List<String> computeValue(Class<?> type) {
            return Stream.of(type.getEnumConstants())
                    .map(constant ->
                            ((Enum<?>) constant).name().toLowerCase(Locale.ROOT).replace('_', '-'))
                    .toList();
        }
    };

    private Words() {}

    @SuppressWarnings("EnumOrdinal") // The list is in the order of the constants.
    public static String of(Enum<?> constant) {
        return SPELLINGS.get(constant.getDeclaringClass()).get(constant.ordinal());
    }

    /** The constant spelled so. A {@link Refusal} names the field otherwise. */
    public static <E extends Enum<E>> E choice(String field, String word, Class<E> type) {
        return type.getEnumConstants()[placeOf(field, word, SPELLINGS.get(type))];
    }

    public static <E extends Enum<E>> E choice(String field, String word, List<E> offered) {
        return offered.get(placeOf(field, word, offered.stream().map(Words::of).toList()));
    }

    private static int placeOf(String field, String word, List<String> spellings) {
        int index = spellings.indexOf(word);
        if (index < 0) {
            throw invalid(field + " must be one of " + String.join(", ", spellings) + ", not " + quoted(word));
        }
        return index;
    }

    public static String time(long micros) {
        return TIME.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
    }

    /** Reads RFC 3339, to microseconds since the epoch. The result is above 0, which stands for no time. */
    public static long micros(String field, String time) {
        return Times.micros(field, time, quoted(time));
    }

    /** A client's text, cut short for a message. */
    public static String quoted(String text) {
        return "'"
                + (text.codePointCount(0, text.length()) <= QUOTED_MAX
                        ? text
                        : text.substring(0, text.offsetByCodePoints(0, QUOTED_MAX)) + "...")
                + "'";
    }

    /** Whether {@link #quoted} has cut a text of this message short. */
    public static boolean quotesAPart(String message) {
        return message.contains("...'");
    }

    public static Refusal invalid(String detail) {
        return new Refusal(Refusal.Kind.INVALID, detail);
    }
}
