package io.crossvenue.lab.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;

/** Reads the keys of one JSON line strictly. What is missing or malformed is an {@link IllegalArgumentException}. */
record LineFields(JsonNode json) {
    private static final int TEXT_LENGTH_MAX = 1000;

    long whole(String key, long least) {
        JsonNode value = json.path(key);
        if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < least) {
            throw new IllegalArgumentException(key + " must be a whole number from " + least);
        }
        return value.longValue();
    }

    long wholeOr(String key, long absent) {
        return json.hasNonNull(key) ? whole(key, 0) : absent;
    }

    /** Contracts, in hundredths. */
    long size(String key, long least) {
        JsonNode value = json.path(key);
        try {
            long size = value.decimalValue().scaleByPowerOfTen(2).longValueExact();
            if (value.isNumber() && size >= least) {
                return size;
            }
        } catch (ArithmeticException e) {
            throw new IllegalArgumentException(key + " must be contracts with up to 2 decimals", e);
        }
        throw new IllegalArgumentException(key + " must be a number from " + Line.contracts(least));
    }

    long sizeChange(String key) {
        return json.hasNonNull(key) ? size(key, Long.MIN_VALUE) : 0;
    }

    String text(String key) {
        JsonNode value = json.path(key);
        if (!value.isTextual() || value.textValue().length() > TEXT_LENGTH_MAX) {
            throw new IllegalArgumentException(key + " must be short text");
        }
        return value.textValue();
    }

    /** Returns the list's own string, so that millions of lines share a few. */
    String oneOf(String key, List<String> allowed) {
        int index = allowed.indexOf(text(key));
        if (index < 0) {
            throw new IllegalArgumentException(key + " cannot be " + json.get(key));
        }
        return allowed.get(index);
    }

    String textOrEmpty(String key) {
        String text = json.path(key).asText("");
        return text.length() > TEXT_LENGTH_MAX ? text.substring(0, TEXT_LENGTH_MAX) : text;
    }

    boolean flag(String key, boolean absent) {
        return json.path(key).asBoolean(absent);
    }

    long moneyOr(String key, long absent) {
        return json.hasNonNull(key) ? money(key) : absent;
    }

    /** Dollars, in millionths. */
    long money(String key) {
        try {
            return new BigDecimal(json.path(key).asText()).scaleByPowerOfTen(6).longValueExact();
        } catch (NumberFormatException | ArithmeticException e) {
            throw new IllegalArgumentException(key + " must be dollars with up to 6 decimals", e);
        }
    }
}
