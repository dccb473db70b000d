package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import java.math.BigDecimal;

/** Both ends count sizes in hundredths of a contract. The wire has contracts, with decimals only where they are needed. */
public final class Quantities {
    /** One contract. */
    public static final long ONE = 100;

    /** Far above any order, and low enough that size times price cannot overflow. */
    public static final long MAX = 1_000_000_000_000L * ONE;

    private static final int DECIMALS = 2;

    private Quantities() {}

    /** Throws {@link ArithmeticException} for more than two decimals. */
    public static long of(BigDecimal contracts) {
        return contracts.movePointRight(DECIMALS).longValueExact();
    }

    public static BigDecimal contracts(long size) {
        return size % ONE == 0 ? BigDecimal.valueOf(size / ONE) : BigDecimal.valueOf(size, DECIMALS);
    }

    static long read(FixFields in, int tag) {
        return in.decimal(tag, DECIMALS);
    }

    static FixWriter write(FixWriter out, int tag, long size) {
        return size % ONE == 0 ? out.number(tag, size / ONE) : out.decimal(tag, size, DECIMALS);
    }
}
