package io.crossvenue.core.format;

import io.crossvenue.core.Invariant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stored codes of an enum's constants: 0 for none, then their places in a list that may only grow at its end. */
@SuppressWarnings("EnumOrdinal") // An ordinal only indexes the table, and is never stored.
public final class EnumCodes<E extends Enum<E>> {
    private final List<E> byCode;
    private final int[] byOrdinal;

    public EnumCodes(Class<E> type, String names) {
        byCode = List.of(names.split(" ")).stream()
                .map(name -> Enum.valueOf(type, name))
                .toList();
        byOrdinal = new int[type.getEnumConstants().length];
        for (E constant : type.getEnumConstants()) {
            Invariant.check(byCode.contains(constant), constant + " has no stored code");
            byOrdinal[constant.ordinal()] = byCode.indexOf(constant) + 1;
        }
    }

    public int of(@Nullable E constant) {
        return constant == null ? 0 : byOrdinal[constant.ordinal()];
    }

    public E read(ByteReader in) {
        return withCode(in.code());
    }

    public @Nullable E readOptional(ByteReader in) {
        return read(in);
    }

    /** Reading validates nothing, so a constant that was missing when it was written is missing again. */
    @SuppressWarnings("NullAway")
    E withCode(int code) {
        ByteReader.require(code <= byCode.size(), "a code is unknown");
        return code == 0 ? null : byCode.get(code - 1);
    }
}
