package io.crossvenue.venuekalshi.wire;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.regex.Pattern;

/**
 * Kalshi's JSON. Sizes and money are decimals in strings. A field that is asked for must be there, since a missing total must
 * never pass for 0. Other fields are ignored. Bad input throws {@link IllegalArgumentException}.
 */
public final class KalshiJson {
    public static final String REST_ROOT = "/trade-api/v2";
    public static final String STREAM_PATH = "/trade-api/ws/v2";

    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,12}([.][0-9]{1,12})?");

    private KalshiJson() {}

    public static ObjectNode object() {
        return JSON.createObjectNode();
    }

    /** Text that is not JSON, such as a proxy's error page, has no fields. */
    public static JsonNode parse(String text) {
        try {
            return JSON.readTree(text);
        } catch (JsonProcessingException e) {
            return MissingNode.getInstance();
        }
    }

    public static byte[] bytes(JsonNode json) {
        try {
            return JSON.writeValueAsBytes(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static String text(JsonNode json, String field) {
        String text = json.path(field).textValue();
        if (text == null) {
            throw new IllegalArgumentException(field + " is missing");
        }
        return text;
    }

    /** In hundredths of a contract. */
    public static long size(JsonNode json, String field) {
        return scaled(text(json, field), 2);
    }

    /** In ten-thousandths of a dollar. */
    public static int price(JsonNode json, String field) {
        return price(text(json, field));
    }

    public static int price(String dollars) {
        long price = scaled(dollars, 4);
        if (price < 0 || price > 10_000) {
            throw new IllegalArgumentException(dollars + " is not a price");
        }
        return (int) price;
    }

    /** In millionths of a dollar. */
    public static long money(JsonNode json, String field) {
        return scaled(text(json, field), 6);
    }

    /** An RFC 3339 time in microseconds since the epoch, or 0 if there is none. */
    public static long time(JsonNode json, String field) {
        String text = json.path(field).textValue();
        return text == null || text.isEmpty()
                ? 0
                : ChronoUnit.MILLIS.between(Instant.EPOCH, OffsetDateTime.parse(text)) * 1_000;
    }

    public static long scaled(String decimal, int decimals) {
        BigDecimal units = DECIMAL.matcher(decimal).matches() ? new BigDecimal(decimal).movePointRight(decimals) : null;
        if (units == null || (units.scale() > 0 && units.stripTrailingZeros().scale() > 0)) {
            throw new IllegalArgumentException(
                    "'" + decimal + "' is not a number with up to " + decimals + " decimals");
        }
        return units.longValue();
    }

    public static String sizeText(long size) {
        return BigDecimal.valueOf(size, 2).toPlainString();
    }

    public static String priceText(long price) {
        return BigDecimal.valueOf(price, 4).toPlainString();
    }

    public static String moneyText(long micros) {
        return BigDecimal.valueOf(micros, 6).toPlainString();
    }

    public static String timeText(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
}
