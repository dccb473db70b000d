package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import io.crossvenue.lab.audit.BestPrices.Standing;
import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much of a price earlier orders may have been holding. No record shows a hold, but the records do show who had the
 * right to one: an earlier order that could take that price, and that had size which it had yet to send anywhere.
 * Such size is held only once, at the best price that is free.
 */
final class HeldSize {
    /** An order that does nothing with its size for this long is stuck, and was not waiting to take. */
    private static final long WAIT_MICROS = 5_000_000;

    /** How long a cancel may take to reach the leader. */
    private static final long STOPS_WITHIN_MICROS = 100_000;

    private final RunFacts run;
    private final BestPrices prices;
    private final FreeSize free;
    private final Map<Side, List<Holder>> bySide = new HashMap<>();

    private record Holder(Parent parent, Line submit, long endedAt) {}

    /** How much of a price an order could surely have held at a given time. */
    interface FreeSize {
        long of(Miss offer, long t);
    }

    HeldSize(RunFacts run, BestPrices prices, FreeSize free) {
        this.run = run;
        this.prices = prices;
        this.free = free;
    }

    void add(Parent parent, Line submit) {
        Line ending = parent.ending();
        Holder holder = new Holder(parent, submit, ending == null ? Spans.FOR_EVER : ending.t);
        for (String venue : run.venueNames()) {
            Side side = new Side(venue, submit.contract, !submit.buy);
            if (submit.workFor != 0 && submit.mayUse(venue) && prices.recorded(side)) {
                bySide.computeIfAbsent(side, first -> new ArrayList<>()).add(holder);
            }
        }
    }

    long at(Miss miss, long t) {
        List<Holder> holders = bySide.getOrDefault(miss.side(), List.of()).stream()
                .filter(holder -> holder.submit.t < Math.min(t, miss.submit().ackedAt) && holder.endedAt > t)
                .filter(holder -> !holder.parent.id.equals(miss.parent().id))
                .filter(holder -> couldTake(holder, miss))
                .filter(holder -> actsSoonAfter(holder, t) && !hasStopped(holder, t) && unsent(holder, t) > 0)
                .toList();
        if (holders.isEmpty()) {
            return 0;
        }
        long unsent = holders.stream().mapToLong(holder -> unsent(holder, t)).sum();
        long heldElsewhere = run.venueNames().stream()
                .filter(venue -> !venue.equals(miss.side().venue()))
                .mapToLong(venue -> cheaperOn(venue, miss, holders, t))
                .sum();
        return Math.max(0, unsent - heldElsewhere);
    }

    /** The size on that venue which every one of these orders would have held first, whenever it chose. */
    private long cheaperOn(String venue, Miss miss, List<Holder> holders, long t) {
        Side side = new Side(venue, miss.side().contract(), miss.side().bid());
        VenueFacts facts = run.venue(venue);
        long firstSubmitAt =
                holders.stream().mapToLong(holder -> holder.submit.t).min().orElseThrow();
        long from = firstSubmitAt - miss.feedMicros() - facts.feedLagMicros();
        Standing best = prices.standing(side, from, t);
        if (best == null
                || best.withinLimit(miss.submit()) - best.worstFee()
                        <= miss.best().withinLimit(miss.submit()) - miss.best().fee()
                || facts.unsteady.meets(from, t)
                || facts.silent.meets(from, t)
                || !facts.freeCash.isEmpty()
                || !holders.stream().allMatch(holder -> wouldUse(holder, venue, best))) {
            return 0;
        }
        return free.of(new Miss(miss.parent(), miss.submit(), side, best, from, t), t);
    }

    /** An order may shun a venue that has failed it or that is too far for its time, and a close may have no position there. */
    private static boolean wouldUse(Holder holder, String venue, Standing best) {
        Line submit = holder.submit;
        return submit.mayUse(venue)
                && best.withinLimit(submit) >= best.worstFee()
                && !holder.parent.venues().contains(venue)
                && submit.payForSpeed == 0
                && submit.tradesUntil() == Spans.FOR_EVER
                && !submit.reduceOnly;
    }

    /**
     * An order that is cancelled or out of time holds nothing, though it stays open while a child is unanswered. But
     * a child that it had planned keeps its claim while its commit waits.
     */
    private boolean hasStopped(Holder holder, long t) {
        Line submit = holder.submit;
        long stopsAt = Math.min(submit.tradesUntil(), submit.cancelAt == Line.NEVER ? Spans.FOR_EVER : submit.cancelAt);
        Spans life = Spans.of(submit.t, t);
        Spans since = Spans.of(stopsAt, t).without(run.outages.commitsHeld(submit));
        return since.length() > STOPS_WITHIN_MICROS + 2 * run.outages.jitterMicros()
                && run.outages.steady(submit, life)
                && holder.parent.children.stream().noneMatch(child -> child.sentAt() > t);
    }

    /** A fee that rounds down can let an order take a price in small bites, which only its children show. */
    private static boolean couldTake(Holder holder, Miss miss) {
        return miss.best().withinLimit(holder.submit) >= miss.best().fee()
                || holder.parent.fills().stream()
                        .anyMatch(fill -> fill.venue.equals(miss.side().venue())
                                && fill.price == miss.best().price());
    }

    private static boolean actsSoonAfter(Holder holder, long t) {
        return holder.endedAt < t + WAIT_MICROS
                || holder.parent.children.stream()
                        .anyMatch(child -> child.sentAt() > t && child.sentAt() < t + WAIT_MICROS);
    }

    private long unsent(Holder holder, long t) {
        long size = holder.submit.size;
        for (Child child : holder.parent.children) {
            if (child.sentAt() <= t) {
                if (comingBack(holder, child, t)) {
                    // It goes on holding until it hears that the child has filled instead.
                    size -= filledBy(child, t - run.venue(child.order.venue).roundTripMicros());
                } else {
                    size -= child.done != null && child.done.t <= t ? filledBy(child, t) : child.size;
                }
            }
        }
        return Math.max(0, size);
    }

    /** A resting child is cancelled so that its order can take elsewhere. That is so only if the order goes on. */
    private boolean comingBack(Holder holder, Child child, long t) {
        long askedBy = t + 2 * run.outages.jitterMicros();
        return !child.order.ioc
                && (holder.submit.cancelAt == Line.NEVER || holder.submit.cancelAt > t)
                && holder.submit.tradesUntil() > t
                && holder.parent.requests(Line.Kind.CANCEL_READ, child.order.id).stream()
                        .anyMatch(cancel -> cancel.t <= askedBy);
    }

    private static long filledBy(Child child, long t) {
        return child.fills.stream()
                .filter(fill -> fill.t <= t)
                .mapToLong(fill -> fill.size)
                .sum();
    }
}
