package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Place;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an order's price from the desk's other side, from when its child leaves until it is back. It may have to rest
 * short of that price first, while a colleague's child that takes is unanswered.
 */
public final class ReservedPrices {
    /** An order that nothing of the desk's keeps away, and that still is not back, gives up its price after this long. */
    private static final long RESERVED_NS = 2_000 * Time.MILLIS;
    /** For this long, it waits for the desk's takers to pass instead of resting somewhere else. */
    private static final long ASIDE_NS = 250 * Time.MILLIS;

    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final Time time;
    /** The orders that stand aside, by the takers that they wait for, and then the most timid price first. */
    private final Map<Takers, NavigableSet<Place>> waiting = new HashMap<>();

    private record Takers(String contract, String venue, Side side) {}

    public ReservedPrices(Liquidity liquidity, OrderScheduler scheduler, Time time) {
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        this.time = time;
    }

    /** Keeps the price of a child that has just left, unless its order already keeps a bolder one. */
    public void reserve(Order order, OrderWork work, Child child) {
        if (order.hold() == Hold.EXPIRING) {
            return; // It is unlikely to be back soon.
        }
        if (!shortOfReserved(order, work, child)) {
            release(order, work);
            if (liquidity.crossesDesk(order, child)) {
                return;
            }
            Own left = Liquidity.ownChild(order, child);
            work.reserved = new Own(order.number(), order.id(), OwnOrders.RESERVED, left.side(), left.price(), true);
            liquidity.add(order, child.venue(), work.reserved, 0);
        }
        work.reservedVenue = child.venue();
        work.leftNs = time.nowNs();
        work.reservedUntilNs = time.nowNs() + RESERVED_NS;
    }

    /** A new leader finds the price in the order's last withdrawn child. It must know all the desk's children first. */
    public void inherit(Order order) {
        Child child = order.stop() == null ? lastWithdrawn(order) : null;
        if (child != null
                && (order.toRest() > 0 || takerInTheWay(order, child.venue(), Liquidity.ownChild(order, child)))) {
            reserve(order, scheduler.workOf(order), child);
        }
    }

    public static @Nullable Child lastWithdrawn(Order order) {
        for (int i = order.children().size() - 1; i >= 0; i--) {
            Child child = order.children().get(i);
            if (child.intent().resting() && child.state() == ChildState.CANCELLED) {
                return child;
            }
        }
        return null;
    }

    /** The order has a new resting child. It is back unless a taker has kept that child short of the price. */
    public void rested(Order order, OrderWork work, Child child) {

        Own reserved = work.reserved;
        if (reserved != null && shortOfReserved(order, work, child) && takerInTheWay(order, child.venue(), reserved)) {
            work.reservedVenue = child.venue();
        } else {
            release(order, work);
        }
    }

    /** @param leaving whether one of the order's children is being fetched back */
    void tend(Order order, OrderWork work, boolean leaving) {
        Own reserved = work.reserved;
        if (reserved == null) {
            return;
        }
        if (leaving || takerInTheWay(order, work.reservedVenue, reserved)) {
            work.reservedUntilNs = time.nowNs() + RESERVED_NS;
        }
        long leftNs = work.reservedUntilNs - time.nowNs();
        Side side = reserved.side();
        if (order.stop() == null
                && leftNs > 0
                && side.cost(reserved.price()) <= side.cost(order.terms().yesLimit())) {
            scheduler.later(order, work, leftNs);
        } else {
            release(order, work);
        }
    }

    public void release(Order order, OrderWork work) {
        if (work.reserved != null) {
            liquidity.own(order.key().contract()).remove(work.reserved);
            work.reserved = null;
        }
    }

    /** If the order has just left a place that one of the desk's takers has yet to pass, how long it waits for that; else 0. */
    public long standsAsideNs(Order order, OrderWork work) {
        Own reserved = work.reserved;
        return reserved != null && takerInTheWay(order, work.reservedVenue, reserved)
                ? Math.max(0, work.leftNs + ASIDE_NS + 1 - time.nowNs())
                : 0;
    }

    /** Has an order that stands aside looked at again when a taker has passed. */
    public void awaitTakers(Order order, OrderWork work) {

        Own reserved = Objects.requireNonNull(work.reserved);
        Takers takers = new Takers(
                order.key().contract(), work.reservedVenue, reserved.side().opposite());
        waiting.computeIfAbsent(takers, first -> new TreeSet<>())
                .add(new Place(reserved.side().cost(reserved.price()), order.number()));
    }

    /** A child that takes has ended, or a leg has stopped keeping its way clear. It wakes the orders that no other taker keeps away. */
    public void takerPassed(Order taker, String venue) {
        Side maker = taker.terms().yesSide().opposite();
        waiting.computeIfPresent(new Takers(taker.key().contract(), venue, maker.opposite()), (takers, aside) -> {
            long reach = maker.cost(liquidity.own(takers.contract).on(venue).reachClearOfTakers(maker));
            Set<Place> clear = aside.headSet(new Place(reach, Long.MAX_VALUE));
            clear.forEach(place -> scheduler.now(place.order()));
            clear.clear();
            return aside.isEmpty() ? null : aside;
        });
    }

    boolean shortOfReserved(Order order, OrderWork work, Child child) {
        Own reserved = work.reserved;
        return reserved != null
                && reserved.side().cost(Liquidity.ownChild(order, child).price())
                        < reserved.side().cost(reserved.price());
    }

    private boolean takerInTheWay(Order order, String venue, Own place) {
        Side side = place.side();
        String party = liquidity.strangers.partyAt(liquidity.strangers.party(order), venue);
        return side.cost(place.price())
                > side.cost(liquidity.own(order.key().contract()).reachClearOfTakers(venue, side, party));
    }
}
