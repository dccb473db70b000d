package io.crossvenue.core.order;

import io.crossvenue.core.Hundredths;
import io.crossvenue.core.Refusal;

/**
 * A new total size, a new limit, or both. A size of 0 leaves the size as it is.
 *
 * @param id makes a repeat harmless, and afterwards finds the order as its {@code clientOrderId} does
 * @param setsLimit tells a new limit of 0 from no new limit
 */
public record Amendment(String id, @Hundredths long size, int limit, boolean setsLimit) {
    public Amendment {
        setsLimit |= limit != 0;
    }

    /** A limit of 0 leaves the limit as it is. */
    public Amendment(String id, long size, int limit) {
        this(id, size, limit, false);
    }

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public Amendment checked() {
        OrderKey.checkId("amendId", id);
        Refusal.require(size != 0 || setsLimit, "give a new size or a new limit");
        if (size != 0) {
            Terms.checkSize(size);
        }
        return this;
    }

    public Terms applyTo(Terms terms) {
        return terms.with(size == 0 ? terms.size() : size, setsLimit ? limit : terms.limit());
    }
}
