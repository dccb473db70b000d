package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.ClaimPriority;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.plan.Offer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shares of orders that wait instead of paying more: for a doubt to be settled, or for a venue that is busy or slow.
 * Each claims what it will take, so that waiting loses it nothing to later orders. It is planned anew at each look.
 */
final class WaitingShares {
    /** A feed settles a doubt well within this. It only bounds a run of new doubts. */
    private static final long DOUBT_NS = 2_000 * Time.MILLIS;

    private static final long LOOK_NS = 3 * Time.MILLIS;
    /** Each time this many more orders wait, they all look less often, so that looking never fills the thread. */
    private static final int WAITING_PER_LOOK = 30;

    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final Time time;
    private boolean lookIsDue;

    /** One order's wait, from its first look to its last. */
    static final class Share {
        private final long order;
        private final long sinceNs;

        private long doubtsSinceNs = OrderWork.NEVER;
        private boolean waits;
        private boolean doubts;

        Share(long order, long sinceNs) {
            this.order = order;
            this.sinceNs = sinceNs;
        }
    }

    WaitingShares(Liquidity liquidity, OrderScheduler scheduler, Time time) {
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        this.time = time;
    }

    /** How many orders have a share that waits. */
    int waiting() {
        return liquidity.queues.waiting.size();
    }

    /** Whether a share of the order began to wait less than this long ago. */
    boolean young(OrderWork work, long ageNs) {
        return work.share != null && time.nowNs() - work.share.sinceNs < ageNs;
    }

    /** Call it before each decision. The wait goes on only if that decision asks for it again. */
    void suspend(Order order, OrderWork work) {
        if (work.share != null) {
            work.share.waits = false;
            work.share.doubts = false;
            liquidity.own(order.key().contract()).release(owner(order));
            liquidity.queues.leaveAll(order.number());
        }
    }

    /** Call it after each decision. */
    void endUnlessRenewed(OrderWork work) {
        if (work.share != null && !work.share.waits) {
            liquidity.queues.waiting.remove(work.share.order);
            work.share = null;
        } else if (work.share != null && !work.share.doubts) {
            work.share.doubtsSinceNs = OrderWork.NEVER;
        }
        if (work.share == null && work.waits.isEmpty()) {
            work.turn = null;
        }
    }

    /** The turn by which the order doubts others' claims. It is null if there is nothing to doubt, or no time for it. */
    @Nullable
    ClaimPriority doubting(Order order, OrderWork work) {
        if (work.turn == null) {
            work.turn = liquidity.turn(order);
        }
        long sinceNs = work.share == null ? OrderWork.NEVER : work.share.doubtsSinceNs;
        return liquidity.mayHaveDoubts(order)
                        && work.waitLeftNs(order, time) > 0
                        && (sinceNs == OrderWork.NEVER || time.nowNs() - sinceNs < DOUBT_NS)
                ? work.turn
                : null;
    }

    /** Keeps what the order will take if the size in doubt is not there. */
    void awaitDoubts(Order order, OrderWork work, List<Offer> fallback) {
        Share share = lookAgain(order, work);
        share.doubts = true;
        if (share.doubtsSinceNs == OrderWork.NEVER) {
            share.doubtsSinceNs = time.nowNs();
        }
        fallback.forEach(leg -> liquidity.claim(owner(order), work.turn, order, leg));
    }

    /** Keeps a leg whose venue cannot take a child yet. Only an order with nothing else to take waits behind it. */
    void awaitVenue(Order order, OrderWork work, Offer leg) {
        lookAgain(order, work);
        liquidity.claim(owner(order), null, order, leg);
        liquidity.queues.join(leg.venue(), order.number());
    }

    /** Has the order looked at again soon, for a change that nothing announces. */
    Share lookAgain(Order order, OrderWork work) {
        Share share = work.share;
        if (share == null) {
            share = new Share(order.number(), time.nowNs());
            work.share = share;
            liquidity.queues.waiting.add(share.order);
        }
        share.waits = true;
        long lookNs = LOOK_NS * (1 + waiting() / WAITING_PER_LOOK);
        long leftNs = work.waitLeftNs(order, time);
        if (leftNs > 0 && leftNs < lookNs) {
            scheduler.later(order, work, leftNs);
        }
        if (!lookIsDue) {
            lookIsDue = true;
            time.after(lookNs, this::look);
        }
        return share;
    }

    /** All look together, oldest first, so that size which has come free goes to the order that has waited longest. */
    private void look() {
        lookIsDue = false;
        List.copyOf(liquidity.queues.waiting).forEach(scheduler::now);
    }

    private static String owner(Order order) {
        return order.id() + "/waiting";
    }
}
