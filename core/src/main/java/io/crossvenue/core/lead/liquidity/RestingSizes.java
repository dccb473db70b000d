package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.OwnSizes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The desk's own size on the books, for those who read them. Most of it is in the leader's or the standby's indexes. This adds
 * what a standby leaves out of those and the children that have ended but which a feed may still show, and leaves out the
 * children that a feed has yet to show.
 */
public final class RestingSizes {
    /** A feed that is further behind than this is out of use, or its venue's clock is not ours. */
    private static final long SHOWN_FOR_MICROS = 500_000;

    /** By contract and number, the open standing orders that a standby has not indexed. */
    private final Map<String, Map<Long, Order>> moving = new HashMap<>();

    /** By id, the resting children in the indexes that their venues have yet to acknowledge. */
    private final Map<String, Pending> pending = new LinkedHashMap<>();

    private final Deque<Change> joined = new ArrayDeque<>();
    private final Deque<Change> ended = new ArrayDeque<>();
    private final Liquidity liquidity;

    private record Pending(Order order, Child child) {}

    /** Size of a child that had joined or left its venue's book by that time. */
    private record Change(Order order, Child child, long size, long atMicros) {}

    private record Place(String venue, Side side, int price) {}

    /** How one contract's own sizes differ from the indexes. */
    private final class Reading implements OwnSizes {
        private final String contract;
        private final long wallMicros;
        private final Map<Place, Long> more = new HashMap<>();

        /** The sizes of the children that may have just arrived. A feed names no orders, so each counts if its level can hold it. */
        private final Map<Place, List<Long>> arriving = new HashMap<>();

        Reading(String contract, long wallMicros) {
            this.contract = contract;
            this.wallMicros = wallMicros;
        }

        @Override
        public long at(Book book, Side maker, int price) {
            OwnLevel level = liquidity.own(book).restingAt(maker, price);
            long size = level == null ? 0 : level.total();
            if (more.isEmpty()) {
                return size;
            }
            Place place = new Place(book.venue(), maker, price);
            size = Math.max(0, size + more.getOrDefault(place, 0L));
            for (long each : arriving.getOrDefault(place, List.of())) {
                size += size + each <= book.side(maker).sizeAt(price) ? each : 0;
            }
            return size;
        }

        /** Null for another contract's child. */
        @Nullable
        Book bookOf(Order order, Child child) {
            return order.key().contract().equals(contract) ? liquidity.bookOf(order, child) : null;
        }

        boolean feedIsBefore(Change change) {
            Book book = bookOf(change.order, change.child);
            return book != null && book.feed().caughtUpMicros() < change.atMicros;
        }

        void add(Order order, Child child, long size) {
            if (child.intent().resting()) {
                more.merge(placeOf(order, child), size, Long::sum);
            }
        }

        /** So much of what has been counted may not be on the feed yet. It is not if the feed is older than the child. */
        void doubt(Order order, Child child, long size) {
            Book book = bookOf(order, child);
            if (book == null || !child.intent().resting()) {
                return;
            }
            add(order, child, -size);
            long feedMicros = book.feed().caughtUpMicros();
            if (feedMicros >= child.createdAtMicros() || wallMicros - feedMicros > SHOWN_FOR_MICROS) {
                arriving.computeIfAbsent(placeOf(order, child), place -> new ArrayList<>())
                        .add(size);
            }
        }
    }

    RestingSizes(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    /** Good until the ledger or the books next change. A child that the committed ledger lacks cannot have left. */
    public OwnSizes of(String contract, long wallMicros, Ledger committed) {
        dropOld(wallMicros);
        Reading reading = new Reading(contract, wallMicros);
        ended.stream().filter(reading::feedIsBefore).forEach(gone -> reading.add(gone.order, gone.child, gone.size));
        joined.stream().filter(reading::feedIsBefore).forEach(come -> reading.doubt(come.order, come.child, come.size));
        for (Order order : moving.getOrDefault(contract, Map.of()).values()) {
            for (Child child : order.unsettledChildren()) {
                reading.add(order, child, child.atRisk());
                if (child.state() == ChildState.PENDING) {
                    reading.doubt(order, child, child.atRisk());
                }
            }
        }
        for (Pending each : pending.values()) {
            Book book = reading.bookOf(each.order, each.child);
            if (book != null) {
                long size = liquidity.own(book).sizeOf(Liquidity.ownChild(each.order, each.child));
                Order saved = committed.orders().byNumber(each.order.number());
                if (saved != null && saved.child(each.child.id()) != null) {
                    reading.doubt(each.order, each.child, size);
                } else {
                    reading.add(each.order, each.child, -size);
                }
            }
        }
        return reading;
    }

    /** A resting child has gone into the indexes. */
    void opened(Order order, Child child) {
        if (child.state() == ChildState.PENDING) {
            pending.put(child.id(), new Pending(order, child));
        }
    }

    void closed(Child child) {
        pending.remove(child.id());
    }

    void acknowledged(Order order, Child child) {
        pending.remove(child.id());
        if (child.intent().resting()) {
            note(joined, new Change(order, child, child.atRisk(), child.acknowledgedAtMicros()));
        }
    }

    /** Whether a standby has this standing order's children in its indexes, or needs none there. */
    public void indexed(Order order, boolean indexed) {
        String contract = order.key().contract();
        Map<Long, Order> orders =
                indexed ? moving.get(contract) : moving.computeIfAbsent(contract, name -> new HashMap<>());
        Order before =
                orders == null ? null : indexed ? orders.remove(order.number()) : orders.put(order.number(), order);
        if (before != null) {
            changed(before, order);
        }
    }

    /** Notes the resting children that have been acknowledged, reduced or ended between two states of an order. */
    public void changed(Order before, Order after) {
        for (Child was : before.unsettledChildren()) {
            Child child = after.child(was.id());
            if (child != null && child.state().ended() && !was.state().ended()) {
                ended(after, child);
            } else if (child != null && was.state() == ChildState.PENDING && child.state() == ChildState.WORKING) {
                acknowledged(after, child);
            } else if (child != null && child.intent().size() < was.intent().size()) {
                long less = was.intent().size() - child.intent().size();
                note(ended, new Change(after, child, less, after.updatedAtMicros()));
            }
        }
    }

    void ended(Order order, Child child) {
        if (child.intent().resting() && child.acknowledgedAtMicros() != 0) {
            long size = child.intent().size() - (child.state() == ChildState.FILLED ? 0 : child.filled());
            note(ended, new Change(order, child, size, child.endedAtMicros()));
        }
    }

    private void note(Deque<Change> changes, Change change) {
        dropOld(change.atMicros);
        changes.add(change);
    }

    /** A leader indexes every order. */
    public void leading() {
        moving.clear();
    }

    private void dropOld(long nowMicros) {
        dropOld(joined, nowMicros);
        dropOld(ended, nowMicros);
    }

    private static void dropOld(Deque<Change> changes, long nowMicros) {
        while (!changes.isEmpty() && Math.abs(nowMicros - changes.element().atMicros) > SHOWN_FOR_MICROS) {
            changes.remove();
        }
    }

    private static Place placeOf(Order order, Child child) {
        Own own = Liquidity.ownChild(order, child);
        return new Place(own.venue(), own.side(), own.price());
    }
}
