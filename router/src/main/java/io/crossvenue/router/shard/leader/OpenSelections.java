package io.crossvenue.router.shard.leader;

import io.crossvenue.core.cancel.OrderSelection;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Order;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells whether a cancel-all selects any of one trader's open orders, while looking at each order only once. Orders that have ended since may still count. */
final class OpenSelections {
    private final Set<OrderSelection> selecting = new HashSet<>();
    private long throughNumber;
    private int sizeWhenFresh;

    boolean anyOrderIn(OrderSelection selection, Ledger ledger) {
        boolean afresh =
                selecting.size() >= 2 * sizeWhenFresh; // Or ended orders would pile up while the line stays full.
        if (afresh) {
            selecting.clear();
            throughNumber = 0;
        }
        ledger.orders()
                .indexesOf(selection.trader())
                .below(Long.MAX_VALUE, true)
                .takeWhile(order -> order.number() > throughNumber)
                .forEach(this::add);
        throughNumber = ledger.lastNumber();
        sizeWhenFresh = afresh ? selecting.size() : sizeWhenFresh;
        return selecting.contains(selection);
    }

    private void add(Order order) {
        for (String contract : List.of("", order.key().contract())) {
            for (String account : List.of("", order.terms().options().account())) {
                selecting.add(new OrderSelection(order.key().trader(), contract, null, account, ""));
                selecting.add(new OrderSelection(
                        order.key().trader(), contract, order.terms().side(), account, ""));
            }
        }
    }
}
