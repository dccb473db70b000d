package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import io.crossvenue.lab.audit.PriceCheck.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the desk's own children did to the books, and how much of a price that was passed over they explain. */
final class PriceExcuses {
    /** How long the desk's resting child may seem to be there after its end, if the report is late. */
    private static final long OWN_LINGERS_MICROS = 5_000_000;

    /** How long an order may keep size for a child that it has yet to send. */
    private static final long CLAIM_MICROS = 2_000_000;

    private final RunFacts run;
    /** Whether the venue records that side's best price. */
    private final Predicate<Side> recorded;

    private final Map<Side, Map<Long, Spans>> ownByPrice = new HashMap<>();
    private final Map<Side, NavigableMap<Long, List<Take>>> taken = new HashMap<>();
    /** The desk's takers that found less than they came for, by when they ended. */
    private final Map<Side, NavigableMap<Long, List<Shortfall>>> shortfalls = new HashMap<>();

    /** Those and the ones that were rejected or lost, by when word of that left their venue. */
    private final Map<Side, NavigableMap<Long, List<Shortfall>>> failures = new HashMap<>();

    /** When the desk's resting children were cancelled. */
    private final Map<Side, NavigableMap<Long, List<Child>>> cancelled = new HashMap<>();

    private record Take(long submittedAt, long sentAt, long size) {}

    private record Shortfall(long submittedAt, long readAt, long endedAt, long price, long size) {
        boolean reaches(Miss miss) {
            return miss.side().bid()
                    ? price <= miss.best().price()
                    : price >= miss.best().price();
        }
    }

    PriceExcuses(RunFacts run, Predicate<Side> recorded) {
        this.run = run;
        this.recorded = recorded;
    }

    void add(Child child, long submittedAt) {
        Side own = new Side(child.order.venue, child.order.contract, child.order.buy);
        if (!child.order.ioc && recorded.test(own)) {
            ownByPrice
                    .computeIfAbsent(own, first -> new HashMap<>())
                    .computeIfAbsent(child.order.price, first -> new Spans())
                    .add(child.order.t, child.done == null ? Spans.FOR_EVER : child.done.t + OWN_LINGERS_MICROS);
        }
        Side opposite = new Side(own.venue(), own.contract(), !own.bid());
        Line done = child.done;
        boolean wasCancelled = done != null && done.status.equals("cancelled");
        if (done != null && wasCancelled && !child.order.ioc && recorded.test(own)) {
            file(cancelled, own, done.t, child);
        } else if (done != null && child.order.ioc && child.filled < child.size && recorded.test(opposite)) {
            Shortfall shortfall =
                    new Shortfall(submittedAt, child.order.t, done.t, child.order.price, child.size - child.filled);
            long toldAt = child.answeredAt == Long.MAX_VALUE ? done.t : Math.max(done.t, child.answeredAt);
            file(failures, opposite, toldAt, shortfall);
            if (wasCancelled) {
                file(shortfalls, opposite, done.t, shortfall);
            }
        }
        for (Line fill : child.fills) {
            if (recorded.test(opposite) && fill.t <= child.arrivedAt()) {
                file(taken, opposite, fill.t, new Take(submittedAt, child.sentAt(), fill.size));
            }
        }
    }

    /** Call it once every child has been added. */
    long explainedSize(Miss miss) {
        return takenByOthers(miss) + snatchedFromEarlierOrders(miss) + betteredAfterAWait(miss);
    }

    boolean behindOwn(Miss miss) {
        return ownByPrice.getOrDefault(miss.side(), Map.of()).entrySet().stream()
                .anyMatch(own -> (miss.side().bid()
                                ? own.getKey() >= miss.best().price()
                                : own.getKey() <= miss.best().price())
                        && own.getValue().meets(miss.from(), miss.until()));
    }

    /**
     * If other firms made up for what the desk took meanwhile, a feed that lags could not yet show it. And what another
     * order took just afterwards was that order's to take, if it came earlier or its child left when this one could want nothing.
     */
    private long takenByOthers(Miss miss) {
        long choseAt = dearerSentAt(miss).min().orElse(miss.until());
        return Stream.concat(
                        within(taken, miss.side(), miss.from(), miss.until()),
                        within(taken, miss.side(), miss.until(), miss.until() + CLAIM_MICROS)
                                .filter(take -> take.submittedAt < miss.submit().ackedAt
                                        || (take.sentAt <= choseAt && wasAllOut(miss, take.sentAt))))
                .mapToLong(Take::size)
                .sum();
    }

