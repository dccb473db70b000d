package io.crossvenue.lab.audit;

import io.crossvenue.lab.audit.BestPrices.Side;
import io.crossvenue.lab.audit.FailedClaims.Claim;
import io.crossvenue.lab.audit.Parent.Child;
import io.crossvenue.lab.audit.PriceCheck.Miss;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** How much of a price that an order passed over was not on offer to it, because of the desk's other orders. */
final class PriceExcuses {
    /** How long a router may take to hear of a child's end, if the report is late. */
    static final long LATE_REPORT_MICROS = 5_000_000;

    /** How long an order may keep size for a child that it has yet to send. */
    private static final long CLAIM_MICROS = 2_000_000;

    /** An order that waits for held size ends this long before its time is up, and its trader may hear as much later. */
    private static final long LAST_LOOK_MICROS = 100_000;

    /** A router allows a child at least this long for its commit, before its last time of entry. */
    private static final long ENTRY_WINDOW_MIN_MICROS = 16_000;

    private final RunFacts run;
    private final BestPrices prices;
    private final OwnOffers own;
    private final HeldSize held;
    private final FailedClaims claims;
    private final HeldMessages messages;
    private final Timelines<Side, Take> taken = new Timelines<>();

    private record Take(long submittedAt, long sentAt, long size) {}

    PriceExcuses(RunFacts run, BestPrices prices) {
        this.run = run;
        this.prices = prices;
        own = new OwnOffers(run, prices);
        held = new HeldSize(run, prices, this::freeToHold);
        claims = new FailedClaims(run);
        messages = new HeldMessages(run);
    }

    void add(Parent parent) {
        Line submit = parent.submit;
        for (Child child : parent.children) {
            own.add(parent, child);
            addTaker(child, submit == null ? child.order.t : submit.t, submit == null ? "" : submit.shard);
        }
        if (submit != null) {
            held.add(parent, submit);
            run.outages.childrenHeld(parent.id, submit).forEach(child -> claims.addUnsent(child, submit));
            messages.add(parent, submit);
        }
    }

    private void addTaker(Child child, long submittedAt, String shard) {
        Side opposite = new Side(child.order.venue, child.order.contract, !child.order.buy);
        if (!prices.recorded(opposite)) {
            return;
        }
        claims.add(opposite, child, submittedAt, shard);
        for (Line fill : child.fills) {
            if (fill.t <= child.arrivedAt()) {
                taken.add(opposite, fill.t, new Take(submittedAt, child.sentAt(), fill.size));
            }
        }
    }

    /** What was on offer when the order sent a dearer child. Call it once every order has been added. */
    long onOfferAt(Miss miss, long t) {
        long claimed = Math.max(aimedAt(miss, t, t), betteredAfterAWait(miss, t));
        return own.sizeInFront(miss)
                - takenMeanwhile(miss)
                - claimed
                - Math.max(takenAfterwards(miss, t), held.at(miss, t) + outAndTaken(miss, t));
    }

    /** The same when it ended short. An order with nothing else to take must wait for held size while it has time. */
    long onOfferAtItsEnd(Miss miss) {
        long t = miss.until();
        long decidedFrom = Math.max(miss.submit().t, t - LAST_LOOK_MICROS - run.outages.jitterMicros());
        boolean outOfTime = t >= miss.submit().t + miss.submit().worksFor() - LAST_LOOK_MICROS;
        long stillHeld = outOfTime ? held.at(miss, t - run.outages.jitterMicros()) + outAndTaken(miss, t) : 0;
        return own.sizeInFront(miss)
                - takenMeanwhile(miss)
                - aimedAt(miss, decidedFrom, t)
                - Math.max(takenAfterwards(miss, t), stillHeld);
    }

