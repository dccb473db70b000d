package io.crossvenue.core.venue;

/**
 * What a venue's limits charge for each kind of message. A new order or a reduction costs 1 of {@code messagesPerSec}.
 *
 * @param cancel what a cancel costs of {@code messagesPerSec}, from 0 to 1
 * @param query what a query or a page costs of {@code messagesPerSec}, from 0 to 1. It is 0 if reads have a budget of their own.
 * @param reads what a query or a page costs of {@code queriesPerSec}, from 1 to 10
 */
public record MessageCosts(double cancel, double query, double reads) {
    /** Every message counts alike against one limit. */
    public static final MessageCosts EQUAL = new MessageCosts(1, 1, 1);

    public MessageCosts {
        if (!(cancel >= 0 && cancel <= 1 && query >= 0 && query <= 1 && reads >= 1 && reads <= 10)) {
            throw new IllegalArgumentException("a message's cost is out of range");
        }
    }
}
