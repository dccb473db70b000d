package io.crossvenue.venue.config;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one contract on one venue. Those that are absent stay as they were, which at first is the venue's own.
 *
 * @param minSize the least size of an order that is to rest, in contracts
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ListingSettings(
        @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
        BigDecimal tick,

        @Nullable Long minSize,
        @Nullable Fee fee) {

    public ListingSettings {
        if (tick != null) {
            Checks.decimal("tick", tick, 4, 0.0001, 0.25);
        }
        if (minSize != null) {
            Checks.within("minSize", minSize, 1, 1_000_000);
        }
    }
}
