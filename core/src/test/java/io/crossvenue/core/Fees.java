package io.crossvenue.core;

import io.crossvenue.core.money.FeeRates;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Rounding;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Random;
import java.util.stream.LongStream;

/** Schedules for tests. */
public final class Fees {
    public static final FeeSchedule FREE = new FeeSchedule(FeeRates.FREE, FeeRates.FREE, 10_000, Rounding.UP);
    public static final FeeSchedule KALSHI = quadratic(70_000, Rounding.UP);

    private Fees() {}

    /** Takers pay, to the cent. */
    public static FeeSchedule quadratic(long millionths, Rounding rounding) {
        return new FeeSchedule(new FeeRates(millionths, 0, 0), FeeRates.FREE, 10_000, rounding);
    }

    public static <T> T any(Random random, T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    public static FeeSchedule random(Random random) {
        return new FeeSchedule(
                new FeeRates(
                        random.nextInt(3) * random.nextLong(50_000),
                        random.nextInt(2) * random.nextLong(20_000),
                        random.nextInt(2) * 5_000L),
                new FeeRates(random.nextInt(120_000) - 20_000, 0, 0),
                new long[] {10, 100, 10_000}[random.nextInt(3)],
                any(random, new Rounding[] {Rounding.UP, Rounding.DOWN, Rounding.HALF_UP, Rounding.HALF_EVEN}));
    }

    /** The schedule's formula in decimal arithmetic, as a referee. */
    public static long plainFee(FeeSchedule schedule, FeeRates rates, int price, long size) {
        BigDecimal p = BigDecimal.valueOf(price, 4);
        BigDecimal micros = BigDecimal.valueOf(rates.quadratic())
                .multiply(p)
                .multiply(BigDecimal.ONE.subtract(p))
                .add(BigDecimal.valueOf(rates.notional()).multiply(p))
                .add(BigDecimal.valueOf(rates.flat()))
                .multiply(BigDecimal.valueOf(size, 2));
        RoundingMode mode = switch (schedule.rounding()) {
            case UP, CASH -> RoundingMode.CEILING;
            case DOWN -> RoundingMode.FLOOR;
            case HALF_UP -> RoundingMode.HALF_UP;
            case HALF_EVEN -> RoundingMode.HALF_EVEN;
        };
        BigDecimal unit = BigDecimal.valueOf(schedule.roundToMicros());
        long value = schedule.rounding() == Rounding.CASH ? price * size : 0;
        return LongStream.of(value, -value)
                .map(paid -> micros.add(BigDecimal.valueOf(paid))
                                .divide(unit, 0, mode)
                                .multiply(unit)
                                .longValueExact()
                        - paid)
                .max()
                .orElseThrow();
    }
}
