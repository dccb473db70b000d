package io.crossvenue.api.json;

import static io.crossvenue.api.json.Words.invalid;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.crossvenue.config.Numbers;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Terms;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A JSON object from a client. Nothing is coerced or rounded, and each {@link Refusal} names its field. */
public final class JsonFields {
    private static final int DEPTH_MAX = 8;
    private static final int SCALE_MAX = 100;
    private static final int DIGITS_MAX = 30;
    private static final ObjectReader READER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(DEPTH_MAX)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build()
            .reader();

    private final String path;
    private final JsonNode object;

    private JsonFields(JsonNode checkedBody) {
        path = "";
        object = checkedBody;
    }

    private JsonFields(String path, JsonNode object, List<String> known) {
        if (!object.isObject()) {
            throw invalid((path.isEmpty() ? "the body" : path) + " must be a JSON object");
        }
        this.path = path.isEmpty() ? "" : path + ".";
        this.object = object;
        object.fieldNames().forEachRemaining(name -> {
            if (!known.contains(name)) {
                throw invalid("unknown field " + Words.quoted(this.path + name) + "; the fields are "
                        + String.join(", ", known));
            }
        });
    }

    /** Reads a body that may have only these fields. */
    public static JsonFields parse(byte[] body, List<String> known) {
        JsonNode flat = FlatJson.read(body, known);
        if (flat != null) {
            return new JsonFields(flat);
        }
        try {
            return new JsonFields("", READER.readTree(body), known);
        } catch (StreamConstraintsException e) {
            throw invalid(
                    "the body is nested more than " + DEPTH_MAX + " deep, or has a number or name that is too long");
        } catch (MismatchedInputException e) {
            throw invalid("the body must be one JSON object, with nothing after it");
        } catch (JsonProcessingException e) {
            throw invalid("the body is not valid JSON: "
                    + e.getOriginalMessage().replaceFirst(" ?[(:] ?(start marker|for \\w+ starting|enable `).*", ""));
        } catch (IOException | NumberFormatException e) {
            throw invalid("the body is not valid JSON: " + e.getMessage());
        }
    }

    /** Null counts as left out. */
    public boolean has(String name) {
        return object.hasNonNull(name);
    }

    public String text(String name) {
        JsonNode value = required(name);
        if (!value.isTextual()) {
            throw invalid(path + name + " must be a string");
        }
        if (halvesAPair(value.textValue())) {
            throw invalid(path + name + " is not valid Unicode: it holds half of a surrogate pair");
        }
        return value.textValue();
    }

    private static boolean halvesAPair(String text) {
        for (int at = 0; at < text.length(); at++) {
            if (Character.isSurrogate(text.charAt(at)) && Character.isBmpCodePoint(text.codePointAt(at++))) {
                return true;
            }
        }
        return false;
    }

    public boolean flag(String name) {
        JsonNode value = required(name);
        if (!value.isBoolean()) {
            throw invalid(path + name + " must be true or false");
        }
        return value.booleanValue();
    }

    public long whole(String name, long least, long most) {
        JsonNode value = required(name);
        if (value.isNumber()) {
            BigDecimal number = number(name, value);
            if (Numbers.isWhole(number, least, most)) {
                return number.longValue();
            }
        }
        throw invalid(path + name + " must be a whole number from " + least + " to " + most
                + (value.isTextual() ? ", not a string" : ""));
    }

    /** For a field that takes a number or a word. Null if it is left out. */
    public @Nullable String numberOrWord(String name) {
        if (!has(name)) {
            return null;
        }
        JsonNode value = required(name);
        return value.isNumber() ? number(name, value).toString() : value.asText();
    }

    public int count(String name) {
        return (int) whole(name, 0, Integer.MAX_VALUE);
    }

    public long size(String name) {
        return size(name, 1);
    }

    public long sizeOrZero(String name) {
        return size(name, 0);
    }

    /** A number of contracts with up to two decimals, as a size of at least that one. */
    public long size(String name, long least) {
        JsonNode value = required(name);
        if (!value.isNumber()) {
            throw invalid(path + name + " must be a number" + (value.isTextual() ? ", not a string" : ""));
        }
        return Sizes.parse(named(name), number(name, value), least, Terms.SIZE_MAX);
    }

    public int price(String name) {
        return Dollars.price(named(name), decimal(name));
    }

    public int limit(String name) {
        return Dollars.limit(named(name), decimal(name));
    }

    public int priceOrZero(String name) {
        return decimal(name).signum() == 0 ? 0 : price(name);
    }

    public long micros(String name) {
        return Dollars.micros(named(name), decimal(name));
    }

    public long time(String name) {
        return Words.micros(named(name), text(name));
    }

    public <E extends Enum<E>> E choice(String name, Class<E> type) {
        return Words.choice(named(name), text(name), type);
    }

    public <E extends Enum<E>> E choice(String name, E otherwise) {
        return has(name) ? choice(name, otherwise.getDeclaringClass()) : otherwise;
    }

    public JsonFields object(String name, List<String> known) {
        return new JsonFields(path + name, required(name), known);
    }

    public List<String> texts(String name) {
        List<String> texts = new ArrayList<>();
        for (JsonNode value : array(name)) {
            Refusal.require(value.isTextual(), path + name + " must hold only strings");
            texts.add(value.textValue());
        }
        return texts;
    }

    public List<JsonFields> objects(String name, List<String> known) {
        JsonNode array = array(name);
        return IntStream.range(0, array.size())
                .mapToObj(i -> new JsonFields(path + name + "[" + i + "]", array.get(i), known))
                .toList();
    }

    private JsonNode array(String name) {
        JsonNode array = required(name);
        if (!array.isArray()) {
            throw invalid(path + name + " must be an array");
        }
        return array;
    }

    private BigDecimal decimal(String name) {
        JsonNode value = required(name);
        if (value.isNumber()) {
            return number(name, value);
        }
        if (!value.isTextual() || !isDecimal(value.textValue())) {
            throw invalid(path + name + " must be a decimal in dollars, such as \"0.53\"");
        }
        return new BigDecimal(value.textValue());
    }

    /** A minus at most, and then digits, which may have a point anywhere but at their end. */
    private static boolean isDecimal(String text) {
        int from = text.startsWith("-") ? 1 : 0;
        int point = text.indexOf('.');
        return point < 0
                ? isDigits(text, from, text.length())
                : (point == from || isDigits(text, from, point)) && isDigits(text, point + 1, text.length());
    }

    private static boolean isDigits(String text, int from, int to) {
        int at = from;
        while (at < to && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
            at++;
        }
        return at == to && to > from && to - from <= DIGITS_MAX;
    }

    /** A huge exponent is cheap to send and dear to compute with. */
    private BigDecimal number(String name, JsonNode value) {
        BigDecimal number = value.decimalValue();
        if (number.scale() < -SCALE_MAX || number.scale() > SCALE_MAX) {
            throw invalid(path + name + " is out of range");
        }
        return number;
    }

    private String named(String name) {
        return path.isEmpty() ? name : path + name;
    }

    private JsonNode required(String name) {
        JsonNode value = object.get(name);
        if (value == null || value.isNull()) {
            throw invalid(path + name + " is required");
        }
        return value;
    }
}
