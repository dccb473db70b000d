package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.Closable;
import io.crossvenue.core.ledger.ClosingRoom;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes reduce-only orders give way to their holder's ordinary ones. If both had a child for the same part of a position,
 * the close could fill last and pass flat. So the ordinary order waits until the close's child has ended. A stop that has triggered
 * turns that round: whatever rests in its way leaves, and it gives way only to an order that takes.
 */
final class YieldingCloses {
    /** The end of a child wakes both orders. They look this often for a venue that has stopped answering, or a wait that has ended. */
    private static final long LOOK_NS = 100 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final SleepingCloses sleeping;
    /** By position, and then by the number of the order that waits. */
    private final Map<PositionKey, Map<Long, Wanted>> waitingIn = new HashMap<>();

    /** @param takes whether it would trade at once */
    private record Wanted(Map<String, Long> byVenue, boolean takes) {}

    YieldingCloses(Proposals proposals, Liquidity liquidity, OrderScheduler scheduler) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        sleeping = new SleepingCloses(proposals, scheduler);
    }

    /** Returns the plan with a wait in place of each child that must let a close leave first, and asks those closes to leave. */
    List<PlanStep> makeWay(Order order, OrderTime time, List<PlanStep> plan) {
        if (!proposals.ledger().orders().anyClosing(order)
                || order.terms().options().reduceOnly()) {
            return plan;
        }
        long forNs = Math.max(Time.MILLIS, Math.min(LOOK_NS, time.waitNs()));
        Map<String, Long> wanted = new HashMap<>();
        List<PlanStep> steps = new ArrayList<>();
        PositionKey key = PositionKey.of(order);
        Terms terms = order.terms();
        long net = Closable.netRoomBeside(proposals.ledger(), key, terms.yesSide());
        boolean takes = false;
        for (PlanStep step : plan) {
            PlanStep.Wait wait = null;
            if (step instanceof PlanStep.Take take) {
                Offer leg = take.leg();
                if (leg.size() > Math.min(net, room(key, terms, leg.book()))) {
                    takes = true;
                    wait = new PlanStep.Wait(PlanStep.Reason.CLOSE_LEAVING, leg, forNs);
                    wanted.merge(leg.venue(), leg.size(), Long::sum);
                } else {
                    net -= leg.size();
                }
            } else if (step instanceof PlanStep.Rest rest
                    && (rest.size() > Math.min(net, room(key, terms, rest.book()))
                            || rest.size() > mostResting(key, terms, rest.book()))) {
                wanted.merge(rest.book().venue(), rest.size(), Long::sum);
                wait = new PlanStep.Wait(PlanStep.Reason.CLOSE_LEAVING, rest.size(), forNs);
            }
            steps.add(wait == null ? step : wait);
        }
        if (!wanted.isEmpty()) {
            waitingIn.computeIfAbsent(key, first -> new TreeMap<>()).put(order.number(), new Wanted(wanted, takes));
            ClosingRoom left = left(key, terms);
            for (Order close : proposals.ledger().orders().closing(key)) {
                if (close.terms().yesSide() == terms.yesSide() && (takes || !isStop(close.terms()))) {
                    withdraw(close, left);
                }
            }
        }
        return steps;
    }

    /**
     * A stop that has triggered closes before its holder's other orders, such as one that rests to take a profit. This asks
     * those in its way to leave, and returns whether it waits for any. It keeps what they leave until it has placed its size.
     */
    boolean clearWayForStop(Order order) {
        Terms terms = order.terms();
        if (!isStop(terms) || !terms.options().reduceOnly() || order.awaitsTrigger()) {
            return false;
        }
        PositionKey key = PositionKey.of(order);
        long size = order.stop() != null ? 0 : order.free();
        ClosingRoom room = left(key, terms);
        List<Child> yielding = room.total() < size ? yieldingTo(order) : List.of();
        ClosingRoom cleared = without(room, yielding);
        size = Math.min(size, cleared.total());
        boolean waits = false;
        for (Child child : yielding) {
            if (room.total() < size && (room.net() < size || cleared.on(child.venue()) > 0)) {
                room = without(room, List.of(child));
                waits = true;
                withdraw(child);
            }
        }
        Map<String, Long> wanted = new TreeMap<>();
        for (Map.Entry<String, Long> venue : new TreeMap<>(room.byVenue()).entrySet()) {
            long part = Math.min(size, venue.getValue());
            if (part > 0) {
                wanted.put(venue.getKey(), part);
                size -= part;
            }
        }
        if (waits || (!wanted.isEmpty() && waitingBeside(order).containsKey(order.number()))) {
            waitingIn.computeIfAbsent(key, first -> new TreeMap<>()).put(order.number(), new Wanted(wanted, true));
        } else {
            stopWaiting(order);
        }
        return waits;
    }

    private static ClosingRoom without(ClosingRoom room, List<Child> children) {
        return room.plus(children.stream().collect(Collectors.toMap(Child::venue, Child::atRisk, Long::sum)), 1);
    }

    /** Whether it is a stop whose next slice will find a part of the position, once other orders have left. */
    boolean willClearWay(Order order) {
        if (!isStop(order.terms()) || order.releasedSize() >= order.terms().size()) {
            return false;
        }
        ClosingRoom room = Closable.room(proposals.ledger(), PositionKey.of(order), order.terms(), 0);
        return without(room, yieldingTo(order)).total() > room.total();
    }

    /** Those of closes come first. */
    private List<Child> yieldingTo(Order stop) {
        Terms terms = stop.terms();
        PositionKey key = PositionKey.of(stop);
        Stream<Order> closes = proposals.ledger().orders().closing(key).stream()
                .filter(close -> close.terms().yesSide() == terms.yesSide() && goesBefore(terms, close.terms()));
        return Stream.concat(closes, Closable.offering(proposals.ledger(), key, terms.yesSide()))
                .flatMap(other -> other.unsettledChildren().stream())
                .filter(child -> child.intent().resting() && !child.state().ended())
                .toList();
    }

    /** The most that an ordinary order may rest in the book beside triggered stops, which do not leave for it. */
    long mostResting(PositionKey key, Terms terms, Book book) {
        if (!waitingIn.containsKey(key) && room(key, terms, book) >= terms.size()) {
            return Long.MAX_VALUE;
        }
        ClosingRoom room = Closable.room(proposals.ledger(), key, terms, 0);
        Set<String> stopsVenues = new HashSet<>();
        for (Order close : proposals.ledger().orders().closing(key)) {
            if (close.terms().yesSide() != terms.yesSide()) {
                continue;
            }
            Wanted wanted = waitingBeside(close).get(close.number());
            if (wanted != null) {
                room = room.plus(wanted.byVenue(), -1);
                stopsVenues.addAll(wanted.byVenue().keySet());
            }
            if (isStop(close.terms())) {
                close.unsettledChildren().forEach(child -> stopsVenues.add(child.venue()));
            } else {
                room = without(room, close.unsettledChildren());
            }
        }
        long there = stopsVenues.contains(book.venue()) ? room.on(book.venue()) : Long.MAX_VALUE;
        return stopsVenues.isEmpty() ? Long.MAX_VALUE : Math.max(0, Math.min(there, room.net()));
    }

    /** Of two closes on one side. Among stops the bolder goes first, since the market may have passed the other's limit. */
    private static boolean goesBefore(Terms close, Terms other) {
        return isStop(close) && (!isStop(other) || close.yesSide().cost(close.yesLimit() - other.yesLimit()) > 0);
    }

    private static boolean isStop(Terms terms) {
        return terms.options().extra().stopPrice() != 0;
    }

    /**
     * Wakes those whom a change of this order may help. A mere decision must wake nobody: a waiting order's plan can have an
     * earlier close decided first, so two waiting orders would wake each other for ever.
     */
    void changed(Order order) {
        sleeping.changed(order);
        if (order.terms().options().reduceOnly()) {
            waitingBeside(order).keySet().forEach(scheduler::now);
        }
    }

    /** From now on, a close is woken by the changes that affect it. */
    void watch(Order order) {
        if (order.terms().options().reduceOnly()) {
            sleeping.sleep(order);
        }
    }

    /** Call it after each decision. An order keeps its share until then, since its plan can have an earlier close decided first. */
    void decided(Order order, List<PlanStep.Wait> waits) {
        watch(order);
        Map<Long, Wanted> waiting = waitingBeside(order);
        if (waiting.isEmpty()) {
            return;
        }
        if (order.terms().options().reduceOnly()) {
            if (order.awaitsTrigger()) {
                return;
            } else if (!order.isFinal()) {
                scheduler.later(order, scheduler.workOf(order), LOOK_NS);
            } else {
                stopWaiting(order);
            }
        } else if (waits.stream().noneMatch(wait -> wait.reason() == PlanStep.Reason.CLOSE_LEAVING)) {
            stopWaiting(order);
        }
    }

    private void stopWaiting(Order order) {
        Map<Long, Wanted> waiting = waitingBeside(order);
        if (!waiting.isEmpty() && waiting.remove(order.number()) != null) {
            sleeping.wakeBeside(order);
            if (waiting.isEmpty()) {
                waitingIn.remove(PositionKey.of(order));
            }
        }
    }

    /** Whether a close would have to leave before the order could send so much to the book. */
    boolean inTheWay(Order order, Book book, long size) {
        return proposals.ledger().orders().anyClosing(order)
                && !order.terms().options().reduceOnly()
                && size > room(PositionKey.of(order), order.terms(), book);
    }

    /** The most that an ordinary order may plan for the book. It has no bound while the order can wait for closes to leave. */
    long mostBeside(Taker taker, Book book) {
        PositionKey key = taker.position(proposals.ledger().desk());
        long room = room(key, taker.terms(), book);
        if (room >= taker.terms().size()) {
            return Long.MAX_VALUE;
        }
        boolean netIsShort = Closable.netRoomBeside(proposals.ledger(), key, taker.side())
                < taker.terms().size();
        return taker.time().waitNs() > 0
                        && Closable.children(proposals.ledger(), key, taker.side()).stream()
                                .filter(child -> netIsShort || child.venue().equals(book.venue()))
                                .allMatch(child -> liquidity.gateway(child).waitedNs(child.id()) < Gateway.STUCK_NS)
                ? Long.MAX_VALUE
                : room;
    }

    /** What a close may still send, after the orders that wait and go before it. */
    ClosingRoom left(PositionKey key, Terms terms) {
        ClosingRoom left = Closable.room(proposals.ledger(), key, terms, 0);
        for (Map.Entry<Long, Wanted> waiting :
                waitingIn.getOrDefault(key, Map.of()).entrySet()) {
            Order other = proposals.ledger().orders().byNumber(waiting.getKey());
            if (other != null
                    && other.terms().yesSide() == terms.yesSide()
                    && (other.terms().options().reduceOnly()
                            ? goesBefore(other.terms(), terms)
                            : waiting.getValue().takes()
                                    || !isStop(terms)
                                    || !terms.options().reduceOnly())) {
                left = left.plus(waiting.getValue().byVenue(), -1);
            }
        }
        return left;
    }

    /** Cancels a close's resting children where a bust, an adjustment or another order has left too little to close. */
    void withdrawExcess(Order order) {
        if (order.terms().options().reduceOnly()) {
            withdraw(order, left(PositionKey.of(order), order.terms()));
        }
    }

    private void withdraw(Order close, ClosingRoom left) {
        close.unsettledChildren().stream()
                .filter(child -> child.intent().resting() && !child.state().ended() && left.isOverdrawn(child.venue()))
                .forEach(this::withdraw);
    }

    private void withdraw(Child child) {
        if (!liquidity.gateway(child).cancelling(child.id())) {
            liquidity.gateway(child).cancel(child.id());
        }
    }

    private Map<Long, Wanted> waitingBeside(Order order) {
        return waitingIn.isEmpty() ? Map.of() : waitingIn.getOrDefault(PositionKey.of(order), Map.of());
    }

    private long room(PositionKey key, Terms terms, Book book) {
        return Closable.roomBeside(proposals.ledger(), key, terms, book.venue());
    }
}
