package io.crossvenue.core.market;

import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Side;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * One contract's open children of brokers' customers, on the venues that tell accounts apart. They are kept out of the
 * desk's {@link OwnBook}s, so that to other customers they are ordinary liquidity. All prices are of YES.
 *
 * <p>A <b>party</b> says which of them an order must avoid: a customer's name for that customer's own, or {@link #DESK} for all.
 */
public final class CustomerOrders {
    public static final String DESK = "";

    /** A party that has no children, since no customer has this name. */
    private static final String STRANGER = "/";

    private final OwnOrders all = new OwnOrders();
    private final Map<String, String> customerById = new HashMap<>();
    private final Map<String, Set<Own>> byCustomer = new HashMap<>();

    /** The size is what may yet fill of the child. */
    public void add(String customer, Own own, long size) {
        all.add(own, size);
        customerById.put(own.id(), customer);
        byCustomer.computeIfAbsent(customer, first -> new LinkedHashSet<>(2)).add(own);
    }

    /** Returns whether it was here. */
    boolean remove(Own own) {
        String customer = customerById.remove(own.id());
        if (customer == null) {
            return false;
        }
        all.remove(own);
        byCustomer.computeIfPresent(customer, (same, children) -> {
            children.remove(own);
            return children.isEmpty() ? null : children;
        });
        return true;
    }

    public boolean isEmpty() {
        return customerById.isEmpty();
    }

    public boolean has(String childId) {
        return customerById.containsKey(childId);
    }

    /** Their sizes on one venue, with what its feed may not show of them yet. */
    public OwnBook on(String venue) {
        return all.on(venue);
    }

    /** Oldest first. */
    public Collection<Own> of(String customer) {
        return byCustomer.getOrDefault(customer, Set.of());
    }

    /** One name for all the customers who have no child on this side, since the same prices are open to them. */
    public String partyLike(String party, Side side) {
        return party.equals(DESK) || of(party).stream().anyMatch(own -> own.side() == side) ? party : STRANGER;
    }

    /** As {@link OwnOrders#uncrossedReach}, as a cost. */
    long uncrossedCost(Side side, String party) {
        if (party.equals(DESK)) {
            return side.cost(all.uncrossedReach(side, DESK));
        }
        long reach = side.cost(side == Side.BUY ? Dollars.ONE : 0);
        for (Own own : of(party)) {
            if (own.resting() && own.side() != side) {
                reach = Math.min(reach, side.cost(own.price()) - 1);
            }
        }
        return reach;
    }

    /** As {@link OwnOrders#reachClearOfTakers}, as a cost. */
    long costClearOfTakers(String venue, Side side, String party) {
        if (party.equals(DESK)) {
            return side.cost(on(venue).reachClearOfTakers(side));
        }
        long reach = side.cost(side == Side.BUY ? Dollars.ONE : 0);
        for (Own own : of(party)) {
            if (!own.resting() && own.side() != side && own.venue().equals(venue)) {
                reach = Math.min(reach, side.cost(own.price()) - 1);
            }
        }
        return reach;
    }
}
