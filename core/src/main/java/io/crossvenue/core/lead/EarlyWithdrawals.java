package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.Expiries.Due;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws orders ahead of their expiry if more fall due together than could be cancelled within a second of it. It
 * begins as late as it can, with those farthest from the market. The hold in the ledger is all that a successor needs.
 */
final class EarlyWithdrawals {
    private static final long GRACE_MICROS = 1_000_000;
    private static final long LOOK_MICROS = 250_000;

    /** A busy leader on a slow machine manages about 2,600. */
    private static final int LEADER_PER_SEC = 2_000;

    /** Children are not spread as the venues' limits are, and other orders need messages too. */
    private static final double VENUE_SHARE = 0.5;

    private final Proposals proposals;
    private final Time time;
    private final PacedJobs jobs;
    private final ToIntFunction<Order> distance;
    private final int shards;
    private final NavigableSet<Due> queue;
    private final Queue<Ranked> farthest =
            new PriorityQueue<>(Comparator.comparingInt(Ranked::distance).reversed());

    private @Nullable Due rankedThrough;
    private @Nullable Crowd crowd;
    private long toWithdraw;
    private boolean looking;
    private boolean withdrawing;

    private record Ranked(Due due, int distance) {}

    /** Orders whose cancels would queue behind each other, and how many of them must go before the next look. */
    private record Crowd(Due first, Due last, long surplus) {}

    /** The queue is of the orders that have neither expired nor been withdrawn. It is only read here. */
    EarlyWithdrawals(
            Proposals proposals,
            Time time,
            PacedJobs jobs,
            ToIntFunction<Order> distance,
            int shards,
            NavigableSet<Due> queue) {
        this.proposals = proposals;
        this.time = time;
        this.jobs = jobs;
        this.distance = distance;
        this.shards = shards;
        this.queue = queue;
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
        crowd = mostPressing();
        toWithdraw = crowd == null ? 0 : crowd.surplus;
        if (crowd == null || farthest.isEmpty()) {
            farthest.clear();
            rankedThrough = null;
        }
        if (crowd != null && !withdrawing) {
            withdrawing = true;
            jobs.run(() -> {
                withdrawing = step();
                return withdrawing;
            });
        }
    }

    private @Nullable Crowd mostPressing() {
        long gapMicros = (long) Math.ceil(1e6 / cancelsPerSec());
        long allMicros = queue.size() * gapMicros;
        if (allMicros <= GRACE_MICROS) {
            return null;
        }
        long now = time.wallMicros();
        // Withdrawals end a look ahead of the expiry, so that none is left to compete with it.
        long soon = now + 2 * LOOK_MICROS;
        Crowd worst = null;
        Due first = null;
        long cancelledAt = 0;
        for (Due due : queue.tailSet(new Due(now, Long.MAX_VALUE), false)) {
            if (due.atMicros() > soon + allMicros) {
                break;
            }
            if (first == null || due.atMicros() >= cancelledAt) {
                first = due;
                cancelledAt = due.atMicros();
            }
            cancelledAt += gapMicros;
            long lateMicros = cancelledAt - due.atMicros() - GRACE_MICROS;
            long surplus = (lateMicros - Math.max(0, first.atMicros() - soon)) / gapMicros;
            if (surplus > (worst == null ? 0 : worst.surplus)) {
                worst = new Crowd(first, due, surplus);
            }
        }
        return worst;
    }

    private double cancelsPerSec() {
        long messages = proposals.ledger().desk().venues().stream()
                .mapToLong(VenueTerms::messagesPerSec)
                .sum();
        return Math.max(1, Math.min(LEADER_PER_SEC, VENUE_SHARE * messages / shards));
    }

    /** Ranks one more of the crowd or, once all are ranked, withdraws one. */
    private boolean step() {
        if (crowd == null || toWithdraw == 0) {
            return false;
        }
        Due next = rankedThrough == null || rankedThrough.compareTo(crowd.first) < 0
                ? queue.ceiling(crowd.first)
                : queue.higher(rankedThrough);
        if (next != null && next.compareTo(crowd.last) <= 0) {
            rankedThrough = next;
            farthest.add(new Ranked(next, distance.applyAsInt(proposals.order(next.order()))));
            return true;
        }
        Ranked head = farthest.poll();
        if (head != null
                && queue.contains(head.due)
                && head.due.atMicros() >= crowd.first.atMicros()
                && head.due.atMicros() <= crowd.last.atMicros()) {
            withdrawUnlessNearer(head);
        }
        return head != null;
    }

    private void withdrawUnlessNearer(Ranked ranked) {
        Order order = proposals.order(ranked.due.order());
        int away = distance.applyAsInt(order);
        if (away < ranked.distance) {
            farthest.add(new Ranked(ranked.due, away));
        } else if (order.stop() != null) {
            toWithdraw--;
        } else if (order.hold() != Hold.CHILD_CAP) {
            toWithdraw--;
            jobs.attend(order.number());
            proposals.propose(new Command.MarkHeld(order.number(), Hold.EXPIRING));
        }
    }
}
