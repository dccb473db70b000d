package io.crossvenue.labcli.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A figure, or the ratio of two from the same seed, and its target.
 *
 * @param row the name by which it is asked for
 */
record Check(
        String row, String what, Figure figure, @Nullable Figure over, boolean atMost, double target) {
    /** One seed's result. {@code text} shows both sides of a ratio. */
    record Reading(double value, String text) {}

    Stream<Trial> trials() {
        return over == null ? Stream.of(figure.trial()) : Stream.of(figure.trial(), over.trial());
    }

    Reading read(Function<Trial, JsonNode> reports) {
        double value = figure.in(reports.apply(figure.trial()));
        if (over == null) {
            return new Reading(value, text(value));
        }
        double base = over.in(reports.apply(over.trial()));
        return new Reading(value / base, "%s = %s / %s".formatted(text(value / base), text(value), text(base)));
    }

    /** A run that failed is the worst of all. */
    List<Reading> bestFirst(List<Reading> readings) {
        return readings.stream()
                .sorted(Comparator.comparingDouble(reading -> atMost ? reading.value : -reading.value))
                .toList();
    }

    boolean isMetBy(Reading reading) {
        return atMost ? reading.value <= target : reading.value >= target;
    }

    String targetText() {
        return (atMost ? "<= " : ">= ") + text(target);
    }

    static String text(double number) {
        return Double.isFinite(number)
                ? BigDecimal.valueOf(number)
                        .round(new MathContext(4))
                        .stripTrailingZeros()
                        .toPlainString()
                : Double.isNaN(number) ? "no result" : "infinite";
    }
}
