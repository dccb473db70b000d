package io.crossvenue.core.lead.routing;

import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.Closable;
import io.crossvenue.core.ledger.ClosingRoom;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The reduce-only orders that await no decision, by what would call for one. A trader may have thousands in a contract, so a
 * change wakes only those that it can affect, and each of them once.
 */
final class SleepingCloses {
    private final Proposals proposals;
    private final OrderScheduler scheduler;
    private final Map<Position, Sleepers> byPosition = new HashMap<>();

    /** A holder and a contract, and the side of YES that closes. */
    private record Position(PositionKey owner, Side side) {
        static Position of(Order order) {
            return new Position(PositionKey.of(order), order.terms().yesSide());
        }
    }

    private static final class Sleepers {
        /** They have size that is on no venue, or an amendment that may bring some. */
        final Set<Long> unplaced = new TreeSet<>();

        /** By the venues of their children. */
        final Map<String, Set<Long>> placed = new TreeMap<>();

        // As they last saw them.
        ClosingRoom closable = new ClosingRoom(Map.of(), 0);
        boolean takerIsOut;
    }

    SleepingCloses(Proposals proposals, OrderScheduler scheduler) {
        this.proposals = proposals;
        this.scheduler = scheduler;
    }

    /** The close has been decided for, or inherited. */
    void sleep(Order close) {
        if (close.isFinal()) {
            return;
        }
        Position position = Position.of(close);
        Sleepers sleepers = byPosition.computeIfAbsent(position, first -> new Sleepers());
        remove(sleepers, close);
        wakeAffected(position, sleepers); // An adjustment changes a position, and no order.
        if (close.free() > 0 || close.amending() != null) {
            sleepers.unplaced.add(close.number());
        }
        for (Child child : close.unsettledChildren()) {
            sleepers.placed
                    .computeIfAbsent(child.venue(), first -> new TreeSet<>())
                    .add(close.number());
        }
    }

    /** Call it after each change to any order. */
    void changed(Order order) {
        if (byPosition.isEmpty()) {
            return;
        }
        for (Side side : Side.values()) {
            Position position = new Position(PositionKey.of(order), side);
            Sleepers sleepers = byPosition.get(position);
            if (sleepers == null || !proposals.ledger().orders().anyClosing(order)) {
                byPosition.remove(position);
            } else {
                remove(sleepers, order); // Its own change wakes it.
                wakeAffected(position, sleepers);
            }
        }
    }

    /** An ordinary order has stopped waiting for a part of the position. */
    void wakeBeside(Order order) {
        Sleepers sleepers = byPosition.get(Position.of(order));
        if (sleepers != null) {
            wake(sleepers.unplaced);
        }
    }

    private void wakeAffected(Position position, Sleepers sleepers) {
        PositionKey owner = position.owner;
        ClosingRoom closable = Closable.onEveryVenue(proposals.ledger(), owner, position.side, 0);
        boolean takerIsOut = Closable.takerIsOut(proposals.ledger(), owner, position.side);
        ClosingRoom before = sleepers.closable;
        if (takerIsOut != sleepers.takerIsOut || !closable.equals(before)) {
            wake(sleepers.unplaced);
        }
        sleepers.closable = closable;
        sleepers.takerIsOut = takerIsOut;
        if (closable.net() < Math.min(0, before.net())) {
            sleepers.placed.values().forEach(this::wake);
        }
        sleepers.placed.forEach((theirs, closes) -> closable.byVenue().forEach((venue, size) -> {
            long was = before.on(venue);
            boolean mustWithdraw = venue.equals(theirs) && size < Math.min(0, was);
            boolean mayMove = !venue.equals(theirs) && size > Math.max(0, was);
            if (mustWithdraw || mayMove) {
                wake(closes);
            }
        }));
    }

    private void wake(Set<Long> closes) {
        closes.forEach(scheduler::now);
        closes.clear();
    }

    private static void remove(Sleepers sleepers, Order order) {
        sleepers.unplaced.remove(order.number());
        sleepers.placed.values().forEach(closes -> closes.remove(order.number()));
    }
}
