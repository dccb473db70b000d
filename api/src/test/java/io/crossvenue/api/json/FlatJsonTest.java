package io.crossvenue.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Jackson and a pattern are the referees. */
class FlatJsonTest {
    private static final JsonMapper JACKSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();
    private static final List<String> KNOWN = List.of("a", "ab", "b", "c", "d");
    private static final String BODY = "{\"a\":\"x y\", \"ab\": 123456789,\"b\":true,\"c\":false ,\"d\":\"\"}";
    private static final String MARKS = "{}[]\":,\\ \t\0abde01.-+ué\177";

    @Test
    void itReadsAUsualBodyAndReadsADamagedOneAsJacksonDoesOrNotAtAll() throws IOException {
        assertThat(FlatJson.read(BODY.getBytes(UTF_8), KNOWN)).isEqualTo(JACKSON.readTree(BODY));
        Random random = new Random(1);
        for (int round = 0; round < 200_000; round++) {
            StringBuilder body = new StringBuilder(BODY);
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(body.length() + 1);
                int mark = random.nextInt(MARKS.length());
                body.replace(at, at + random.nextInt(3), MARKS.substring(mark, mark + random.nextInt(2)));
            }
            JsonNode read = FlatJson.read(body.toString().getBytes(UTF_8), KNOWN);

            if (read != null) {
                assertThat(read).as("%s", body).isEqualTo(JACKSON.readTree(body.toString()));
                read.fieldNames().forEachRemaining(name -> assertThat(name).isIn(KNOWN));
            }
        }
    }

    @Test
    void aDecimalHasDigitsAndAtMostAMinusAndAPoint() {
        List<String> pieces = List.of("-", ".", "0", "0".repeat(29), "+", "e", "٣");
        Random random = new Random(2);
        for (int round = 0; round < 5_000; round++) {
            String text = random.ints(random.nextInt(6), 0, pieces.size())
                    .mapToObj(pieces::get)
                    .collect(Collectors.joining());

            assertThat(isDecimal(text))
                    .as(text)
                    .isEqualTo(text.matches("-?([0-9]{1,30}(\\.[0-9]{1,30})?|\\.[0-9]{1,30})"));
        }
    }

    private static boolean isDecimal(String text) {
        try {
            return JsonFields.parse(("{\"a\":\"" + text + "\"}").getBytes(UTF_8), KNOWN)
                            .micros("a")
                    == 0;
        } catch (Refusal notOne) {
            return false;
        }
    }
}
