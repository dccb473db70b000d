package io.crossvenue.router.format;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded values of any record, with every component drawn, so that a format which forgets a new one fails its round trip. */
public final class AnyValue {
    private static final String[] TEXTS = {
        "", "alder", "K001", "K001-1", "K001-2", "K001-01", "K001-", "é-1", "日本😀", "\0\177"
    };
    private static final long[] NUMBERS = {
        0, 1, -1, 127, 128, 1_800_000_000_000_000L, 1_799_999_999_999_999L, Long.MIN_VALUE, Long.MAX_VALUE
    };
    private static final int DEPTH_MAX = 8;

    private final Random random;

    public AnyValue(long seed) {
        random = new Random(seed);
    }

    public <T> T of(Class<T> type) {
        return type.cast(draw(type, 0));
    }

    private Object draw(Type type, int depth) {
        if (type instanceof ParameterizedType generic) {
            Type[] parts = generic.getActualTypeArguments();
            int size = depth > DEPTH_MAX ? 0 : random.nextInt(4);
            if (generic.getRawType() == Map.class) {
                Map<Object, Object> map = new LinkedHashMap<>();
                IntStream.range(0, size).forEach(i -> map.put(draw(parts[0], depth), draw(parts[1], depth + 1)));
                return map;
            }
            return IntStream.range(0, size)
                    .mapToObj(i -> draw(parts[0], depth + 1))
                    .toList();
        }
        Class<?> raw = (Class<?>) type;
        if (raw == long.class || raw == Long.class) {
            return number();
        } else if (raw == int.class || raw == Integer.class) {
            return (int) number();
        } else if (raw == long[].class) {
            return random.longs(random.nextInt(4)).toArray();
        } else if (raw == double.class) {
            return random.nextDouble();
        } else if (raw == boolean.class) {
            return random.nextBoolean();
        } else if (raw == String.class || raw == Object.class) {
            return pick(TEXTS);
        } else if (raw == byte[].class) {
            return BigInteger.valueOf(number()).toByteArray();
        } else if (raw.isEnum()) {
            return pick(raw.getEnumConstants());
        }
        return raw.isSealed() ? draw(pick(Cbor.members(raw).toArray(Class<?>[]::new)), depth + 1) : record(raw, depth);
    }

    private Object record(Class<?> type, int depth) {
        RecordComponent[] components = Objects.requireNonNull(type.getRecordComponents(), type::getName);
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            boolean optional = components[i].getAnnotatedType().getAnnotations().length > 0;
            values[i] = optional && random.nextBoolean() ? null : draw(components[i].getGenericType(), depth + 1);
        }
        try {
            return type.getConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot make a " + type.getName(), e);
        }
    }

    private long number() {
        return random.nextBoolean()
                ? NUMBERS[random.nextInt(NUMBERS.length)]
                : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private <T> T pick(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }
}
