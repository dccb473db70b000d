package io.crossvenue.outside.record;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The fields of the API's order that the promises speak of. */
public record OrderView(
        String orderId,
        String clientOrderId,
        String contract,
        String side,
        String outcome,
        String timeInForce,
        @Nullable String expireAt,
        @Nullable String enterBy,
        @Nullable List<String> venues,
        boolean postOnly,
        boolean reduceOnly,
        @Nullable String account,
        @Nullable BigDecimal amount,
        long version,
        String status,
        @Nullable String reason,
        long size,
        BigDecimal limit,
        @Nullable Amending amending,
        long filled,
        @Nullable Traded traded,
        String createdAt,
        List<ChildView> children,
        List<Execution> fills,
        List<Execution> corrections,
        int trimmedChildren,
        int fillsBefore,
        int correctionsBefore) {

    public record Amending(long size, BigDecimal limit) {}

    public record Traded(
            long size, BigDecimal fees, @Nullable BigDecimal averageNetPrice) {}

    public record ChildView(String id) {}

    public OrderView {
        corrections = Objects.requireNonNullElse(corrections, List.of());
    }

    public boolean ended() {
        return Set.of("filled", "cancelled", "expired").contains(status);
    }

    /**
     * Whether the order may still send children, by a copy that was made no later than {@code latest}. One that has stopped
     * and waits for a silent venue is paused, with the reason that stopped it first.
     */
    public boolean routing(long latest) {
        boolean stopped = "trader".equals(reason)
                || "lease".equals(reason)
                || "kill-switch".equals(reason)
                || "cancel-awaits-halted-venue".equals(reason)
                || ("expiry".equals(reason) && expireAt != null && Micros.parse(expireAt) <= latest);
        return !ended() && !status.equals("cancelling") && !(status.equals("paused") && stopped);
    }
}
