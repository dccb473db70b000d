package io.crossvenue.core.cancel;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import org.jspecify.annotations.Nullable;

/**
 * Some of one trader's orders. An empty or null part selects any. It is stored, so components are only ever added, at the end.
 *
 * @param side as the order states it, whichever its outcome
 */
public record OrderSelection(
        String trader, String contract, @Nullable Side side, String account, String lease) {
    public static OrderSelection allOf(String trader) {
        return new OrderSelection(trader, "", null, "", "");
    }

    public static OrderSelection under(Lease.Id lease) {
        return new OrderSelection(lease.trader(), "", null, "", lease.name());
    }

    public boolean isAll() {
        return equals(allOf(trader));
    }

    public boolean covers(OrderKey key, Terms terms) {
        return trader.equals(key.trader())
                && (contract.isEmpty() || contract.equals(key.contract()))
                && (side == null || side == terms.side())
                && (account.isEmpty() || account.equals(terms.options().account()))
                && (lease.isEmpty() || lease.equals(terms.options().lease()));
    }
}
