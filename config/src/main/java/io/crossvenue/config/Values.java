package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks for the values in a file. Each complaint starts with its key. */
final class Values {
    private Values() {}

    static <T> T required(String key, @Nullable T value) {
        if (value == null) {
            throw new Refusal(Refusal.Kind.INVALID, key + " is missing");
        }
        return value;
    }

    /** {@code half-up} is {@code HALF_UP}. */
    static <E extends Enum<E>> E choice(String key, String word, Class<E> type) {
        return choice(key, word, List.of(type.getEnumConstants()));
    }

    static <E extends Enum<E>> E choice(String key, String word, List<E> offered) {
        List<String> words = offered.stream()
                .map(constant -> constant.name().toLowerCase(Locale.ROOT).replace('_', '-'))
                .toList();
        int index = words.indexOf(word.toLowerCase(Locale.ROOT));
        Refusal.require(index >= 0, key + " must be one of " + String.join(", ", words) + ", not '" + word + "'");
        return offered.get(index);
    }

    static void distinct(String key, Stream<?> values) {
        Set<Object> seen = new HashSet<>();
        values.forEach(value -> Refusal.require(seen.add(value), key + " has " + value + " twice"));
    }

    /** Judged by the text alone, so that every machine and every resolver agrees. */
    static boolean loopback(Address address) {
        return address.host().matches("(?i)localhost|127(\\.\\d{1,3}){3}|\\[?::1]?");
    }
}
