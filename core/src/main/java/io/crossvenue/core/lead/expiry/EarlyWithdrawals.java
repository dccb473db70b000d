package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.expiry.CancelQueue.Crowd;
import io.crossvenue.core.lead.expiry.Expiries.Due;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * On venues that take no expiry, withdraws orders ahead of time if more fall due together than the leader, or their venue,
 * could cancel at once. It begins as late as it can, with those farthest from the market. They go on taking,
 * and rest again if room returns. The hold in the ledger is all that a successor needs.
 */
final class EarlyWithdrawals {
    private static final long LOOK_MICROS = 250_000;

    /** Orders return only if they could stay for this long at that share of each rate, so that none goes to and fro. */
    private static final long RETURN_FOR_MICROS = 2_000_000;

    private static final double RETURN_SHARE = 0.5;
    private static final int LOOKS_PER_RETURN = 4;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final Decisions decisions;
    private final ToIntFunction<Order> distance;
    private final NavigableSet<Due> queue;
    private final IntSupplier cancelsInQueue;
    private final CancelRate rate;
    private final Map<String, AtVenue> venues = new LinkedHashMap<>();
    /** Each has the cancels that it would need if it returned. */
    private final NavigableSet<Due> withdrawn = new TreeSet<>();

    private @Nullable Due rankedThrough;
    private @Nullable Crowd crowd;

    /** Children, for the leader's sake, from any venue. */
    private long toWithdraw;

    private boolean looking;
    private boolean withdrawing;
    private boolean returning;
    private long looks;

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
            NavigableSet<Due> queue,
            IntSupplier cancelsInQueue) {
        this.cancelsInQueue = cancelsInQueue;
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
        this.decisions = decisions;
        this.distance = distance;
        this.queue = queue;
        rate = new CancelRate(time);
    }

    void follow(Order order) {
        long atMicros = order.terms().expireAtMicros();
        withdrawn.remove(new Due(atMicros, order.number(), List.of()));
        if (order.hold() == Hold.EXPIRING && order.stop() == null && !order.isFinal()) {
            List<String> leaving = Expiries.cancelsOf(order, null);
            withdrawn.add(new Due(atMicros, order.number(), leaving.isEmpty() ? venuesLeft(order) : leaving));
        }
    }

    /** Its size returns in one child, or in one for each venue if cash or a position splits it. */
    private static List<String> venuesLeft(Order order) {
        return order.children().stream()
                .filter(child -> child.intent().resting())
                .map(Child::venue)
                .distinct()
                .toList();
    }

    /** Looks ahead from now on, for as long as any order needs a cancel or is withdrawn. */
    void watch() {
        if (!looking && !(queue.isEmpty() && withdrawn.isEmpty())) {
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
        } else if (crowd == null && !returning && ++looks % LOOKS_PER_RETURN == 0 && roomForAll()) {
            returning = true;
            decisions.sweeps.run(() -> returning = returnNext());
        }
    }

    /** Whether some withdrawn orders have time left, and none would have to go again soon if they all rested. */
    private boolean roomForAll() {
        Due from = returnableAfter();
        Iterator<Due> resting = queue.tailSet(from, false).iterator();
        Iterator<Due> away = withdrawn.tailSet(from, false).iterator();
        if (!away.hasNext()) {
            return false;
        }
        int cancels = cancelsInQueue.getAsInt()
                + withdrawn.stream().mapToInt(due -> due.cancels().size()).sum();
        CancelForecast forecast = forecast(cancels, RETURN_SHARE, from.atMicros());
        Due one = nextOf(resting);
        Due other = nextOf(away);
        while ((one != null || other != null) && forecast.worst() == null) {
            if (one != null && (other == null || one.compareTo(other) < 0)) {
                forecast.add(one);
                one = nextOf(resting);
            } else {
                forecast.add(Objects.requireNonNull(other));
                other = nextOf(away);
            }
        }
        return forecast.worst() == null;
    }

    private boolean returnNext() {
        Due due = crowd == null ? withdrawn.higher(returnableAfter()) : null;
        if (due != null) {
            decisions.sweeps.attend(due.order());
            proposals.propose(new OrderEdit.MarkHeld(due.order(), null));
        }
        return due != null;
    }

    private Due returnableAfter() {
        return new Due(time.wallMicros() + RETURN_FOR_MICROS, Long.MAX_VALUE, List.of());
    }

    private static @Nullable Due nextOf(Iterator<Due> dues) {
        return dues.hasNext() ? dues.next() : null;
    }

    private CancelForecast forecast(int cancels, double share, long soonMicros) {
        Map<String, Double> venuesPerSec = new LinkedHashMap<>();
        for (VenueTerms venue : proposals.ledger().desk().venues()) {
            venuesPerSec.put(venue.name(), liquidity.gateway(venue.name()).messagesPerSec());
        }
        return new CancelForecast(cancels, rate.measure(), venuesPerSec, share, soonMicros);
    }

    /** Finds the most pressing crowd, and how many of it must go before the next look. */
    private void plan() {
        long now = time.wallMicros();
        // Withdrawals end a look ahead of the expiry, so that none is left to compete with it.
        CancelForecast forecast = forecast(cancelsInQueue.getAsInt(), 1, now + 2 * LOOK_MICROS);
        for (Due due : queue.tailSet(new Due(now, Long.MAX_VALUE, List.of()), false)) {
            if (due.atMicros() > forecast.horizonMicros) {
                break;
            }
            forecast.add(due);
        }
        crowd = forecast.worst();
        toWithdraw = surplus(forecast.atLeader);
        forecast.atVenues.forEach((name, cancels) -> at(name).toWithdraw = surplus(cancels));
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
            Ranked ranked = new Ranked(unranked, distance.applyAsInt(proposals.order(unranked.order())));
            unranked.cancels().stream()
                    .distinct()
                    .forEach(venue -> at(venue).farthest.add(ranked));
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
            for (String name : Expiries.cancelsOf(order, order.hold())) {
                toWithdraw--;
                at(name).toWithdraw--;
                rate.proposed();
                decisions.whenCommitted(rate::committed);
            }
            decisions.endings.attend(order.number());
            proposals.propose(new OrderEdit.MarkHeld(order.number(), Hold.EXPIRING));
        }
    }
}
