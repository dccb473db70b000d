package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import org.jspecify.annotations.Nullable;

/** Keeps the reason that an open order shows true. */
record Holds(Proposals proposals, Liquidity liquidity, Time time) {
    /** An order shows why it rests nowhere once that has lasted this long. */
    private static final long HOLD_AFTER_NS = 200 * Time.MILLIS;
    /** A venue that is only busy is given longer, so that a burst of orders adds no commands to the log. */
    private static final long BUSY_AFTER_NS = 2_000 * Time.MILLIS;

    /** Some of the order has found no place. */
    void unplaced(Order order, OrderWork work, Hold why) {
        if (work.unplacedSinceNs == OrderWork.NEVER) {
            work.unplacedSinceNs = time.nowNs();
        } else if (time.nowNs() - work.unplacedSinceNs >= (why == Hold.VENUES_BUSY ? BUSY_AFTER_NS : HOLD_AFTER_NS)) {
            show(order, why);
        }
    }

    /** The order has size to place, and may have no more children. */
    void capped(Order order, OrderWork work) {
        // Each child that ends lifts the hold for a moment, and may be given back. Only a whole new cap is news.
        int cap = proposals.ledger().desk().limitsOf(order.key().trader()).childrenCap();
        boolean news = work.alertedCap == 0 || order.childrenMax() - work.alertedCap >= cap;
        if (show(order, Hold.CHILD_CAP) && news) {
            work.alertedCap = order.childrenMax();
            proposals.propose(new ShardCommand.Alert(
                    "router",
                    "%s: is paused at its cap of %d children. See why with 'explain', then cancel it or use 'admin resume'."
                            .formatted(order.id(), order.childrenMax())));
        }
    }

    /** Nothing of the order waits for a place any more. */
    void release(Order order, OrderWork work) {
        work.unplacedSinceNs = OrderWork.NEVER;
        show(order, halt(order));
    }

    /** The order has sent a child to rest. If it was withdrawn ahead of its expiry, this child's venue will end it. */
    void rested(Order order) {
        if (order.hold() == Hold.EXPIRING) {
            proposals.propose(new OrderEdit.MarkHeld(order.number(), null));
        }
    }

    /** Shows that a child rests on a halted venue, unless the order shows why some of it rests nowhere. */
    void followHalts(Order order) {
        Hold shown = order.hold();
        if (shown == null
                || shown == Hold.ON_HALTED_VENUE
                || shown == Hold.CANCEL_AWAITS_HALTED_VENUE
                || (shown == Hold.CHILD_CAP && !order.atChildCap())) {
            show(order, halt(order));
        }
    }

    /** Withdraws an order that may have expired. It is not ended, since the faster clock may be the wrong one. */
    void followClocks(Order order) {
        if (order.terms().expireAtMicros() == 0 || order.stop() != null) {
            return;
        }
        if (order.terms().expiredAt(time.latestMicros())) {
            show(order, Hold.CLOCKS_DISAGREE);
        } else if (order.hold() == Hold.CLOCKS_DISAGREE) {
            proposals.propose(new OrderEdit.MarkHeld(order.number(), null));
        }
    }

    private @Nullable Hold halt(Order order) {
        for (Child child : order.unsettledChildren()) {
            Book book = child.intent().resting() && !child.state().ended() ? liquidity.bookOf(order, child) : null;
            if (book != null && order.stop() != null && liquidity.halted(book)) {
                return Hold.CANCEL_AWAITS_HALTED_VENUE;
            } else if (book != null && book.halted()) {
                // Only the feed tells when a halt ends, and nothing else would wake an order that rests quietly.
                return Hold.ON_HALTED_VENUE;
            }
        }
        return null;
    }

    private boolean show(Order order, @Nullable Hold why) {
        Order latest = proposals.order(order.number());
        boolean staysWithdrawn = latest.stop() == null
                && (latest.hold() == Hold.CLOCKS_DISAGREE
                        || (latest.hold() == Hold.EXPIRING && why != Hold.CLOCKS_DISAGREE));
        return !staysWithdrawn
                && latest.hold() != why
                && proposals.propose(new OrderEdit.MarkHeld(order.number(), why));
    }
}
