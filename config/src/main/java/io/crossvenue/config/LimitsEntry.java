package io.crossvenue.config;

import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.money.Dollars;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Risk limits, as they are written: money and distance in dollars. */
public record LimitsEntry(
        @Nullable Long orderSize,
        @Nullable BigDecimal orderValue,
        @Nullable BigDecimal distance,
        @Nullable Long position,
        @Nullable Integer messagesPerSec,
        @Nullable Integer children) {

    /** With those left out taken from the defaults given. */
    public Limits over(Limits defaults) {
        int units = defaults.distance();
        if (distance != null) {
            units = distance.signum() == 0 ? 0 : Dollars.price("distance", distance);
        }
        return new Limits(
                        Objects.requireNonNullElse(orderSize, defaults.orderSize()),
                        orderValue == null ? defaults.orderValueMicros() : Dollars.micros("orderValue", orderValue),
                        units,
                        Objects.requireNonNullElse(position, defaults.position()),
                        Objects.requireNonNullElse(messagesPerSec, defaults.messagesPerSec()),
                        Objects.requireNonNullElse(children, defaults.children()))
                .checked();
    }
}
