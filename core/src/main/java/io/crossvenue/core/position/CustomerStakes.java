package io.crossvenue.core.position;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Holders;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * A page of the stakes of one broker's customers on one shard, in the order of their accounts.
 *
 * @param version they count the shard's trades through this one
 * @param more whether another page follows, after the last account of this one
 */
public record CustomerStakes(List<OfAccount> accounts, long version, boolean more) {
    private static final int ROWS = 1_000;

    public record OfAccount(String account, List<VenueStake> stakes) {}

    public static CustomerStakes read(PositionView view, String broker, String afterAccount, Desk desk, long version) {
        Iterator<String> holders = view.customersAfter(broker, afterAccount);
        List<OfAccount> accounts = new ArrayList<>();
        for (int rows = 0; rows < ROWS && holders.hasNext(); ) {
            String holder = holders.next();
            List<VenueStake> stakes = view.stakesOf(holder, desk);
            accounts.add(new OfAccount(Holders.account(holder), stakes));
            rows += Math.max(1, stakes.size());
        }
        return new CustomerStakes(accounts, version, holders.hasNext());
    }
}
