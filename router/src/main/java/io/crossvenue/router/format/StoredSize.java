package io.crossvenue.router.format;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import io.crossvenue.core.Hundredths;
import io.crossvenue.core.money.Sizes;
import java.io.IOException;

/** The {@link Cbor} form of a component marked {@link Hundredths}: its number of contracts, as an integer if it is whole. */
final class StoredSize {
    private StoredSize() {}

    static final class Writer extends JsonSerializer<Long> {
        @Override
        public void serialize(Long size, JsonGenerator out, SerializerProvider provider) throws IOException {
            if (Sizes.isWhole(size)) {
                out.writeNumber(Sizes.whole(size));
            } else {
                out.writeNumber(Sizes.decimal(size));
            }
        }
    }

    static final class Reader extends JsonDeserializer<Long> {
        @Override
        public Long deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return in.hasToken(JsonToken.VALUE_NUMBER_INT)
                    ? Sizes.ofAny(in.getLongValue())
                    : Sizes.of(in.getDecimalValue());
        }

        /** For a component that an earlier release did not store. */
        @Override
        public Long getNullValue(DeserializationContext context) {
            return 0L;
        }
    }
}
