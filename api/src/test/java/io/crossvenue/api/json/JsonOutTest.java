package io.crossvenue.api.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.crossvenue.core.money.Dollars;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Jackson and the plain spellings of money and time are the referees. */
class JsonOutTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void everyCharacterIsWrittenAsJacksonWritesIt() throws IOException {
        StringBuilder all = new StringBuilder("\uD83D\uDE00");
        IntStream.rangeClosed(0, Character.MAX_VALUE).forEach(c -> all.append((char) c));

        agree(all.toString(), 1);
    }

    @Test
    void numbersMoneyAndTimesAreWrittenAsTheirRefereesWriteThem() throws IOException {
        for (long edge :
                List.of(Long.MIN_VALUE, Long.MAX_VALUE, 253_402_300_800_000_000L, 86_400_000_000L, 1_000_000L)) {
            agree("", edge);
            agree("{", edge - 1);
        }
        for (int i = 0; i < 20_000; i++) {
            long round = (long) Math.pow(10, random.nextInt(8));
            agree("[", (random.nextLong() >> random.nextInt(64)) / round * round);
        }
    }

    @Test
    void aShapeThatFailsLeavesNothingForTheNextAndOneMayRenderAnother() {
        assertThatThrownBy(() ->
                        JsonOut.render(0, (out, zero) -> out.number("a", 1).number("b", 1 / zero)))
                .isInstanceOf(ArithmeticException.class);

        assertThat(JsonOut.render(
                        1,
                        (out, one) -> out.flag("a", true)
                                .text(
                                        "b",
                                        JsonOut.render(one, (inner, same) -> inner.number("c", same))
                                                .toString())))
                .hasToString("{\"a\":true,\"b\":\"{\\\"c\\\":1}\"}");
    }

    private static void agree(String text, long number) throws IOException {
        int price = (int) number;
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (JsonGenerator json = new JsonFactory().createGenerator(expected)) {
            json.writeStartObject();
            json.writeStringField("text", text);
            json.writeNullField("none");
            json.writeFieldName("texts");
            json.writeArray(new String[] {text, text}, 0, 2);
            json.writeStringField("word", "child-unanswered");
            json.writeBooleanField("flag", number % 2 == 0);
            json.writeNumberField("number", number);
            json.writeNumberField("millis", BigDecimal.valueOf(number, 3));
            json.writeStringField("price", Dollars.priceText(price));
            json.writeStringField("money", Dollars.moneyText(number));
            if (number != 0) {
                json.writeStringField("time", Words.time(number));
            }
            json.writeObjectFieldStart("object");
            json.writeArrayFieldStart("empty");
            json.writeEndArray();
            json.writeEndObject();
            json.writeArrayFieldStart("list");
            for (int i = 0; i < 2; i++) {
                json.writeStartObject();
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeEndObject();
        }

        Buffer written = JsonOut.render(
                number,
                (out, n) -> out.text("text", text)
                        .text("none", null)
                        .texts("texts", List.of(text, text))
                        .word("word", Spelled.CHILD_UNANSWERED)
                        .flag("flag", n % 2 == 0)
                        .number("number", n)
                        .millis("millis", n)
                        .price("price", price)
                        .money("money", n)
                        .time("time", n)
                        .object("object", n, (inner, unused) -> inner.list("empty", List.of(), (one, none) -> {}))
                        .list("list", List.of(1, 2), (one, unused) -> {}));

        assertThat(written.toString(StandardCharsets.ISO_8859_1))
                .isEqualTo(expected.toString(StandardCharsets.ISO_8859_1));
    }

    private enum Spelled {
        CHILD_UNANSWERED
    }
}
