package io.crossvenue.core.order;

/**
 * One execution.
 *
 * @param price of the parent's outcome
 * @param version the parent's version that first held this fill
 */
public record Fill(
        String childId,
        String execId,
        String venue,
        int price,
        long size,
        long feeMicros,
        long atMicros,
        long version) {}
