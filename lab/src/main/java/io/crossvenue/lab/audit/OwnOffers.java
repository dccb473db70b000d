package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import io.crossvenue.lab.audit.BestPrices.Standing;
import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The desk's resting children, and how much of a price that was passed over stood in front of them. */
final class OwnOffers {
    private final RunFacts run;
    private final BestPrices prices;
    private final Map<Side, List<Resting>> bySide = new HashMap<>();

    /** @param until by when a router must have heard of its end */
    private record Resting(Child child, long until) {}

    OwnOffers(RunFacts run, BestPrices prices) {
        this.run = run;
        this.prices = prices;
    }

    void add(Parent parent, Child child) {
        Side side = new Side(child.order.venue, child.order.contract, child.order.buy);
        if (!child.order.ioc && prices.recorded(side)) {
            long unheardMicros =
                    parent.requests(Line.Kind.WITHHELD, child.order.id).isEmpty()
                            ? run.venue(side.venue()).answerMicros()
                            : PriceExcuses.LATE_REPORT_MICROS;
            bySide.computeIfAbsent(side, first -> new ArrayList<>())
                    .add(new Resting(child, child.done == null ? Spans.FOR_EVER : child.done.t + unheardMicros));
        }
    }

    /** How much of the size a taker was sure to get before it reached one of the desk's children. */
    long sizeInFront(Miss miss) {
        Standing best = miss.best();
        long size = tradedThrough(miss) ? Math.max(0, best.others() - best.left()) : best.size();
        for (Resting own : inTheWay(miss)) {
            long price = own.child.order.price;
            if (own.child.order.t < miss.until()
                    && own.until > miss.from()
                    && miss.side().reaches(miss.best().price(), price)) {
                size = Math.min(size, price == miss.best().price() ? queuedAhead(miss, own.child) : 0);
            }
        }
        return size;
    }

    /**
     * Whether the desk's children at that price had all ended before the order came, and one had filled since what the
     * feed showed. The size ahead of it had then gone, and only a later feed could show what took its place.
     */
    private boolean tradedThrough(Miss miss) {
        List<Child> there = bySide.getOrDefault(miss.side(), List.of()).stream()
                .map(Resting::child)
                .filter(child -> child.order.price == miss.best().price() && child.order.t < miss.submit().t)
                .toList();
        return there.stream().allMatch(child -> child.done != null && child.done.t < miss.submit().t)
                && there.stream()
                        .anyMatch(child ->
                                child.fills.stream().anyMatch(fill -> fill.t > miss.from() && fill.t > child.restedAt));
    }

    /** Another customer's child is in nobody's way, where its venue tells them apart. */
    private List<Resting> inTheWay(Miss miss) {
        VenueFacts venue = run.venue(miss.side().venue());
        String customer = AccountCheck.customerOf(miss.submit());
        List<Resting> all = bySide.getOrDefault(miss.side(), List.of());
        return venue.accountsApart
                ? all.stream()
                        .filter(own -> !AccountCheck.strangers(customer, own.child.order.account))
                        .toList()
                : all;
    }

    /** A feed shows only a level's total, so all the size that has left since the child joined may have been in front. */
    private long queuedAhead(Miss miss, Child child) {
        long from = Math.min(miss.from(), child.sentAt() - miss.feedMicros());
        Standing since = prices.standing(miss.side(), from, miss.until());
        Spans time = Spans.of(from, miss.until());
        boolean watched = run.outages.steady(miss.submit(), time)
                && !run.venue(miss.side().venue()).unsteady.meets(from, miss.until());
        return since != null && watched ? Math.max(0, since.others() - since.left()) : 0;
    }

    /** Whether a child had joined the price so lately that the feed could not yet tell its size from other firms'. */
    boolean justJoined(Miss miss, long t) {
        return bySide.getOrDefault(miss.side(), List.of()).stream()
                .map(Resting::child)
                .anyMatch(child -> child.order.price == miss.best().price()
                        && child.sentAt() <= t
                        && child.sentAt() > t - miss.feedMicros());
    }

    /** When the first child that had been resting within the order's limit was cancelled during its life; else never. */
    long firstLeftAt(Miss miss) {
        long first = Long.MAX_VALUE;
        for (Resting own : bySide.getOrDefault(miss.side(), List.of())) {
            Line done = own.child.done;
            if (done != null
                    && done.status.equals("cancelled")
                    && own.child.order.t < miss.submit().t
                    && done.t >= miss.submit().t
                    && done.t < miss.until()
                    && miss.side().reaches(miss.submit().price, own.child.order.price)) {
                first = Math.min(first, done.t);
            }
        }
        return first;
    }
}
