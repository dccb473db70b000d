package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.lead.expiry.Expiries.Due;
import io.crossvenue.core.lead.jobs.PacedJobs;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.NavigableSet;

/**
 * Has an order looked at sooner than {@link Expiries} would, if its child's cancel has a long way to go. Trips change, and
 * a standby knows none, so it looks ahead instead of setting a time for each order.
 */
final class DistantCancels {
    private static final long LOOK_NS = 25 * Time.MILLIS;
    private static final long LOOK_WHILE_ALL_ARE_NEAR_NS = 250 * Time.MILLIS;
    private static final Due BEFORE_ALL = new Due(Long.MIN_VALUE, 0, List.of());

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Time time;
    private final PacedJobs jobs;
    private final NavigableSet<Due> queue;
    private Due lookedThrough = BEFORE_ALL;
    private boolean looking;

    /** The queue is of the orders that will need a cancel when they expire. It is only read here. */
    DistantCancels(Proposals proposals, Liquidity liquidity, Time time, PacedJobs jobs, NavigableSet<Due> queue) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.time = time;
        this.jobs = jobs;
        this.queue = queue;
    }

    /** Looks ahead from now on, for as long as any order needs a cancel. */
    void watch() {
        if (!looking && !queue.isEmpty()) {
            looking = true;
            time.after(LOOK_NS, this::look);
        }
    }

    private void look() {
        long aheadMicros = proposals.ledger().desk().venues().stream()
                .mapToLong(venue -> liquidity.gateway(venue.name()).expiry().cancelAheadMicros())
                .max()
                .orElse(0);
        if (aheadMicros <= VenueExpiry.CANCEL_AHEAD_MICROS && !queue.isEmpty()) {
            time.after(LOOK_WHILE_ALL_ARE_NEAR_NS, this::look);
            return;
        }
        long throughMicros = time.latestMicros() + aheadMicros;
        lookedThrough = BEFORE_ALL;
        jobs.run(() -> step(throughMicros));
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
            jobs.attend(due.order());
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
