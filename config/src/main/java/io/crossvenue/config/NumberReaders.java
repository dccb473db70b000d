package io.crossvenue.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Has Jackson read the numbers of a YAML file through {@link Numbers}. */
final class NumberReaders extends SimpleModule {
    private static final long serialVersionUID = 1;

    NumberReaders() {
        read(
                int.class,
                Integer.class,
                0,
                n -> Numbers.isWhole(n, Integer.MIN_VALUE, Integer.MAX_VALUE) ? n.intValue() : null);
        read(
                long.class,
                Long.class,
                0L,
                n -> Numbers.isWhole(n, Long.MIN_VALUE, Long.MAX_VALUE) ? n.longValue() : null);
        read(double.class, Double.class, 0.0, BigDecimal::doubleValue);
        addDeserializer(BigDecimal.class, new Reader<>(BigDecimal.class, null, n -> n));
    }

    private <T> void read(Class<T> primitive, Class<T> boxed, T zero, Function<BigDecimal, @Nullable T> convert) {
        addDeserializer(primitive, new Reader<>(primitive, zero, convert));
        addDeserializer(boxed, new Reader<>(boxed, null, convert));
    }

    private static final class Reader<T> extends StdScalarDeserializer<T> {
        private static final long serialVersionUID = 1;

        private final transient @Nullable T leftOut;
        private final transient Function<BigDecimal, @Nullable T> convert;

        /** @param convert gives null for a number that the type cannot hold */
        Reader(Class<T> type, @Nullable T leftOut, Function<BigDecimal, @Nullable T> convert) {
            super(type);
            this.leftOut = leftOut;
            this.convert = convert;
        }

        @Override
        public T deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            BigDecimal number = Numbers.valueOf(parser.getText());
            T value = number == null ? null : convert.apply(number);
            return value != null ? value : context.reportInputMismatch(this, "not a number of this type");
        }

        @Override
        public @Nullable T getNullValue(DeserializationContext context) {
            return leftOut;
        }
    }
}
