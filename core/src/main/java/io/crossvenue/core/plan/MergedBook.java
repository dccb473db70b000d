package io.crossvenue.core.plan;

import io.crossvenue.core.order.Level;
import java.util.List;

/** Every usable venue's levels for one outcome of a contract, best net price first. */
public record MergedBook(List<Level> bids, List<Level> asks, List<ListingState> listings) {}
