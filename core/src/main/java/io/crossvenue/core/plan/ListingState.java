package io.crossvenue.core.plan;

import io.crossvenue.core.market.Book;

/**
 * A contract on one venue, as the leader sees it now.
 *
 * @param unknownSymbol the venue does not know the symbol, and that looks like a mistake
 */
public record ListingState(
        String contract,
        String venue,
        String symbol,
        Book.State state,
        boolean halted,
        int tick,
        long minSize,
        boolean unknownSymbol) {}
