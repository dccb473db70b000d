package io.crossvenue.core.money;

import io.crossvenue.core.Refusal;
import java.math.BigDecimal;

/** Prices are whole ten-thousandths of a dollar, and money is whole millionths. This class reads and writes both. */
public final class Dollars {
    /** The price of a contract that is sure to pay. */
    public static final int ONE = 10_000;

    public static final long MICROS_PER_PRICE_UNIT = 100;

    private static final int WHOLE_DIGITS_MAX = 12;
    private static final int TEXT_LENGTH_MAX = 21;

    private Dollars() {}

    /** A price strictly between 0 and 1. A {@link Refusal} names the field otherwise. */
    public static int price(String field, BigDecimal dollars) {
        long units = scaled(field, dollars, 4);
        Refusal.require(units > 0 && units < ONE, field + " must be above 0 and below 1");
        return (int) units;
    }

    /** An order's limit, from 0 to 1. A {@link Refusal} names the field otherwise. */
    public static int limit(String field, BigDecimal dollars) {
        long units = scaled(field, dollars, 4);
        Refusal.require(units >= 0 && units <= ONE, field + " must be from 0 to 1");
        return (int) units;
    }

    /** Money or a rate, in millionths. */
    public static long micros(String field, BigDecimal dollars) {
        return scaled(field, dollars, 6);
    }

    public static String priceText(long units) {
        return text(units, 4);
    }

    public static String moneyText(long micros) {
        return text(micros, 6);
    }

    static long scaled(String field, BigDecimal dollars, int decimals) {
        BigDecimal plain = dollars.stripTrailingZeros();
        if (plain.scale() > decimals) {
            throw new Refusal(Refusal.Kind.INVALID, field + " may have at most " + decimals + " decimals");
        } else if ((long) plain.precision() - plain.scale() > WHOLE_DIGITS_MAX) {
            throw new Refusal(Refusal.Kind.INVALID, field + " is too large");
        }
        return plain.movePointRight(decimals).longValueExact();
    }

    /** At least two decimals, and no trailing zeros after those. */
    private static String text(long units, int decimals) {
        while (decimals > 2 && units % 10 == 0) {
            units /= 10;
            decimals--;
        }
        char[] text = new char[TEXT_LENGTH_MAX];
        int at = text.length;
        long rest = units;
        for (int place = 0; place <= decimals || rest != 0; place++, rest /= 10) {
            if (place == decimals) {
                text[--at] = '.';
            }
            text[--at] = (char) ('0' + Math.abs(rest % 10));
        }
        if (units < 0) {
            text[--at] = '-';
        }
        return new String(text, at, text.length - at);
    }
}
