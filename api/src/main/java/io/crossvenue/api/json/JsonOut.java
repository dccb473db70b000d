package io.crossvenue.api.json;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.vertx.core.buffer.Buffer;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes a JSON object field by field, straight to bytes, in the API's spelling of money, times and enums. A field's name is
 * written as it is, so it is never a user's text.
 */
public final class JsonOut {
    /** Only spare room: it is empty between calls. */
    private static final ThreadLocal<JsonOut> OF_THREAD = ThreadLocal.withInitial(() -> new JsonOut(new JsonBytes()));

    private final JsonBytes json;

    JsonOut(JsonBytes json) {
        this.json = json;
    }

    /** Writes the fields of one object. */
    @FunctionalInterface
    public interface Shape<T> {
        void write(JsonOut out, T value);
    }

    public static <T> Buffer render(T value, Shape<T> shape) {
        JsonOut out = OF_THREAD.get();
        int start = out.json.size();
        try {
            out.braced(value, shape);
            return out.json.takeFrom(start);
        } finally {
            out.json.dropFrom(start);
        }
    }

    public JsonOut text(String name, @Nullable String text) {
        if (text == null) {
            return nothing(name);
        }
        field(name).quoted(text);
        return this;
    }

    public JsonOut textIfAny(String name, String text) {
        return text.isEmpty() ? this : text(name, text);
    }

    public JsonOut texts(String name, List<String> texts) {
        field(name).mark('[');
        for (String text : texts) {
            json.separate();
            json.quoted(text);
        }
        return closed(']');
    }

    public JsonOut numbers(String name, List<Integer> numbers) {
        field(name).mark('[');
        for (int number : numbers) {
            json.separate();
            json.whole(number);
        }
        return closed(']');
    }

    public JsonOut word(String name, Enum<?> constant) {
        return text(name, Words.of(constant));
    }

    public JsonOut flag(String name, boolean flag) {
        field(name).plain(Boolean.toString(flag));
        return this;
    }

    public JsonOut number(String name, long number) {
        json.number(name, number);
        return this;
    }

    /** In contracts. */
    public JsonOut size(String name, long size) {
        if (Sizes.isWhole(size)) {
            return number(name, Sizes.whole(size));
        }
        field(name).plain(Sizes.text(size));
        return this;
    }

    /** An object with a size under each key. The keys may be users' text. */
    public JsonOut sizes(String name, Map<String, Long> sizes) {
        field(name).mark('{');
        sizes.forEach((key, size) -> {
            json.separate();
            json.quoted(key);
            json.mark(':');
            json.plain(Sizes.text(size));
        });
        return closed('}');
    }

    public JsonOut millis(String name, long micros) {
        field(name).plain(BigDecimal.valueOf(micros, 3).toString());
        return this;
    }

    public JsonOut price(String name, int price) {
        return money(name, price * Dollars.MICROS_PER_PRICE_UNIT);
    }

    public JsonOut priceOrNull(String name, @Nullable Integer price) {
        return price == null ? nothing(name) : price(name, price);
    }

    public JsonOut money(String name, long micros) {
        json.dollars(name, micros);
        return this;
    }

    public JsonOut nothing(String name) {
        field(name).plain("null");
        return this;
    }

    /** A time of 0 has not come yet, and is left out. */
    public JsonOut time(String name, long micros) {
        if (micros != 0) {
            json.time(name, micros);
        }
        return this;
    }

    public <T> JsonOut object(String name, T value, Shape<T> shape) {
        field(name);
        return braced(value, shape);
    }

    public <T> JsonOut list(String name, Collection<T> values, Shape<T> shape) {
        field(name).mark('[');
        for (T value : values) {
            json.separate();
            braced(value, shape);
        }
        return closed(']');
    }

    /** A list of objects that {@link #render} has made. */
    public JsonOut rendered(String name, List<Buffer> objects) {
        field(name).mark('[');
        for (Buffer object : objects) {
            json.separate();
            json.copy(object);
        }
        return closed(']');
    }

    <T> JsonOut braced(T value, Shape<T> shape) {
        json.mark('{');
        shape.write(this, value);
        return closed('}');
    }

    private JsonBytes field(String name) {
        json.name(name);
        return json;
    }

    private JsonOut closed(char mark) {
        json.mark(mark);
        return this;
    }
}
