package io.crossvenue.core.lead;

import io.crossvenue.core.correction.Stray;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Reserves the price of each stray that may still rest, so that the desk is not crossed on an operator's word. */
final class StrayPrices {
    private final Function<String, OwnOrders> byContract;

    /** By child id. */
    private final Map<String, Stray> reserved = new HashMap<>();

    StrayPrices(Function<String, OwnOrders> byContract) {
        this.byContract = byContract;
    }

    void follow(Stray stray) {
        release(stray.child().id());
        if (stray.mayRest()) {
            reserved.put(stray.child().id(), stray);
            byContract.apply(stray.contract()).add(own(stray));
        }
    }

    void release(String childId) {
        Stray stray = reserved.remove(childId);
        if (stray != null) {
            byContract.apply(stray.contract()).remove(own(stray));
        }
    }

    /** It belongs to no order, since its own may have left memory. */
    private static Own own(Stray stray) {
        Terms terms = stray.terms();
        int price = terms.outcome().price(stray.child().intent().price(), Outcome.YES);
        return new Own(0, stray.child().id(), OwnOrders.RESERVED, terms.yesSide(), price, true);
    }
}
