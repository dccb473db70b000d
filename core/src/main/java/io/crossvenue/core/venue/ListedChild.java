package io.crossvenue.core.venue;

import io.crossvenue.core.order.Side;

/** A child as a venue lists it in answer to a mass status request. The ledger may never have heard of it. */
public record ListedChild(
        String childId, String symbol, Side side, boolean open, boolean cancelledOnRequest, long filled) {}
