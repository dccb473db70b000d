package io.crossvenue.core.position;

import java.util.List;

/**
 * One holder's stakes on one shard, and which trades they count.
 *
 * @param version they count the shard's trades through this one
 * @param start tells which orders they count only as carried size
 * @param anyCustomers the holder has customers there, whose stakes are read apart
 */
public record Stakes(List<VenueStake> all, long version, PositionState.Start start, boolean anyCustomers) {}
