package io.crossvenue.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.front.Cursor;
import io.vertx.core.MultiMap;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A URL's parameters. A misspelt one is refused, since ignoring it would answer another question. */
final class Query {
    private static final int PAGE_MAX = 1_000;

    private final MultiMap values;

    Query(MultiMap values, List<String> known) {
        this.values = values;
        for (String name : values.names()) {
            Refusal.require(
                    known.contains(name),
                    "unknown parameter " + Words.quoted(name) + "; the parameters are " + String.join(", ", known));
            Refusal.require(values.getAll(name).size() == 1, name + " is given more than once");
        }
    }

    /** The decoder would make other text of anything else, and so name another account or id. */
    static void requireUtf8(@Nullable String raw) {
        if (raw != null) {
            byte[] bytes = URLDecoder.decode(raw, ISO_8859_1).getBytes(ISO_8859_1);
            Refusal.require(
                    raw.chars().allMatch(c -> c < 0x80)
                            && Arrays.equals(bytes, new String(bytes, UTF_8).getBytes(UTF_8)),
                    "text outside ASCII in a query must be percent-encoded UTF-8");
        }
    }

    boolean has(String name) {
        return values.contains(name);
    }

    String text(String name) {
        return Objects.requireNonNullElse(values.get(name), "");
    }

    boolean flag(String name) {
        String text = text(name);
        Refusal.require(text.matches("|true|false"), name + " must be true or false");
        return text.equals("true");
    }

    int number(String name, int most, int otherwise) {
        String text = text(name);
        if (text.isEmpty()) {
            return otherwise;
        }
        long number = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : 0;
        Refusal.require(number >= 1 && number <= most, name + " must be a whole number from 1 to " + most);
        return (int) number;
    }

    int limit(int otherwise) {
        return number("limit", PAGE_MAX, otherwise);
    }

    /** A plus sign that was not escaped arrives as a space. */
    long time(String name, long otherwise) {
        return text(name).isEmpty() ? otherwise : Words.micros(name, text(name).replace(' ', '+'));
    }

    Outcome outcome() {
        return text("outcome").isEmpty() ? Outcome.YES : Words.choice("outcome", text("outcome"), Outcome.class);
    }

    Cursor cursor() {
        return Cursor.parse(text("cursor"));
    }

    /** Empty if it is not given. One that is given empty is refused, since it would read as every customer. */
    String account() {
        if (has("account")) {
            OrderKey.checkId("account", text("account"));
        }
        return text("account");
    }
}
