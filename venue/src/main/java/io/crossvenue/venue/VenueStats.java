package io.crossvenue.venue;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * What a venue has done since it started, and what it holds now.
 *
 * @param cash the desk's balance, if it has one
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record VenueStats(
        long updates,
        long orders,
        long fills,
        long cancels,
        long queries,
        int restingChildren,
        int orderConnections,

        @JsonFormat(shape = JsonFormat.Shape.STRING) @Nullable
        BigDecimal cash) {}
