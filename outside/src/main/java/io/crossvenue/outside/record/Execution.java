package io.crossvenue.outside.record;

import java.math.BigDecimal;
import java.util.Objects;

/** A fill, or the bust of one, in a form that compares equal whoever reported it. */
public record Execution(String kind, String childId, String execId, long size, BigDecimal price, BigDecimal fee) {
    public static final String FILL = "fill";
    public static final String BUST = "bust";

    public Execution {
        kind = Objects.requireNonNullElse(kind, FILL);
        price = price.stripTrailingZeros();
        fee = fee.stripTrailingZeros();
    }
}
