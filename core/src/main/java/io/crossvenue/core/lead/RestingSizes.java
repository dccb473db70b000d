package io.crossvenue.core.lead;

import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.OwnSizes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The desk's own size on the books, for those who read them. Most of it is in the leader's or the standby's indexes. This adds
 * what a standby leaves out of those, and the children that have ended but which a feed may still show.
 */
final class RestingSizes {
    /** A feed that is further behind than this is out of use, or its venue's clock is not ours. */
    private static final long SHOWN_FOR_MICROS = 500_000;

    /** By contract and number, the open standing orders that a standby has not indexed. */
    private final Map<String, Map<Long, Order>> moving = new HashMap<>();

    private final Deque<Ended> ended = new ArrayDeque<>();
    private final Liquidity liquidity;

    /** Size of a child that left its venue's book at that time. */
    private record Ended(Order order, Child child, long size, long atMicros) {}

    private record Place(String venue, Side side, int price) {}

    RestingSizes(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    /** Good until the ledger or the books next change. */
    OwnSizes of(String contract, long wallMicros) {
        dropOld(wallMicros);
        Map<Place, Long> more = new HashMap<>();
        for (Order order : moving.getOrDefault(contract, Map.of()).values()) {
            order.unsettledChildren().forEach(child -> add(more, order, child, child.atRisk()));
        }
        for (Ended gone : ended) {
            Child child = gone.child;
            Book book = gone.order.key().contract().equals(contract) ? liquidity.bookOf(gone.order, child) : null;
            if (book != null && book.feed().caughtUpMicros() < gone.atMicros) {
                add(more, gone.order, child, gone.size);
            }
        }
        return (book, maker, price) -> {
            OwnLevel level = liquidity.own(book).restingAt(maker, price);
            return (level == null ? 0 : level.total())
                    + (more.isEmpty() ? 0 : more.getOrDefault(new Place(book.venue(), maker, price), 0L));
        };
    }

    /** Whether a standby has this standing order's children in its indexes, or needs none there. */
    void indexed(Order order, boolean indexed) {
        String contract = order.key().contract();
        Map<Long, Order> orders =
                indexed ? moving.get(contract) : moving.computeIfAbsent(contract, name -> new HashMap<>());
        Order before =
                orders == null ? null : indexed ? orders.remove(order.number()) : orders.put(order.number(), order);
        if (before != null) {
            changed(before, order);
        }
    }

    /** Notes the resting children that have ended or been reduced between two states of an order. */
    void changed(Order before, Order after) {
        for (Child was : before.unsettledChildren()) {
            Child child = after.child(was.id());
            if (child != null && child.state().ended() && !was.state().ended()) {
                ended(after, child);
            } else if (child != null && child.intent().size() < was.intent().size()) {
                left(new Ended(
                        after, child, was.intent().size() - child.intent().size(), after.updatedAtMicros()));
            }
        }
    }

    void ended(Order order, Child child) {
        if (child.intent().resting() && child.acknowledgedAtMicros() != 0) {
            long size = child.intent().size() - (child.state() == ChildState.FILLED ? 0 : child.filled());
            left(new Ended(order, child, size, child.endedAtMicros()));
        }
    }

    private void left(Ended size) {
        dropOld(size.atMicros);
        ended.add(size);
    }

    /** A leader indexes every order. */
    void leading() {
        moving.clear();
    }

    private void dropOld(long nowMicros) {
        while (!ended.isEmpty() && Math.abs(nowMicros - ended.element().atMicros) > SHOWN_FOR_MICROS) {
            ended.remove();
        }
    }

    private static void add(Map<Place, Long> sizes, Order order, Child child, long size) {
        Own own = Liquidity.ownChild(order, child);
        if (own.resting()) {
            sizes.merge(new Place(own.venue(), own.side(), own.price()), size, Long::sum);
        }
    }
}
