package io.crossvenue.router.shard.desk;

import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.position.FormerSymbols;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Keeps a replica's feeds on the symbols of retired contracts, so that {@link ReportedResults} hears of a late correction. */
public final class RetiredListings {
    private final Market market;
    private @Nullable FormerSymbols followed;
    private List<String> retiredVenues = List.of();

    public RetiredListings(Market market) {
        this.market = market;
    }

    public void follow(Ledger ledger) {
        FormerSymbols symbols = ledger.positions().formerSymbols();
        if (symbols.equals(followed) && retiredVenues.equals(ledger.desk().retiredVenues())) {
            return;
        }
        followed = symbols;
        retiredVenues = ledger.desk().retiredVenues();
        Map<Listing, String> contracts = new LinkedHashMap<>();
        for (FormerSymbols.Row row : symbols.all()) {
            if (row.watched() && !retiredVenues.contains(row.listing().venue())) {
                contracts.put(row.listing(), row.contract());
            }
        }
        market.watch(contracts);
    }
}
