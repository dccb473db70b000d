package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.CancelQueue.Crowd;
import io.crossvenue.core.lead.Expiries.Due;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * On venues that take no expiry, withdraws orders ahead of time if more fall due together than the leader, or their venue,
 * could cancel at once. It begins as late as it can, with those farthest from the market. The hold in the ledger
 * is all that a successor needs.
 */
final class EarlyWithdrawals {
    private static final long LOOK_MICROS = 250_000;

    /** A child can fill for this long after its expiry, while it waits for the leader. */
    private static final long LEADER_GRACE_MICROS = 250_000;

    /** A venue's limit lets about this much of its rate through at once. */
    private static final long VENUE_BURST_MICROS = 1_000_000;

    /** Other orders need messages too. */
    private static final double VENUE_SHARE = 0.5;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final Decisions decisions;
    private final ToIntFunction<Order> distance;
    private final NavigableSet<Due> queue;
    private final CancelRate rate;
    private final Map<String, AtVenue> venues = new LinkedHashMap<>();
    private @Nullable Due rankedThrough;
    private @Nullable Crowd crowd;

    /** For the leader's sake, from any venue. */
    private long toWithdraw;

    private boolean looking;
    private boolean withdrawing;

    private record Ranked(Due due, int distance) {}

    private static final class AtVenue {
        final Queue<Ranked> farthest =
                new PriorityQueue<>(Comparator.comparingInt(Ranked::distance).reversed());
        long toWithdraw;

        /** Orders that the venue's own limit calls for go first, since they relieve the leader too. */
        boolean goesBefore(AtVenue other) {
            return (toWithdraw > 0) == (other.toWithdraw > 0)
                    ? farthest.element().distance > other.farthest.element().distance
                    : toWithdraw > 0;
        }
    }

    /** The queue is of the orders that will need a cancel when they expire. It is only read here. */
    EarlyWithdrawals(
            Proposals proposals,
            Liquidity liquidity,
            Time time,
            Decisions decisions,
            ToIntFunction<Order> distance,
            NavigableSet<Due> queue) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
        this.decisions = decisions;
        this.distance = distance;
        this.queue = queue;
        rate = new CancelRate(time);
    }

    /** Looks ahead from now on, for as long as the queue has orders. */
    void watch() {
        if (!looking && !queue.isEmpty()) {
            looking = true;
            time.after(LOOK_MICROS * 1_000, this::look);
        }
    }

    private void look() {
        looking = false;
        watch();
        plan();
        if (crowd == null || next() == null) {
            venues.values().forEach(venue -> venue.farthest.clear());
            rankedThrough = null;
        }
        if (crowd != null && !withdrawing) {
            withdrawing = true;
            decisions.endings.run(() -> {
                withdrawing = step();
                if (!withdrawing) {
                    rate.burstEnded();
                }
                return withdrawing;
            });
        }
    }

    /** Finds the most pressing crowd, and how many of it must go before the next look. */
    private void plan() {
        long now = time.wallMicros();
        // Withdrawals end a look ahead of the expiry, so that none is left to compete with it.
        long soon = now + 2 * LOOK_MICROS;
        CancelQueue atLeader = new CancelQueue(rate.measure(), LEADER_GRACE_MICROS, soon);
        long horizon = atLeader.horizonMicros(queue.size());
        Map<String, CancelQueue> atVenues = new LinkedHashMap<>();
        for (VenueTerms venue : proposals.ledger().desk().venues()) {
            CancelQueue cancels = new CancelQueue(
                    VENUE_SHARE * liquidity.gateway(venue.name()).messagesPerSec(), VENUE_BURST_MICROS, soon);
            atVenues.put(venue.name(), cancels);
            horizon = Math.max(horizon, cancels.horizonMicros(queue.size()));
        }
        for (Due due : queue.tailSet(new Due(now, Long.MAX_VALUE, null), false)) {
            if (due.atMicros() > horizon) {
                break;
            }
            atLeader.add(due);
            CancelQueue atVenue = atVenues.get(due.venue());
            if (atVenue != null) {
                atVenue.add(due);
            }
        }

        crowd = atLeader.worst();
        for (CancelQueue cancels : atVenues.values()) {
            Crowd there = cancels.worst();
            crowd = there != null && (crowd == null || there.surplus() > crowd.surplus()) ? there : crowd;
        }
        toWithdraw = surplus(atLeader);
        atVenues.forEach((name, cancels) -> at(name).toWithdraw = surplus(cancels));
    }

    private AtVenue at(String venue) {
        return venues.computeIfAbsent(venue, first -> new AtVenue());
    }

    private long surplus(CancelQueue cancels) {
        Crowd worst = cancels.worst();
        return worst != null && crowd != null && worst.overlaps(crowd) ? worst.surplus() : 0;
    }

    /** Ranks one more of the crowd or, once all are ranked, withdraws one. */
    private boolean step() {
        if (crowd == null) {
            return false;
        }
        Due unranked = rankedThrough == null || rankedThrough.compareTo(crowd.first()) < 0
                ? queue.ceiling(crowd.first())
                : queue.higher(rankedThrough);
        if (unranked != null && unranked.compareTo(crowd.last()) <= 0) {
            rankedThrough = unranked;
            at(Objects.requireNonNull(unranked.venue()))
                    .farthest
                    .add(new Ranked(unranked, distance.applyAsInt(proposals.order(unranked.order()))));
            return true;
        }
        AtVenue venue = next();
        if (venue != null) {
            Ranked head = venue.farthest.remove();
            if (queue.contains(head.due) && crowd.covers(head.due)) {
                withdrawUnlessNearer(head, venue);
            }
        }
        return venue != null;
    }

    private @Nullable AtVenue next() {
        AtVenue best = null;
        for (AtVenue venue : venues.values()) {
            boolean wanted = !venue.farthest.isEmpty() && (toWithdraw > 0 || venue.toWithdraw > 0);
            best = wanted && (best == null || venue.goesBefore(best)) ? venue : best;
        }
        return best;
    }

    private void withdrawUnlessNearer(Ranked ranked, AtVenue venue) {
        Order order = proposals.order(ranked.due.order());
        int away = distance.applyAsInt(order);
        if (away < ranked.distance) {
            venue.farthest.add(new Ranked(ranked.due, away));
        } else if (order.hold() != Hold.CHILD_CAP) {
            toWithdraw--;
            venue.toWithdraw--;
            decisions.endings.attend(order.number());
            proposals.propose(new Command.MarkHeld(order.number(), Hold.EXPIRING));
            rate.proposed();
            decisions.whenCommitted(rate::committed);
        }
    }
}
