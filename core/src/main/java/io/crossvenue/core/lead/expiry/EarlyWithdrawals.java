package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.gateway.ReservedCancels;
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
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * On venues that take no expiry, withdraws orders ahead of time if more fall due together than the leader, or their venue,
 * could cancel at once. It begins as late as it can, with those farthest from the market. They go on taking,
 * and rest again if room returns. The hold in the ledger is all that a successor needs.
 */
final class EarlyWithdrawals {
    private static final long LOOK_MICROS = ReservedCancels.NOTICE_MICROS / 2;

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
    private final Bottleneck leader = new Bottleneck(due -> true);
    private final Map<String, Bottleneck> venues = new LinkedHashMap<>();
    /** Each has the cancels that it would need if it returned. */
    private final NavigableSet<Due> withdrawn = new TreeSet<>();

    private boolean crowded;
    private boolean looking;
    private boolean withdrawing;
    private boolean returning;
    private long looks;

    private record Ranked(Due due, int distance) {}

    /** The leader or a venue. Each has its own most pressing crowd, and a number of its children that must go before the next look. */
    private final class Bottleneck {
        final Predicate<Due> passes;
        final Queue<Ranked> farthest =
                new PriorityQueue<>(Comparator.comparingInt(Ranked::distance).reversed());

        @Nullable
        Crowd crowd;

        @Nullable
        Due rankedThrough;

        long toWithdraw;

        Bottleneck(Predicate<Due> passes) {
            this.passes = passes;
        }

        void plan(@Nullable Crowd worst) {
            if (worst == null || crowd == null || !worst.overlaps(crowd) || farthest.isEmpty()) {
                farthest.clear();
                rankedThrough = null;
            }
            crowd = worst;
            toWithdraw = worst == null ? 0 : worst.surplus();
        }

        /** Ranks one more of the crowd or, once all are ranked, withdraws one. Returns false if there is nothing to do. */
        boolean step() {
            if (crowd == null || toWithdraw <= 0) {
                return false;
            }
            Due unranked = rankedThrough == null || rankedThrough.compareTo(crowd.first()) < 0
                    ? queue.ceiling(crowd.first())
                    : queue.higher(rankedThrough);
            if (unranked != null && unranked.compareTo(crowd.last()) <= 0) {
                rankedThrough = unranked;
                if (passes.test(unranked)) {
                    farthest.add(new Ranked(unranked, distance.applyAsInt(proposals.order(unranked.order()))));
                }
                return true;
            }
            Ranked head = farthest.poll();
            if (head != null && queue.contains(head.due) && crowd.covers(head.due)) {
                withdrawUnlessNearer(head, this);
            }
            return head != null;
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
        if (crowded && !withdrawing) {
            withdrawing = true;
            decisions.endings.run(() -> {
                withdrawing = step();
                if (!withdrawing) {
                    rate.burstEnded();
                }
                return withdrawing;
            });
        } else if (!crowded && !returning && ++looks % LOOKS_PER_RETURN == 0 && roomForAll()) {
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
        Due due = crowded ? null : withdrawn.higher(returnableAfter());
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

    private void plan() {
        long now = time.wallMicros();
        // Withdrawals end a look ahead of the expiry, so that none is left to compete with it.
        CancelForecast forecast = forecast(cancelsInQueue.getAsInt(), 1, now + ReservedCancels.NOTICE_MICROS);
        for (Due due : queue.tailSet(new Due(now, Long.MAX_VALUE, List.of()), false)) {
            if (due.atMicros() > forecast.horizonMicros) {
                break;
            }
            forecast.add(due);
        }
        crowded = forecast.worst() != null;
        leader.plan(forecast.atLeader.worst());
        forecast.atVenues.forEach((name, cancels) -> at(name).plan(cancels.worst()));
    }

    private Bottleneck at(String venue) {
        return venues.computeIfAbsent(
                venue, first -> new Bottleneck(due -> due.cancels().contains(venue)));
    }

    /** Orders that a venue's own limit calls for go first, since they relieve the leader too. */
    private boolean step() {
        return venues.values().stream().anyMatch(Bottleneck::step) || leader.step();
    }

    private void withdrawUnlessNearer(Ranked ranked, Bottleneck from) {
        Order order = proposals.order(ranked.due.order());
        int away = distance.applyAsInt(order);
        if (away < ranked.distance) {
            from.farthest.add(new Ranked(ranked.due, away));
        } else if (order.hold() != Hold.CHILD_CAP) {
            for (String name : Expiries.cancelsOf(order, order.hold())) {
                leader.toWithdraw--;
                at(name).toWithdraw--;
                rate.proposed();
                decisions.whenCommitted(rate::committed);
            }
            decisions.endings.attend(order.number());
            proposals.propose(new OrderEdit.MarkHeld(order.number(), Hold.EXPIRING));
        }
    }
}
