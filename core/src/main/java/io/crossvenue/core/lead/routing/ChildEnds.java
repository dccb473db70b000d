package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.ChildEffects;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Moment;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import org.jspecify.annotations.Nullable;

/** Draws the lessons from the way that a child ended: for the book, for its listing's terms, and for its order. */
public record ChildEnds(
        Proposals proposals,
        Liquidity liquidity,
        OrderScheduler scheduler,
        Holds holds,
        ReservedPrices reserved,
        SteppingAside aside,
        ChildEffects effects,
        Time time) {
    private static final String INVALID = "invalid";
    /** A resting child that its venue drops sooner than this has failed, as if it had been rejected. */
    private static final long SHORT_LIFE_MICROS = 1_000_000;
    /** Up to here a cap stays exact, and the usual order logs nothing more. */
    private static final int FILLED_CHILDREN_COUNTED = 250;

    /** Call it once the ledger holds the child's end, and before its gateway forgets it. */
    public void ended(long number, Child child, Moment when) {
        Order order = proposals.order(number);
        if (!proposals.failures.careOf(order).routed()) {
            return;
        }
        effects.ended(order, child, when);
        if (!child.intent().resting()) {
            reserved.takerPassed(order, child.venue());
            if (child.filled() > 0) {
                liquidity.gateway(child).alarms().shownSizeWasThere();
            }
        }
        boolean steppedAside = aside.left(child.id());
        boolean asked = steppedAside || liquidity.gateway(child).cancelling(child.id());
        if (ChildEffects.stoppedAtOwn(child)) {
            aside.cancelledTheNewOrder(child.venue());
        } else if (child.reason().equals(INVALID)) {
            learnTerms(order, child, liquidity.bookOf(order, child));
        }
        if (!order.isFinal()) {
            OrderWork work = scheduler.workOf(order);
            if (steppedAside && work.move == null) {
                // Had the books shown anything worth taking, the child would have moved for it.
                work.sizeWithoutOffer += child.intent().size() - child.filled();
            }
            inform(order, work, child, asked, when.venueMicros());
        }
    }

    private void inform(Order order, OrderWork work, Child child, boolean asked, long venueMicros) {
        boolean withdrawn = child.intent().resting() && child.state() == ChildState.CANCELLED;
        long expiry = child.intent().expireMicros();
        boolean dropped = withdrawn && !asked && (expiry == 0 || venueMicros < expiry);
        boolean refused = child.state() == ChildState.REJECTED || child.state() == ChildState.LOST;
        boolean shortLived = child.filled() == 0 && child.endedAtMicros() - child.createdAtMicros() < SHORT_LIFE_MICROS;
        long deadline = child.intent().lastEntryMicros();
        if (refused && deadline != 0 && venueMicros >= deadline) {
            work.backoff.missedDeadline(child.venue(), time.nowNs());
        } else if (refused || (dropped && shortLived)) {
            work.backoff.failed(child.venue(), time.nowNs());
        } else if (child.state() != ChildState.ABANDONED) {
            work.backoff.taken(child.venue());
            holds.release(order, work);
        }
        if (order.stop() != null) {
            return;
        }
        work.roundOwed |=
                order.terms().options().workForMillis() == 0 && liquidity.costs.missedCarriedSize(order, child);
        boolean fellShort = !child.intent().resting() && child.state() == ChildState.CANCELLED;
        long cost =
                order.terms().yesSide().cost(Liquidity.ownChild(order, child).price());
        if (child.filled() > 0) {
            work.misses.filled(child.venue(), cost);
        } else if (fellShort && work.misses.missed(child, cost, time.nowNs()) && !ChildEffects.stoppedAtOwn(child)) {
            liquidity.gateway(child).alarms().shownSizeWasMissing(child.id());
        }
        // A venue's trouble must not use up an order's children.
        boolean trouble = refused || dropped || child.state() == ChildState.ABANDONED;
        if (trouble || ChildEffects.stoppedAtOwn(child)) {
            work.misses.mayHaveLeftSize(child.venue());
            work.bites.failed(child);
        }
        if (trouble || isProgress(order, child)) {
            proposals.propose(new OrderEdit.RaiseChildCap(order.number(), ""));
        }
        if (withdrawn || (asked && child.intent().resting() && child.state() == ChildState.ABANDONED)) {
            reserved.reserve(order, work, child);
        }
    }

    /** A large standing order takes each refill with a child of its own, and so do slices and icebergs. That is no churn, and must not pause it. */
    private static boolean isProgress(Order order, Child child) {
        return child.filled() > 0
                && !order.terms().immediate()
                && (order.children().size() > FILLED_CHILDREN_COUNTED
                        || order.terms().options().extra().worked());
    }

    private void learnTerms(Order order, Child child, @Nullable Book book) {
        String lesson = book == null ? "" : liquidity.learnFromReject(book, child.intent());
        if (!lesson.isEmpty()) {
            proposals.propose(new ShardCommand.Alert(
                    child.venue(),
                    "%s: %s rejected %s of %s at %s as invalid, so it now gets %s. Set the listing's terms with 'admin listing'."
                            .formatted(
                                    child.id(),
                                    child.venue(),
                                    Sizes.text(child.intent().size()),
                                    order.key().contract(),
                                    Dollars.priceText(child.intent().price()),
                                    lesson)));
        }
    }
}
