package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.crossvenue.venuefix.orders.Quantities;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A venue's fee schedule. Missing terms are 0; by default a fee is rounded up to the millionth of a dollar. */
public record Fee(
        Terms taker,
        Terms maker,
        @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal roundTo,
        Rounding rounding) {
    public static final Fee FREE = new Fee(Terms.ZERO, Terms.ZERO, new BigDecimal("0.01"), Rounding.UP);

    public Fee {
        taker = Objects.requireNonNullElse(taker, Terms.ZERO);
        maker = Objects.requireNonNullElse(maker, Terms.ZERO);
        roundTo = Objects.requireNonNullElse(roundTo, new BigDecimal("0.000001"));
        rounding = Objects.requireNonNullElse(rounding, Rounding.UP);
        Checks.decimal("roundTo", roundTo, 6, 0.000001, 1);
    }

    /** One fill's fee in millionths of a dollar, for a price in ten-thousandths and a size in hundredths. A rebate is negative. */
    public long chargeMicros(int price, long size, boolean asMaker, boolean buy) {
        Terms terms = asMaker ? maker : taker;
        BigDecimal p = BigDecimal.valueOf(price, 4);
        BigDecimal paid =
                rounding == Rounding.CASH ? BigDecimal.valueOf(price * (buy ? size : -size), 6) : BigDecimal.ZERO;
        return terms.quadratic
                .multiply(BigDecimal.ONE.subtract(p))
                .add(terms.notional)
                .multiply(p)
                .add(terms.flat)
                .multiply(Quantities.contracts(size))
                .add(paid)
                .divide(roundTo, 0, rounding.mode())
                .multiply(roundTo)
                .subtract(paid)
                .movePointRight(6)
                .longValueExact();
    }

    /** One contract at price p costs quadratic × p × (1 − p) + notional × p + flat. */
    public record Terms(
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal quadratic,
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal notional,
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal flat) {
        public static final Terms ZERO = new Terms(BigDecimal.ZERO, BigDecimal.ZERO, BigDecimal.ZERO);

        public Terms {
            quadratic = term("quadratic", quadratic);
            notional = term("notional", notional);
            flat = term("flat", flat);
        }

        private static BigDecimal term(String key, @Nullable BigDecimal value) {
            BigDecimal term = value == null ? BigDecimal.ZERO : value;
            Checks.decimal(key, term, 12, -1, 1);
            return term;
        }
    }

    /** {@code up} and {@code down} are toward plus and minus infinity; {@code half-up} takes a tie away from zero. */
    public enum Rounding {
        @JsonProperty("up")
        UP,
        @JsonProperty("down")
        DOWN,
        @JsonProperty("half-up")
        HALF_UP,
        @JsonProperty("half-even")
        HALF_EVEN,

        /** The price and the fee together are rounded against the desk. */
        @JsonProperty("cash")
        CASH;

        public RoundingMode mode() {
            return switch (this) {
                case UP, CASH -> RoundingMode.CEILING;
                case DOWN -> RoundingMode.FLOOR;
                case HALF_UP -> RoundingMode.HALF_UP;
                case HALF_EVEN -> RoundingMode.HALF_EVEN;
            };
        }
    }
}
