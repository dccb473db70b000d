package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.Closable;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes reduce-only orders give way to their holder's ordinary ones. If both had a child for the same part of a position,
 * the close could fill last and pass zero. So the ordinary order waits until the close's child has ended.
 */
final class YieldingCloses {
    /** The end of a child wakes both orders. They look this often for a venue that has stopped answering, or a wait that has ended. */
    private static final long LOOK_NS = 100 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final SleepingCloses sleeping;
    /** By position, and then by the number of the order that waits. */
    private final Map<PositionKey, Map<Long, Map<String, Long>>> wantedByVenue = new HashMap<>();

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
        for (PlanStep step : plan) {
            if (step instanceof PlanStep.Take take
                    && take.leg().size()
                            > room(
                                    PositionKey.of(order),
                                    order.terms(),
                                    take.leg().book())) {
                Offer leg = take.leg();
                wanted.merge(leg.venue(), leg.size(), Long::sum);
                steps.add(new PlanStep.Wait(PlanStep.Reason.CLOSE_LEAVING, leg, forNs));
            } else if (step instanceof PlanStep.Rest rest
                    && rest.size() > room(PositionKey.of(order), order.terms(), rest.book())) {
                wanted.merge(rest.book().venue(), rest.size(), Long::sum);
                steps.add(new PlanStep.Wait(PlanStep.Reason.CLOSE_LEAVING, rest.size(), forNs));
            } else {
                steps.add(step);
            }
        }
        if (!wanted.isEmpty()) {
            wantedByVenue
                    .computeIfAbsent(PositionKey.of(order), first -> new TreeMap<>())
                    .put(order.number(), wanted);
            Map<String, Long> left = left(PositionKey.of(order), order.terms());
            proposals.ledger().orders().closing(PositionKey.of(order)).stream()
                    .filter(close -> close.terms().yesSide() == order.terms().yesSide())
                    .forEach(close -> withdraw(close, left));
        }
        return steps;
    }

    /**
     * A stop that has triggered closes before its trader's other closes, such as one that rests to take a profit. This asks
     * those in its way to leave, and returns whether it waits for any. It keeps what they leave until it has placed its size.
     */
    boolean clearWayForStop(Order order) {
        Terms terms = order.terms();
        if (!isStop(terms) || !terms.options().reduceOnly() || order.awaitsTrigger()) {
            return false;
        }
        PositionKey key = PositionKey.of(order);
        long lacking = order.stop() != null ? 0 : order.free();
        Map<String, Long> wanted = new TreeMap<>();
        for (Map.Entry<String, Long> venue : new TreeMap<>(left(key, terms)).entrySet()) {
            long size = Math.min(lacking, venue.getValue());
            if (size > 0) {
                wanted.put(venue.getKey(), size);
                lacking -= size;
            }
        }
        boolean waits = false;
        for (Child child : lacking > 0 ? yieldingTo(order) : List.<Child>of()) {
            if (lacking > 0) {
                wanted.merge(child.venue(), Math.min(lacking, child.atRisk()), Long::sum);
                lacking -= child.atRisk();
                waits = true;
                if (!liquidity.gateway(child).cancelling(child.id())) {
                    liquidity.gateway(child).cancel(child.id());
                }
            }
        }
        if (waits || (!wanted.isEmpty() && waitingBeside(order).containsKey(order.number()))) {
            wantedByVenue.computeIfAbsent(key, first -> new TreeMap<>()).put(order.number(), wanted);
        } else {
            stopWaiting(order);
        }
        return waits;
    }

    /** Whether it is a stop whose next slice will find a part of the position, once other closes have left. */
    boolean willClearWay(Order order) {
        return isStop(order.terms())
                && order.releasedSize() < order.terms().size()
                && !yieldingTo(order).isEmpty();
    }

    private List<Child> yieldingTo(Order stop) {
        Terms terms = stop.terms();
        return proposals.ledger().orders().closing(PositionKey.of(stop)).stream()
                .filter(close -> close.terms().yesSide() == terms.yesSide() && goesBefore(terms, close.terms()))
                .flatMap(close -> close.unsettledChildren().stream())
                .filter(child -> child.intent().resting()
                        && !child.state().ended()
                        && terms.options().allows(child.venue()))
                .toList();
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
        Map<Long, Map<String, Long>> waiting = waitingBeside(order);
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
        Map<Long, Map<String, Long>> waiting = waitingBeside(order);
        if (!waiting.isEmpty() && waiting.remove(order.number()) != null) {
            sleeping.wakeBeside(order);
            if (waiting.isEmpty()) {
                wantedByVenue.remove(PositionKey.of(order));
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
        List<Child> closing = Closable.children(proposals.ledger(), key, taker.side(), book.venue());
        return taker.time().waitNs() > 0
                        && closing.stream()
                                .allMatch(child -> liquidity.gateway(child).waitedNs(child.id()) < Gateway.STUCK_NS)
                ? Long.MAX_VALUE
                : room;
    }

    /** What a close may still send to each venue, after the orders that wait. A size is negative where it must withdraw. */
    Map<String, Long> left(PositionKey key, Terms terms) {
        Map<String, Long> left = Closable.byVenue(proposals.ledger(), key, terms, 0);
        wantedByVenue.getOrDefault(key, Map.of()).forEach((number, wanted) -> {
            Order other = proposals.ledger().orders().byNumber(number);
            if (other != null
                    && other.terms().yesSide() == terms.yesSide()
                    && (!other.terms().options().reduceOnly() || goesBefore(other.terms(), terms))) {
                wanted.forEach((venue, size) -> left.computeIfPresent(venue, (same, held) -> held - size));
            }
        });
        return left;
    }

    /** Cancels a close's resting children where a bust, an adjustment or another order has left too little to close. */
    void withdrawExcess(Order order) {
        if (order.terms().options().reduceOnly()) {
            withdraw(order, left(PositionKey.of(order), order.terms()));
        }
    }

    private void withdraw(Order close, Map<String, Long> left) {
        close.unsettledChildren().stream()
                .filter(child ->
                        child.intent().resting() && !child.state().ended() && left.getOrDefault(child.venue(), 0L) < 0)
                .filter(child -> !liquidity.gateway(child).cancelling(child.id()))
                .forEach(child -> liquidity.gateway(child).cancel(child.id()));
    }

    private Map<Long, Map<String, Long>> waitingBeside(Order order) {
        return wantedByVenue.isEmpty() ? Map.of() : wantedByVenue.getOrDefault(PositionKey.of(order), Map.of());
    }

    private long room(PositionKey key, Terms terms, Book book) {
        return Closable.roomBeside(proposals.ledger(), key, terms, book.venue());
    }
}
