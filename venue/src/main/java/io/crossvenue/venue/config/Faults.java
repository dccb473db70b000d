package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The share of messages that meets each {@link Fault}, or a change to some of those shares. A key that no layer
 * gives is 0.
 *
 * @param lateMs the least and the most that a late message is held; 2 to 3 seconds if no layer gives it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Faults(
        @Nullable List<Double> lateMs,
        @Nullable Double lateAck,
        @Nullable Double lostAck,
        @Nullable Double lateOrder,
        @Nullable Double lostOrder,
        @Nullable Double lateAnswer,
        @Nullable Double lostAnswer,
        @Nullable Double lateReport,
        @Nullable Double lostReport,
        @Nullable Double repeatedReport,
        @Nullable Double reject,
        @Nullable Double vagueReject,
        @Nullable Double partialFill,
        @Nullable Double bust,
        @Nullable Double priceCorrection) {
    public static final Faults NONE = of(null, fault -> null);

    public Faults {
        if (lateMs != null) {
            Checks.require(
                    lateMs.size() == 2 && lateMs.stream().allMatch(Objects::nonNull) && lateMs.get(0) <= lateMs.get(1),
                    "lateMs must be [least, most], not " + lateMs);
            lateMs.forEach(ms -> Checks.millis("lateMs", ms));
        }
        Checks.within("lateAck", lateAck, 0, 1);
        Checks.within("lostAck", lostAck, 0, 1);
        Checks.within("lateOrder", lateOrder, 0, 1);
        Checks.within("lostOrder", lostOrder, 0, 1);
        Checks.within("lateAnswer", lateAnswer, 0, 1);
        Checks.within("lostAnswer", lostAnswer, 0, 1);
        Checks.within("lateReport", lateReport, 0, 1);
        Checks.within("lostReport", lostReport, 0, 1);
        Checks.within("repeatedReport", repeatedReport, 0, 1);
        Checks.within("reject", reject, 0, 1);
        Checks.within("vagueReject", vagueReject, 0, 1);
        Checks.within("partialFill", partialFill, 0, 1);
        Checks.within("bust", bust, 0, 1);
        Checks.within("priceCorrection", priceCorrection, 0, 1);
    }

    /** These faults, with the keys that {@code changes} gives replaced. */
    public Faults with(Faults changes) {
        return of(
                changes.lateMs == null ? lateMs : changes.lateMs,
                fault -> changes.given(fault) == null ? given(fault) : changes.given(fault));
    }

    public Faults with(Fault changed, double share) {
        return with(of(null, fault -> fault == changed ? share : null));
    }

    public double share(Fault fault) {
        Double share = given(fault);
        return share == null ? 0 : share;
    }

    /** The hold for a late message, at a quantile from 0 to 1. */
    public double lateMsAt(double quantile) {
        List<Double> range = lateMs == null ? List.of(2000.0, 3000.0) : lateMs;
        return range.get(0) + quantile * (range.get(1) - range.get(0));
    }

    private @Nullable Double given(Fault fault) {
        return switch (fault) {
            case LATE_ACK -> lateAck;
            case LOST_ACK -> lostAck;
            case LATE_ORDER -> lateOrder;
            case LOST_ORDER -> lostOrder;
            case LATE_ANSWER -> lateAnswer;
            case LOST_ANSWER -> lostAnswer;
            case LATE_REPORT -> lateReport;
            case LOST_REPORT -> lostReport;
            case REPEATED_REPORT -> repeatedReport;
            case REJECT -> reject;
            case VAGUE_REJECT -> vagueReject;
            case PARTIAL_FILL -> partialFill;
            case BUST -> bust;
            case PRICE_CORRECTION -> priceCorrection;
        };
    }

    private static Faults of(@Nullable List<Double> lateMs, Shares shares) {
        return new Faults(
                lateMs,
                shares.of(Fault.LATE_ACK),
                shares.of(Fault.LOST_ACK),
                shares.of(Fault.LATE_ORDER),
                shares.of(Fault.LOST_ORDER),
                shares.of(Fault.LATE_ANSWER),
                shares.of(Fault.LOST_ANSWER),
                shares.of(Fault.LATE_REPORT),
                shares.of(Fault.LOST_REPORT),
                shares.of(Fault.REPEATED_REPORT),
                shares.of(Fault.REJECT),
                shares.of(Fault.VAGUE_REJECT),
                shares.of(Fault.PARTIAL_FILL),
                shares.of(Fault.BUST),
                shares.of(Fault.PRICE_CORRECTION));
    }

    private interface Shares {
        @Nullable
        Double of(Fault fault);
    }
}
