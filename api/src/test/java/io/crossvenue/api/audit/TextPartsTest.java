package io.crossvenue.api.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Patterns are the referee. */
class TextPartsTest {
    private static final Pattern JSON = Pattern.compile("\\s*(?:\\{|\\[\\s*[{\"])");
    private static final Pattern WORD_IN_JSON =
            Pattern.compile("(?:\\\\[!-~]|[!#-~]|(?<![{\\[,:\\s])\"(?![}\\],:\\s]|$)){16,}+");
    private static final Pattern WORD = Pattern.compile("[!-~]{16,}+");
    private static final Pattern VALUE = Pattern.compile("[^\"'\1&=]{16,}+");
    private static final List<String> PIECES = List.of(
            "{",
            "[",
            "}",
            "]",
            "\"",
            "\"",
            "\\",
            "\\",
            ",",
            ":",
            " ",
            "\n",
            "\1",
            "'",
            "&",
            "=",
            "é",
            "a",
            "bcd",
            "efghijk",
            "lmnopqrstu");

    @Test
    void wordsAndValuesAreWhereThePatternsFindThem() {
        Random random = new Random(1);
        for (int round = 0; round < 100_000; round++) {
            String text = (round % 2 == 0 ? "{" : "")
                    + random.ints(random.nextInt(30), 0, PIECES.size())
                            .mapToObj(PIECES::get)
                            .collect(Collectors.joining());

            assertThat(found(TextParts::eachWord, text))
                    .as(text)
                    .isEqualTo(matches(JSON.matcher(text).lookingAt() ? WORD_IN_JSON : WORD, text));
            assertThat(found(TextParts::eachValue, text)).as(text).isEqualTo(matches(VALUE, text));
        }
    }

    private static List<String> found(BiConsumer<String, TextParts.Visitor> search, String text) {
        List<String> parts = new ArrayList<>();
        search.accept(text, (from, to) -> parts.add(from + "-" + to));
        return parts;
    }

    private static List<String> matches(Pattern pattern, String text) {
        return pattern.matcher(text)
                .results()
                .map(part -> part.start() + "-" + part.end())
                .toList();
    }
}
