package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.money.Dollars;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Risk limits as an operator gives them, in a file, a sheet, a command or a request. Each is a number, with money and
 * distance in dollars, or {@value #NONE}.
 */
public record LimitsEntry(
        @Nullable String orderSize,
        @Nullable String orderValue,
        @Nullable String distance,
        @Nullable String position,
        @Nullable String messagesPerSec,
        @Nullable String children,
        @Nullable String enterWithinMs,
        @Nullable String deskPosition,
        @Nullable String dailyLoss) {
    /** Removes a limit. A trader who has none of their own has the desk's. */
    public static final String NONE = "none";

    /** In the order of the components. */
    public static final List<String> NAMES = List.of(
            "orderSize",
            "orderValue",
            "distance",
            "position",
            "messagesPerSec",
            "children",
            "enterWithinMs",
            "deskPosition",
            "dailyLoss");

    /** Asks for each limit by its name. */
    public static LimitsEntry of(Function<String, @Nullable String> given) {
        String[] each = NAMES.stream().map(given).toArray(String[]::new);
        return new LimitsEntry(each[0], each[1], each[2], each[3], each[4], each[5], each[6], each[7], each[8]);
    }

    static boolean isInDollars(String name) {
        return name.equals("orderValue") || name.equals("distance") || name.equals("dailyLoss");
    }

    /**
     * With those left out taken from the defaults given. {@link Limits} stores none as 0, but whoever types 0 may mean
     * to stop all trading, so that is refused.
     */
    public Limits over(Limits defaults) {
        return over(defaults, false);
    }

    /**
     * Checks a cluster's file as a router starts. Only {@code init} uses its limits, so one that an earlier release
     * took with a 0 must not stop the router.
     */
    void check() {
        over(Limits.UNSET, true);
    }

    private Limits over(Limits old, boolean zeroIsNone) {
        Reader limit = new Reader(zeroIsNone);
        return new Limits(
                        limit.whole("orderSize", orderSize, old.orderContracts(), Long.MAX_VALUE),
                        limit.read("orderValue", orderValue, old.orderValueMicros(), Dollars::micros),
                        (int) limit.read("distance", distance, old.distance(), Dollars::price),
                        limit.whole("position", position, old.positionContracts(), Long.MAX_VALUE),
                        (int) limit.whole("messagesPerSec", messagesPerSec, old.messagesPerSec(), Integer.MAX_VALUE),
                        (int) limit.whole("children", children, old.children(), Limits.CHILDREN_MAX),
                        (int) limit.whole("enterWithinMs", enterWithinMs, old.enterWithinMillis(), Integer.MAX_VALUE),
                        limit.whole("deskPosition", deskPosition, old.deskPositionContracts(), Long.MAX_VALUE),
                        limit.read("dailyLoss", dailyLoss, old.dailyLossMicros(), Dollars::micros),
                        old.day())
                .checked();
    }

    private record Reader(boolean zeroIsNone) {
        long whole(String name, @Nullable String given, long old, long most) {
            return read(name, given, old, (unused, number) -> {
                Refusal.require(number.compareTo(BigDecimal.valueOf(most)) <= 0, name + " may be at most " + most);
                Refusal.require(Numbers.isWhole(number, 1, most), name + " must be a whole number");
                return number.longValue();
            });
        }

        long read(String name, @Nullable String given, long old, ToLongBiFunction<String, BigDecimal> stored) {
            if (given == null) {
                return old;
            } else if (given.equalsIgnoreCase(NONE)) {
                return 0;
            }
            BigDecimal number = Numbers.valueOf(given);
            if (number == null || number.signum() < 0) {
                throw new Refusal(Refusal.Kind.INVALID, name + " must be a number above 0, or " + NONE);
            } else if (number.signum() > 0) {
                return stored.applyAsLong(name, number);
            }
            Refusal.require(
                    zeroIsNone,
                    name + " cannot be 0; to remove the limit give '" + NONE
                            + "', and to stop the trading use a kill switch");
            return 0;
        }
    }
}
