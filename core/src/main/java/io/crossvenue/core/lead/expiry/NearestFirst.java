package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.lead.jobs.Place;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/**
 * Orders that must be stopped and wait for their turn, with those nearest the market first. Prices move while they wait,
 * so each side of a contract is placed by its boldest order, and a few sides are placed afresh for each order taken.
 */
public final class NearestFirst {
    /** An order this near may fill at any moment, and should not wait for others to be found. */
    private static final int NEAR = Dollars.ONE / 100;

    private static final int REFRESHED_PER_TAKE = 2;

    private final Proposals proposals;
    private final ToIntFunction<Order> distance;
    private final Map<Key, Group> groups = new HashMap<>();
    private final NavigableSet<Group> nearest = new TreeSet<>(
            Comparator.<Group>comparingInt(group -> group.distance).thenComparingLong(group -> group.firstOrder));
    private final Deque<Group> inTurn = new ArrayDeque<>();

    private record Key(String contract, Side side) {}

    private static final class Group {
        final Key key;
        final long firstOrder;
        final Queue<Place> boldest = new PriorityQueue<>();
        int distance = Integer.MAX_VALUE;

        Group(Key key, long firstOrder) {
            this.key = key;
            this.firstOrder = firstOrder;
        }
    }

    public NearestFirst(Proposals proposals, ToIntFunction<Order> distance) {
        this.proposals = proposals;
        this.distance = distance;
    }

    /** Keeps the open order, unless it is too near the market to wait. Returns whether it was kept. */
    public boolean keep(long number) {
        Order order = proposals.order(number);
        int away = distance.applyAsInt(order);
        if (away <= NEAR) {
            return false;
        }
        Group group = groups.computeIfAbsent(
                new Key(order.key().contract(), order.terms().yesSide()), key -> {
                    Group first = new Group(key, number);
                    inTurn.add(first);
                    return first;
                });
        group.boldest.add(Place.of(order));
        if (away < group.distance) {
            place(group, away);
        }
        return true;
    }

    public boolean isEmpty() {
        return nearest.isEmpty();
    }

    /** The order may have finished since it was kept. There must be one. */
    public long take() {
        for (int i = 0; i < REFRESHED_PER_TAKE && !inTurn.isEmpty(); i++) {
            Group group = inTurn.remove();
            if (!group.boldest.isEmpty()) {
                refresh(group);
                inTurn.add(group);
            }
        }
        Group group = nearest.first();
        long number = group.boldest.remove().order();
        if (!group.boldest.isEmpty()) {
            refresh(group);
        } else if (nearest.size() == 1) {
            clear();
        } else {
            nearest.remove(group);
            groups.remove(group.key);
        }
        return number;
    }

    public void clear() {
        groups.clear();
        nearest.clear();
        inTurn.clear();
    }

    /** An order that has been stopped meanwhile costs nothing to take, and must not hide those behind it. */
    private void refresh(Group group) {
        Order head =
                proposals.ledger().orders().byNumber(group.boldest.element().order());
        place(group, head == null || head.isFinal() || head.stop() != null ? 0 : distance.applyAsInt(head));
    }

    private void place(Group group, int away) {
        if (away != group.distance) {
            nearest.remove(group);
            group.distance = away;
            nearest.add(group);
        }
    }
}
