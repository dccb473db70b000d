package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/** How much an order could surely have sent to a venue: what the desk's cash there covered, and what a close could close there. */
final class SizeCaps {
    /** A router may go by a balance, or by a reject for no funds, that is this old. */
    private static final long REMEMBERED_MICROS = 1_000_000;

    /** No contract costs more, so this stands for the price and fee of a child that is out. */
    private static final long DOLLAR_MICROS = 1_000_000;

    private final RunFacts run;
    private final Map<String, List<Child>> spending = new HashMap<>();
    private final Map<PositionCheck.Holder, List<Parent>> orders = new HashMap<>();

    SizeCaps(RunFacts run) {
        this.run = run;
    }

    void add(Parent parent) {
        parent.children.stream()
                .filter(child -> !run.venue(child.order.venue).freeCash.isEmpty())
                .forEach(child -> spending.computeIfAbsent(child.order.venue, first -> new ArrayList<>())
                        .add(child));
        if (run.hasCloses && parent.submit != null) {
            orders.computeIfAbsent(PositionCheck.Holder.of(parent.submit), first -> new ArrayList<>())
                    .add(parent);
        }
    }

    /** Call it once every order has been added. */
    long most(Miss miss) {
        long size = Math.min(
                affordable(miss),
                miss.submit().reduceOnly ? closable(miss, Set.of(miss.side().venue())) : besideCloses(miss));
        return size - size % Line.CONTRACT;
    }

    /** The same for all venues together, which only the net position bounds. */
    long mostInAll(Miss miss) {
        Line submit = miss.submit();
        boolean bound = submit.closesNet()
                || closesBeside(miss)
                        .filter(close -> Objects.requireNonNull(close.submit).closesNet())
                        .anyMatch(close ->
                                isStuck(close, miss, run.venueNames()) || (submit.reduceOnly && hasSent(close)));
        return bound ? closable(miss, run.venueNames()) : Long.MAX_VALUE;
    }

    /** A close with no child, such as a stop that has not triggered, is in no other's way. */
    private static boolean hasSent(Parent close) {
        return !close.children.isEmpty() || !close.requests.isEmpty();
    }

    private long affordable(Miss miss) {
        VenueFacts venue = run.venue(miss.side().venue());
        long since = miss.from() - venue.answerMicros() - REMEMBERED_MICROS;
        NavigableMap<Long, Long> told = venue.freeCash.subMap(
                Objects.requireNonNullElse(venue.freeCash.floorKey(since), since), true, miss.until(), true);
        if (told.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long free = Collections.min(told.values());
        long ceiling = Long.MAX_VALUE;
        for (Child child : spending.getOrDefault(miss.side().venue(), List.of())) {
            if (child.sentAt() <= miss.until()
                    && Math.max(child.arrivedAt(), child.answeredAt == Long.MAX_VALUE ? 0 : child.answeredAt)
                            >= since) {
                free -= child.arrivedAt() >= since ? Line.times(DOLLAR_MICROS, child.size) : 0;
                if (child.done != null
                        && child.done.status.equals("rejected")
                        && child.order.contract.equals(miss.submit().contract)
                        && child.order.buy == miss.submit().buy) {
                    ceiling =
                            Math.min(ceiling, Line.times(atStake(child.order.buy, child.order.price), child.size) / 2);
                }
            }
        }
        long each = atStake(miss.submit().buy, miss.best().price())
                + Math.max(0, miss.best().worstFee());
        return Math.max(0, Math.min(free, ceiling)) / each * Line.CONTRACT;
    }

    /** What orders that had ended left there, less all of each order on its own side that was still at work. */
    private long closable(Miss miss, Set<String> venues) {
        long held = 0;
        for (Parent other : others(miss)) {
            Line submit = Objects.requireNonNull(other.submit);
            List<Child> there = other.children.stream()
                    .filter(child -> venues.contains(child.order.venue))
                    .toList();
            if (other.settledByHand()) {
                return 0;
            } else if (submit.buy == miss.submit().buy) {
                held -= endedBefore(other, miss)
                        ? there.stream().mapToLong(child -> child.filled).sum()
                        : Math.max(
                                venues.stream().anyMatch(submit::mayUse) ? submit.size : 0,
                                there.stream().mapToLong(child -> child.size).sum());
            } else if (endedBefore(other, miss)) {
                held += other.standingFills().stream()
                        .filter(fill -> venues.contains(fill.venue) && fill.t < miss.submit().t)
                        .mapToLong(fill -> fill.size)
                        .sum();
            }
        }
        return Math.max(0, held);
    }

    /** An ordinary order must wait for its trader's close to leave, unless the venue leaves that close unanswered while the order works. */
    private long besideCloses(Miss miss) {
        return closesBeside(miss)
                        .anyMatch(
                                close -> isStuck(close, miss, Set.of(miss.side().venue())))
                ? 0
                : Long.MAX_VALUE;
    }

    private Stream<Parent> closesBeside(Miss miss) {
        return others(miss).stream()
                .filter(other -> other.submit != null
                        && other.submit.reduceOnly
                        && other.submit.buy == miss.submit().buy
                        && !endedBefore(other, miss));
    }

    private boolean isStuck(Parent close, Miss miss, Set<String> venues) {
        return close.requests.stream()
                .anyMatch(request -> venues.contains(request.venue)
                        && request.t <= miss.until()
                        && unansweredUntil(close, request) >= miss.submit().t);
    }

    /** Until when this line may have left the router without word of its child; {@link Line#NEVER} if it gave an answer. */
    private long unansweredUntil(Parent close, Line request) {
        VenueFacts venue = run.venue(request.venue);
        OptionalLong askedAgain = close.requests(Line.Kind.QUERY, request.id).stream()
                .mapToLong(query -> query.t)
                .filter(t -> t > request.t)
                .min();
        if (request.kind == Line.Kind.WITHHELD
                || (request.kind == Line.Kind.QUERY && request.reason.equals("rate-limit"))) {
            return Math.min(askedAgain.orElse(Spans.FOR_EVER), request.t + venue.retryMicros()) + venue.answerMicros();
        }
        boolean notFound = request.kind == Line.Kind.QUERY
                && close.children.stream()
                        .noneMatch(child -> child.order.id.equals(request.id)
                                && child.arrivedAt() <= request.t - venue.statusLagAt(request.t)
                                && (child.done == null || !child.done.status.equals("lost")));
        return notFound
                ? askedAgain.orElse(venue.lacksFinality(run) ? Spans.FOR_EVER : request.t) + venue.answerMicros()
                : Line.NEVER;
    }

    /** The trader's other orders in the contract, up to this one's end. */
    private List<Parent> others(Miss miss) {
        return orders.getOrDefault(PositionCheck.Holder.of(miss.submit()), List.of()).stream()
                .filter(other ->
                        !other.id.equals(miss.parent().id) && other.submit != null && other.submit.t <= miss.until())
                .toList();
    }

    private static boolean endedBefore(Parent other, Miss miss) {
        Line ending = other.ending();
        return ending != null && ending.t < miss.submit().t;
    }

    private static long atStake(boolean buy, long price) {
        return buy ? price : DOLLAR_MICROS - price;
    }
}
