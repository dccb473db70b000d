package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.lead.expiry.Expiries.Due;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.NavigableSet;

/**
 * Has an order looked at sooner than {@link Expiries} would, if its child's cancel has a long way to go or the leader is late. Trips change, and
 * a standby knows none, so it looks ahead instead of setting a time for each order.
 */
final class DistantCancels {
    private static final long LOOK_NS = 25 * Time.MILLIS;
    private static final long LOOK_WHILE_ALL_ARE_NEAR_NS = 250 * Time.MILLIS;
    private static final Due BEFORE_ALL = new Due(Long.MIN_VALUE, 0, List.of());

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final Decisions decisions;
    private final Lateness lateness;
    private final NavigableSet<Due> queue;
    private Due lookedThrough = BEFORE_ALL;
    private boolean looking;
    private boolean timingACommit;

    /** The queue is of the orders that will need a cancel when they expire. It is only read here. */
    DistantCancels(Proposals proposals, Liquidity liquidity, Time time, Decisions decisions, NavigableSet<Due> queue) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
        this.decisions = decisions;
        lateness = new Lateness(time);
        this.queue = queue;
    }

    /** Looks ahead from now on, for as long as any order needs a cancel. */
    void watch() {
        if (!looking && !queue.isEmpty()) {
            looking = true;
            lookAfter(LOOK_NS);
        }
    }

    /** An order is about to have its children cancelled for its expiry. */
    void timeTheCommit() {
        if (!timingACommit) {
            timingACommit = true;
            long beganNs = time.nowNs();
            decisions.whenCommitted(() -> {
                timingACommit = false;
                lateness.done(beganNs);
            });
        }
    }

    private void lookAfter(long delayNs) {
        long dueNs = time.nowNs() + delayNs;
        time.after(delayNs, () -> {
            lateness.done(dueNs);
            look();
        });
    }

    private void look() {
        proposals
                .ledger()
                .desk()
                .venues()
                .forEach(venue -> liquidity.gateway(venue.name()).expiry().allowForLateness(lateness::marginMicros));
        long aheadMicros = proposals.ledger().desk().venues().stream()
                .mapToLong(venue -> liquidity.gateway(venue.name()).expiry().cancelAheadMicros())
                .max()
                .orElse(0);
        if (aheadMicros <= VenueExpiry.CANCEL_AHEAD_MICROS && !queue.isEmpty()) {
            lookAfter(LOOK_WHILE_ALL_ARE_NEAR_NS);
            return;
        }
        long throughMicros = time.latestMicros() + aheadMicros;
        lookedThrough = BEFORE_ALL;
        decisions.endings.run(() -> step(throughMicros));
    }

    private boolean step(long throughMicros) {
        Due due = queue.higher(lookedThrough);
        if (due == null || due.atMicros() > throughMicros) {
            looking = false;
            watch();
            return false;
        }
        lookedThrough = due;
        Order order = proposals.order(due.order());
        if (order.unsettledChildren().stream().anyMatch(child -> needsCancel(order, child))) {
            decisions.endings.attend(due.order());
            timeTheCommit();
        }
        return true;
    }

    private boolean needsCancel(Order order, Child child) {
        Gateway gateway = liquidity.gateway(child);
        return child.intent().resting()
                && !child.intent().expiresInTime()
                && !gateway.cancelling(child.id())
                && gateway.expiry().cancelAheadMicros() > VenueExpiry.CANCEL_AHEAD_MICROS
                && gateway.expiry().cancelDue(order);
    }
}
