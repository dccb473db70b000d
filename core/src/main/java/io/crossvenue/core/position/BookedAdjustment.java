package io.crossvenue.core.position;

import io.crossvenue.core.order.Basis;

/**
 * When a shard booked an adjustment, and what its trader held just before, as a fill records it. It is stored.
 *
 * @param afterVersion it came after the shard's trades through this version, and before all others
 * @param number from 1, in the order of the shard's adjustments
 */
public record BookedAdjustment(String id, long afterVersion, long number, Basis onVenue, Basis overall) {}
