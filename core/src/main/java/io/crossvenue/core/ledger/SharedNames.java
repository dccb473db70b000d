package io.crossvenue.core.ledger;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.OrderKey;

/** Equal values that hold the desk's own copies of names, so that an order which stays in memory brings none. */
final class SharedNames {
    private SharedNames() {}

    static OrderKey of(Desk desk, OrderKey key) {
        Trader trader = desk.trader(key.trader());
        Contract contract = desk.contract(key.contract());
        return trader == null || contract == null
                ? key
                : new OrderKey(trader.name(), contract.name(), key.clientOrderId());
    }

    static Intent of(Desk desk, String contractName, Intent intent) {
        VenueTerms venue = desk.venue(intent.listing().venue());
        Contract contract = desk.contract(contractName);
        Listing listing = venue == null || contract == null ? null : contract.on(venue.name());
        return listing == null || !listing.equals(intent.listing())
                ? intent
                : new Intent(
                        listing,
                        intent.price(),
                        intent.size(),
                        intent.resting(),
                        intent.lastEntryMicros(),
                        intent.tick(),
                        intent.fence(),
                        intent.expireMicros(),
                        intent.expiresLate(),
                        intent.askedSize(),
                        intent.finality(),
                        intent.paidForSpeedMicros(),
                        intent.worstEach());
    }
}
