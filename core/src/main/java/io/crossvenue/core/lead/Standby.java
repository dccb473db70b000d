package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.QuietChildren;
import io.crossvenue.core.lead.jobs.LeaderFailures;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.lead.resting.RestingOrders;
import io.crossvenue.core.lead.routing.OrderWork;
import io.crossvenue.core.lead.routing.ReservedPrices;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Inherits a follower's open orders ahead of a takeover. An order that only rests goes into the leader's indexes now, and
 * costs the takeover nothing. Of the others, which change too often to be worth it, only the numbers are kept. There
 * is no gateway, timer or second ledger here, so a standby cannot send or propose anything.
 */
final class Standby {
    private static final long ALL = Long.MAX_VALUE;

    private final Ledger committed;
    private final Liquidity liquidity;
    private final RestingOrders restingOrders;
    private final Time time;
    private final LeaderFailures failures;
    /** By number, the version that is in the indexes. */
    private final Map<Long, Order> indexed = new HashMap<>();

    private final Set<Long> active = new HashSet<>();
    private final Map<String, QuietChildren> quietByVenue = new LinkedHashMap<>();
    /** Orders that were open before the standby was made have been looked at up to this number. */
    private long seenThrough;

    Standby(Ledger committed, Liquidity liquidity, RestingOrders restingOrders, Time time, LeaderFailures failures) {
        this.failures = failures;
        this.committed = committed;
        this.liquidity = liquidity;
        this.restingOrders = restingOrders;
        this.time = time;
    }

    /** Looks at one more order, and returns whether there was one. */
    boolean prepareNext() {
        Order next = nextUnseen();
        if (next != null) {
            follow(next);
        }
        return next != null;
    }

    /** A restart replays its whole log before the first order is looked at, and that look will find the result. */
    void follow(Order order) {
        if (seenThrough == 0) {
            return;
        } else if (failures.careOf(order) == LeaderFailures.Care.FULL) {
            failures.at(order, () -> take(order));
        } else {
            active.add(order.number());
        }
    }

    private void take(Order order) {
        Long number = order.number();
        if (OrderWork.patient(order.terms())) {
            Order before = unindex(number);
            if (before != null) {
                liquidity.restingSizes.changed(before, order);
            }
            liquidity.restingSizes.indexed(order, order.isFinal() || onlyRests(order));
            restingOrders.follow(order);
        }
        if (order.isFinal()) {
            active.remove(number);
        } else if (onlyRests(order)) {
            active.remove(number);
            index(order);
        } else {
            active.add(number);
        }
    }

    /** Ends the standby. Returns the open orders that it has not inherited, oldest first. */
    List<Order> rest() {
        liquidity.restingSizes.leading();
        // Logging a child's cancel changes no order.
        for (String childId : committed.history().cancelledChildren()) {
            long number = committed.ids().number(OrderIds.parentOf(childId));
            unindex(number);
            active.add(number);
        }
        for (Order next = nextUnseen(); next != null; next = nextUnseen()) {
            active.add(next.number());
        }
        return active.stream()
                .filter(number -> !indexed.containsKey(number))
                .sorted()
                .map(committed.orders()::byNumber)
                .filter(order -> order != null && !order.isFinal())
                .toList();
    }

    int inherited() {
        return indexed.size();
    }

    Map<String, QuietChildren> quietByVenue() {
        return quietByVenue;
    }

    private @Nullable Order nextUnseen() {
        Order next = seenThrough == ALL ? null : committed.orders().openAfter(seenThrough);
        seenThrough = next == null ? ALL : next.number();
        return next;
    }

    private void index(Order order) {
        indexed.put(order.number(), order);
        for (Child child : order.unsettledChildren()) {
            liquidity.opened(order, child);
            quietByVenue
                    .computeIfAbsent(child.venue(), venue -> new QuietChildren())
                    .add(order, child, time.nowNs());
        }
    }

    private @Nullable Order unindex(Long number) {
        Order order = indexed.remove(number);
        for (Child child : order == null ? List.<Child>of() : order.unsettledChildren()) {
            liquidity.closed(Objects.requireNonNull(order), child);
            Objects.requireNonNull(quietByVenue.get(child.venue())).remove(child.id());
        }
        return order;
    }

    /** All its open size is at venues, which have confirmed it, and it is not short of a price that it may be keeping. */
    private static boolean onlyRests(Order order) {
        if (order.terms().immediate()
                || order.stop() != null
                || order.amending() != null
                || order.hold() != null
                || order.unanswered()
                || order.toRest() > 0) {
            return false;
        }
        Side side = order.terms().side();
        long restingCost = Long.MIN_VALUE;
        for (Child child : order.unsettledChildren()) {
            if (child.state() != ChildState.WORKING
                    || !child.intent().resting()
                    || child.intent().askedSize() != 0
                    || child.itemised() < child.filled()) {
                return false;
            }
            restingCost = Math.max(restingCost, side.cost(child.intent().price()));
        }
        Child withdrawn = ReservedPrices.lastWithdrawn(order);
        return withdrawn == null || restingCost >= side.cost(withdrawn.intent().price());
    }
}
