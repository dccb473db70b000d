package io.crossvenue.router.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.order.Holding;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sizes are stored as numbers of contracts, so what earlier releases wrote keeps its meaning. */
class StoredSizeTest {
    @Test
    void aWholeSizeHasTheBytesOfItsContracts() {
        assertThat(new ByteWriter(8).size(300_00).signedSize(-7_00).toBytes())
                .isEqualTo(new ByteWriter(8).number(300).signed(-7).toBytes());
        assertThat(HexFormat.of().formatHex(Cbor.encode(new Holding(7_00, 9)))).isEqualTo("019f0709ff");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, -1, 50, 99, 128_00, 128_01, -12_50, 999_999_999_999L, Long.MAX_VALUE, Long.MIN_VALUE})
    void anySizeComesBack(long hundredths) {
        ByteReader in = new ByteReader(new ByteWriter(8)
                .size(hundredths)
                .signedSize(hundredths)
                .code(0)
                .toBytes());

        assertThat(new long[] {in.size(), in.signedSize(), in.whole(in.code())})
                .containsExactly(hundredths, hundredths, 0);
        assertThat(Cbor.decode(Cbor.encode(new Holding(hundredths, 9)), Holding.class))
                .isEqualTo(new Holding(hundredths, 9));
    }

    @Test
    void everyStoredComponentThatIsNamedLikeASizeIsMarkedAsOne() {
        Set<Type> seen = new HashSet<>();

        assertThat(Stream.of(CommandBatch.class, LedgerState.class)
                        .flatMap(root -> componentsUnder(root, seen))
                        .filter(field -> field.getType() == long.class)
                        .filter(field -> field.getName().matches("size(Step)?|.*Size|filled|itemised|netYes")))
                .hasSizeGreaterThan(15)
                .filteredOn(field -> !field.isAnnotationPresent(Hundredths.class))
                .isEmpty();
    }

    private static Stream<Field> componentsUnder(Type type, Set<Type> seen) {
        if (type instanceof ParameterizedType generic) {
            return Stream.of(generic.getActualTypeArguments()).flatMap(each -> componentsUnder(each, seen));
        } else if (!(type instanceof Class<?> plain) || !seen.add(type)) {
            return Stream.empty();
        } else if (plain.isSealed()) {
            return Stream.of(plain.getPermittedSubclasses()).flatMap(each -> componentsUnder(each, seen));
        } else {
            return Stream.of(plain.getDeclaredFields())
                    .filter(field -> plain.isRecord() && !Modifier.isStatic(field.getModifiers()))
                    .flatMap(field -> Stream.concat(Stream.of(field), componentsUnder(field.getGenericType(), seen)));
        }
    }
}