    /** When the order sent each child that paid more than the price passed over. */
    private static LongStream dearerSentAt(Miss miss) {
        return miss.parent().children.stream()
                .filter(child -> child.fills.stream().anyMatch(fill -> dearer(fill, miss)))
                .mapToLong(Child::sentAt);
    }

    /** Whether all of the order's size had filled or was with children whose ends it need not have heard. */
    private boolean wasAllOut(Miss miss, long t) {
        return miss.parent().children.stream()
                        .filter(child -> child.sentAt() <= t)
                        .mapToLong(child -> heardOfEndBy(child, t) ? child.filled : child.size)
                        .sum()
                >= miss.submit().size;
    }

    private boolean heardOfEndBy(Child child, long t) {
        return child.done != null && child.done.t + run.venue(child.order.venue).answerMicros() < t;
    }

    /** An earlier order's child was on its way to the size, and missed it only because a later order's got there first. */
    private long snatchedFromEarlierOrders(Miss miss) {
        return within(shortfalls, miss.side(), miss.until(), miss.until() + CLAIM_MICROS)
                .filter(child -> child.submittedAt < miss.submit().ackedAt
                        && child.readAt < miss.until()
                        && child.endedAt - child.readAt
                                <= run.venue(miss.side().venue()).answerMicros()
                        && child.reaches(miss))
                .mapToLong(child -> Math.min(
                        child.size,
                        within(taken, miss.side(), miss.until(), child.endedAt + 1)
                                .filter(take -> take.submittedAt >= miss.submit().ackedAt)
                                .mapToLong(Take::size)
                                .sum()))
                .max()
                .orElse(0);
    }

    /** A share waited for that book, and then found a price that was at least as good. */
    private long betteredAfterAWait(Miss miss) {
        long colleagueLeftAt = within(cancelled, miss.side(), miss.submit().t, miss.until())
                .filter(own -> own.order.t < miss.submit().t
                        && (miss.side().bid()
                                ? own.order.price >= miss.submit().price
                                : own.order.price <= miss.submit().price))
                .mapToLong(own -> Objects.requireNonNull(own.done).t)
                .min()
                .orElse(Long.MAX_VALUE);
        long lastDearerAt = dearerSentAt(miss).max().orElse(miss.submit().t);
        long aimedAt = within(failures, miss.side(), lastDearerAt, miss.until() + OWN_LINGERS_MICROS)
                .filter(child -> child.readAt < lastDearerAt && child.reaches(miss))
                .mapToLong(Shortfall::size)
                .sum();
        return Math.max(betteredAfter(miss, colleagueLeftAt), Math.min(aimedAt, betteredAfter(miss, lastDearerAt)));
    }

    private static boolean dearer(Line fill, Miss miss) {
        long surplus = miss.best().withinLimit(miss.submit()) - miss.best().fee();
        return miss.submit().surplus(fill) < Line.times(surplus, fill.size);
    }

    /** What the order's children from then on filled, if that completed it and none of it was dearer than the price passed over. */
    private static long betteredAfter(Miss miss, long leftAt) {
        List<Line> later = miss.parent().children.stream()
                .filter(child -> child.sentAt() > leftAt)
                .flatMap(child -> child.fills.stream())
                .toList();
        return miss.parent().filled() == miss.submit().size && later.stream().noneMatch(fill -> dearer(fill, miss))
                ? later.stream().mapToLong(fill -> fill.size).sum()
                : 0;
    }

    private static <T> void file(Map<Side, NavigableMap<Long, List<T>>> bySide, Side side, long t, T event) {
        bySide.computeIfAbsent(side, first -> new TreeMap<>())
                .computeIfAbsent(t, first -> new ArrayList<>())
                .add(event);
    }

    private static <T> Stream<T> within(
            Map<Side, NavigableMap<Long, List<T>>> bySide, Side side, long from, long until) {
        return bySide.getOrDefault(side, new TreeMap<>()).subMap(from, until).values().stream()
                .flatMap(List::stream);
    }
}
