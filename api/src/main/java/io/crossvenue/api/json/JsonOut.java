package io.crossvenue.api.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.crossvenue.core.money.Dollars;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a JSON object field by field, straight to bytes, in the API's spelling of money, times and enums. */
public final class JsonOut {
    private static final JsonFactory FACTORY = new JsonFactory();

    private final JsonGenerator json;

    private JsonOut(JsonGenerator json) {
        this.json = json;
    }

    /** Writes the fields of one object. */
    @FunctionalInterface
    public interface Shape<T> {
        void write(JsonOut out, T value) throws IOException;
    }

    public static <T> Buffer render(T value, Shape<T> shape) {
        Sink sink = new Sink();
        try (JsonGenerator json = FACTORY.createGenerator(sink)) {
            new JsonOut(json).braced(value, shape);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sink.bytes;
    }

    public JsonOut text(String name, @Nullable String text) throws IOException {
        json.writeStringField(name, text);
        return this;
    }

    public JsonOut textIfAny(String name, String text) throws IOException {
        return text.isEmpty() ? this : text(name, text);
    }

    public JsonOut texts(String name, List<String> texts) throws IOException {
        json.writeFieldName(name);
        json.writeArray(texts.toArray(String[]::new), 0, texts.size());
        return this;
    }

    public JsonOut word(String name, Enum<?> constant) throws IOException {
        return text(name, Words.of(constant));
    }

    public JsonOut flag(String name, boolean flag) throws IOException {
        json.writeBooleanField(name, flag);
        return this;
    }

    public JsonOut number(String name, long number) throws IOException {
        json.writeNumberField(name, number);
        return this;
    }

    public JsonOut millis(String name, long micros) throws IOException {
        json.writeNumberField(name, BigDecimal.valueOf(micros, 3));
        return this;
    }

    public JsonOut price(String name, int price) throws IOException {
        return text(name, Dollars.priceText(price));
    }

    public JsonOut money(String name, long micros) throws IOException {
        return text(name, Dollars.moneyText(micros));
    }

    public JsonOut nothing(String name) throws IOException {
        return text(name, null);
    }

    /** A time of 0 has not come yet, and is left out. */
    public JsonOut time(String name, long micros) throws IOException {
        return micros == 0 ? this : text(name, Words.time(micros));
    }

    public <T> JsonOut object(String name, T value, Shape<T> shape) throws IOException {
        json.writeFieldName(name);
        braced(value, shape);
        return this;
    }

    public <T> JsonOut list(String name, Collection<T> values, Shape<T> shape) throws IOException {
        json.writeArrayFieldStart(name);
        for (T value : values) {
            braced(value, shape);
        }
        json.writeEndArray();
        return this;
    }

    private <T> void braced(T value, Shape<T> shape) throws IOException {
        json.writeStartObject();
        shape.write(this, value);
        json.writeEndObject();
    }

    /** The generator has a recycled buffer of its own, so an ordinary answer arrives here in one piece. */
    private static final class Sink extends OutputStream {
        private final Buffer bytes = Buffer.buffer(0);

        @Override
        public void write(int b) {
            bytes.appendByte((byte) b);
        }

        @Override
        public void write(byte[] from, int offset, int length) {
            bytes.appendBytes(from, offset, length);
        }
    }
}
