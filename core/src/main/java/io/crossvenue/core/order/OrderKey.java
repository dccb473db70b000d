package io.crossvenue.core.order;

import io.crossvenue.core.Refusal;

/** What makes two submits the same order. */
public record OrderKey(String trader, String contract, String clientOrderId) {
    public static final int ID_LENGTH_MAX = 64;

    /** Throws a {@link Refusal} unless it is valid as input. Stored data is never checked. */
    public OrderKey checked() {
        checkId("clientOrderId", clientOrderId);
        return this;
    }

    /**
     * What finds the order that a cancel with this id was for. No order can have such a key, so a cancel is never refused
     * for its id, and takes none away from an order.
     */
    public OrderKey ofCancel(String cancelId) {
        return new OrderKey(trader, contract, '\1' + cancelId);
    }

    /** Whether {@link #ofCancel} made it. */
    public boolean isOfCancel() {
        return clientOrderId.startsWith("\1");
    }

    /** Ids may hold any text but control characters, which FIX could not carry back. */
    public static void checkId(String field, String id) {
        if (id.isEmpty() || id.length() > ID_LENGTH_MAX) {
            throw new Refusal(Refusal.Kind.INVALID, field + " must have 1 to " + ID_LENGTH_MAX + " characters");
        }
        for (int at = 0; at < id.length(); ) {
            int c = id.codePointAt(at);
            if (Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE) {
                throw new Refusal(Refusal.Kind.INVALID, field + " must be text without control characters");
            }
            at += Character.charCount(c);
        }
    }
}