    /** How much of a price was surely there for an order to hold: no child of the desk's hid it, took it or claimed it. */
    private long freeToHold(Miss offer, long t) {
        long claimed =
                claims.standing(offer, offer.from(), t).mapToLong(Claim::size).sum();
        long takenOrOnItsWay = taken.within(offer.side(), offer.from(), t + LATE_REPORT_MICROS)
                .filter(take -> take.sentAt <= t + run.outages.jitterMicros())
                .mapToLong(Take::size)
                .sum();
        return Math.max(0, own.sizeInFront(offer) - takenOrOnItsWay - claimed);
    }

    /** If other firms made up for what the desk took meanwhile, a feed that lags could not yet show it. */
    private long takenMeanwhile(Miss miss) {
        return taken.within(miss.side(), miss.from(), miss.until())
                .mapToLong(Take::size)
                .sum();
    }

    private long takenAfterwards(Miss miss, long t) {
        return takesAfterwards(miss, t).mapToLong(Take::size).sum();
    }

    /** The part of that which was no longer held, since its child had left. */
    private long outAndTaken(Miss miss, long t) {
        return takesAfterwards(miss, t)
                .filter(take -> take.sentAt <= t)
                .mapToLong(Take::size)
                .sum();
    }

    private Stream<Take> takesAfterwards(Miss miss, long t) {
        return taken.within(miss.side(), miss.until(), miss.until() + CLAIM_MICROS)
                .filter(take -> cameFirst(miss, t, take.submittedAt, take.sentAt));
    }

    /** Size is another order's if that came earlier, or if its child left when this order could want nothing. */
    private boolean cameFirst(Miss miss, long t, long submittedAt, long sentAt) {
        return submittedAt < miss.submit().ackedAt || (sentAt <= t && wasAllOut(miss, sentAt));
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

    /** What the children that came first had claimed during this time, and then did not get soon enough for {@link #takenAfterwards}. */
    private long aimedAt(Miss miss, long from, long t) {
        return claims.standing(miss, from, t)
                .filter(claim -> cameFirst(miss, t, claim.submittedAt(), claim.sentAt()))
                .mapToLong(claim -> claim.sizeAt(miss.until() + CLAIM_MICROS))
                .sum();
    }

    /** A share waited for that book, and then did at least as well. It waited for a colleague, a standing claim, a feed, a silent venue or a child that never left. */
    private long betteredAfterAWait(Miss miss, long t) {
        long lastDearerAt = dearerSentAt(miss).max().orElse(t);
        long awaited = run.venue(miss.side().venue()).silent.meets(t, t + 1)
                        || messages.seemedSilent(miss.submit(), miss.side().venue(), t)
                        || own.justJoined(miss, t)
                        || besideAnUnsentChild(miss, t)
                ? Long.MAX_VALUE
                : claims.standing(miss, t, t)
                        .filter(claim -> claim.toldAt() >= lastDearerAt)
                        .mapToLong(Claim::size)
                        .sum();
        return Math.max(
                betteredAfter(miss, own.firstLeftAt(miss)), Math.min(awaited, betteredAfter(miss, lastDearerAt)));
    }

    /**
     * Whether the order's first round, which left then, had a child that no venue got, and was so late that the child could
     * have missed its last time of entry at the venue passed over. Children are numbered in turn, so that leaves a gap.
     */
    private boolean besideAnUnsentChild(Miss miss, long t) {
        List<Child> children = miss.parent().children;
        int firstOfNextRound = children.stream()
                .filter(child -> child.sentAt() > t)
                .mapToInt(Child::number)
                .min()
                .orElse(0);
        return run.venue(miss.side().venue()).hasDeadlines()
                && t - miss.submit().t >= ENTRY_WINDOW_MIN_MICROS
                && children.stream().noneMatch(child -> child.sentAt() < t)
                && children.stream()
                                .filter(child -> child.number() < firstOfNextRound)
                                .count()
                        < firstOfNextRound - 1;
    }

    /** When the order sent each child that paid more than the price passed over. */
    private static LongStream dearerSentAt(Miss miss) {
        return miss.parent().children.stream()
                .filter(child -> child.fills.stream().anyMatch(fill -> dearer(fill, miss)))
                .mapToLong(Child::sentAt);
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
}
