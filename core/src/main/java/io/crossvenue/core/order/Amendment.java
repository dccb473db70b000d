package io.crossvenue.core.order;

import io.crossvenue.core.Refusal;

/**
 * A new total size, a new limit, or both. What is left at 0 stays as it is.
 *
 * @param id makes a repeat harmless, and afterwards finds the order as its {@code clientOrderId} does
 */
public record Amendment(String id, long size, int limit) {
    public Amendment {
        OrderKey.checkId("amendId", id);
        Refusal.require(size != 0 || limit != 0, "give a new size or a new limit");
        if (size != 0) {
            Terms.checkSize(size);
        }
        if (limit != 0) {
            Terms.checkLimit(limit);
        }
    }

    public Terms applyTo(Terms terms) {
        return terms.with(size == 0 ? terms.size() : size, limit == 0 ? terms.limit() : limit);
    }
}
