package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.ClaimSweep;
import io.crossvenue.core.market.Moment;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;

/** Keeps track of what each child has done to its venue's book, for as long as the feed may not show that. */
public final class ChildEffects {
    private final Liquidity liquidity;
    private final ClaimSweep sweep = new ClaimSweep();

    public ChildEffects(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    public void proposed(Order order, Child child) {
        OwnBook desks = liquidity.strangers.meetAt(order, child.venue()) ? null : willChange(order, child);
        liquidity.opened(order, child);
        OwnBook book = desks == null ? bookOf(order, child) : desks;
        liquidity.costs.proposed(order, child);
        Book listed = child.intent().resting() ? liquidity.bookOf(order, child) : null;
        if (listed != null) {
            Own ours = Liquidity.ownChild(order, child);
            book.joinsQueue(ours, listed.side(ours.side()).sizeAt(ours.price()));
            book.markJoining(ours, child.atRisk());
            noteLookAlike(listed, ours, child.atRisk());
        }
    }

    /** If the level already shows what the desk will have there, other firms' size would pass for the new child. */
    private void noteLookAlike(Book book, Own ours, long size) {
        long shown = book.side(ours.side()).sizeAt(ours.price());
        if (shown == liquidity.own(book).contract().restingSize(ours.venue(), ours.side(), ours.price())
                && liquidity.others.size(book, ours.side(), ours.price(), shown + size) > 0) {
            liquidity.others.lookAlikes.othersHad(book, ours.side(), ours.price(), shown);
        }
    }

    /**
     * A new leader takes over an open child. If the last one was waiting to hear that it had come, gone or shrunk, its
     * size is in doubt until its venue says so.
     */
    public void inherited(Order order, Child child, boolean cancelling) {
        liquidity.opened(order, child);
        liquidity.others.sentBeforeTerm(order, child);
        if (!child.intent().resting()) {
            return;
        }
        OwnBook book = bookOf(order, child);
        Own ours = Liquidity.ownChild(order, child);
        if (child.state() == ChildState.PENDING) {
            book.markJoining(ours, child.atRisk());
        }
        long less = child.intent().size() - child.intent().leastSize();
        if (cancelling) {
            book.markLeaving(leaving(child), ours, child.atRisk(), Long.MIN_VALUE);
        } else if (less > 0) {
            book.markLeaving(shrinking(child), ours, less, Long.MIN_VALUE);
        }
    }

    /** A taker's claims end once the feed has passed its arrival, so that no order waits for its acknowledgement. */
    public void sent(Order order, Child child) {
        if (!child.intent().resting()) {
            Gateway gateway = liquidity.gateway(child);
            bookOf(order, child)
                    .arrives(child.id(), new Moment(gateway.firstArrivalMicros(), gateway.usualLastArrivalMicros()));
        }
    }

    /** The child's venue has told of it for the first time, and it is open. */
    public void acknowledged(Order order, Child child, Moment when) {
        if (child.intent().resting()) {
            OwnBook book = bookOf(order, child);
            book.resize(Liquidity.ownChild(order, child), child.atRisk());
            book.heardOf(Liquidity.ownChild(order, child));
            book.arrives(child.id(), when);
            liquidity.restingSizes.acknowledged(order, child);
            liquidity.gateway(child).funds().answered(child.id());
        }
    }

    /** Its venue has long been silent on the child, so what the feed shows at its price may be other firms'. */
    public void unacknowledged(Order order, Child child) {
        if (child.intent().resting() && child.state() == ChildState.PENDING) {
            bookOf(order, child).markUnheard(Liquidity.ownChild(order, child));
        }
    }

    /** Its venue does not have the child, so none of the size at its price is the child's. It keeps that price. */
    public void absent(Order order, Child child) {
        if (child.intent().resting()) {
            OwnBook book = bookOf(order, child);
            Own ours = Liquidity.ownChild(order, child);
            book.resize(ours, 0);
            book.heardOf(ours);
            book.release(child.id());
            book.release(leaving(child));
        }
    }

    /** Call it after each report about a child that was open, and before {@link #ended}. */
    public void filled(Order order, Child before, Child after, Moment when) {
        if (!after.intent().resting()) {
            return;
        }
        OwnBook book = bookOf(order, after);
        Own ours = Liquidity.ownChild(order, after);
        long size = after.filled() - before.filled();
        book.toldOfFills(ours, size, after.state() == ChildState.FILLED, when.venueMicros());
        boolean markedAtItsEnd = after.state() == ChildState.FILLED && after.settled();
        if (size > 0 && !markedAtItsEnd) {
            markLeft(book, ours, size, when, true);
            book.reached(ours);
        }
    }

    /** Call it last for each report about a child that was open. Only an answer with no news shows that the feed misleads. */
    public void reported(Order order, Child before, Child after, Moment when) {
        Book listed = after.intent().resting() ? liquidity.bookOf(order, after) : null;
        if (listed == null) {
            return;
        }
        OwnBook book = liquidity.own(order.key().contract()).holding(after.id(), after.venue());
        Own ours = Liquidity.ownChild(order, after);
        if (book.has(ours)) {
            book.accountedFor(ours, after.intent().expireMicros(), when.venueMicros());
        }
        boolean traded = after.filled() > before.filled();
        if (traded) {
            book.forgetOthers(ours.side().opposite(), ours.price());
        }
        if (traded || after.state().ended() || when.exact()) {
            book.doubtShortfall(listed, ours.side(), ours.price());
        }
    }

    /** The feed may show that a resting child is smaller before its venue confirms that. */
    public void reducing(Order order, Child child, long toSize) {
        long less = child.intent().size() - toSize;
        willChange(order, child)
                .markLeaving(
                        shrinking(child),
                        Liquidity.ownChild(order, child),
                        less,
                        liquidity.gateway(child).firstArrivalMicros());
    }

    public void reduced(Order order, Child before, Child after) {
        OwnBook book = bookOf(order, after);
        Moment byNow = new Moment(liquidity.gateway(after).firstArrivalMicros(), false);
        markLeft(book, Liquidity.ownChild(order, after), before.atRisk() - after.atRisk(), byNow, false);
        book.release(shrinking(after));
    }

    /** The feed may show that a resting child has gone before its venue confirms the cancel. */
    public void cancelling(Order order, Child child) {
        if (child.intent().resting() && !child.state().ended()) {
            OwnBook book = willChange(order, child);
            Own ours = Liquidity.ownChild(order, child);
            long size = Math.min(child.atRisk(), book.sizeOf(ours)); // An absent child has none there.
            book.markLeaving(
                    leaving(child), ours, size, liquidity.gateway(child).firstArrivalMicros());
        }
    }

    /** Its venue has expired the resting child. It leaves the book now, though its end may wait for its turn in the log. */
    public void expired(Order order, Child child, long venueMicros) {
        leftBook(order, child, child.atRisk(), new Moment(venueMicros, true), venueMicros);
    }

    public void ended(Order order, Child child, Moment told) {
        OwnBook book = bookOf(order, child);
        if (child.intent().resting()) {
            long size = switch (child.state()) {
                case CANCELLED -> child.intent().size() - child.filled();
                case FILLED -> book.sizeOf(Liquidity.ownChild(order, child));
                default -> 0;
            };
            leftBook(order, child, size, told, child.endedAtMicros());
        } else {
            takerEnded(book, order, child, told);
        }
        liquidity.costs.ended(order, child);
        sweep.childEnded(book, liquidity.feed(child.venue()));
    }

    private void takerEnded(OwnBook book, Order order, Child child, Moment told) {
        Own ours = Liquidity.ownChild(order, child);
        Moment arrival = book.arrival(child.id());
        Moment when = arrival == null ? told : told.notBefore(arrival.earliestMicros());
        if (child.itemised() == child.filled()) {
            fillsKnown(order, child, when);
        } else {
            book.arrives(child.id(), when);
        }
        if (stoppedAtOwn(child)) {
            book.stoppedAtOwn(ours.side(), ours.price());
        } else if (child.state() == ChildState.CANCELLED) {
            book.markGone(ours.side(), ours.price(), fellShortMicros(child, when));
            book.doubtOvertakers(ours.side(), ours.price(), when.venueMicros());
        }
        liquidity.closed(order, child);
    }

    /** An answer does not say when a child ended. It is taken to have had a usual trip, or size that is back since would be hidden. */
    private long fellShortMicros(Child child, Moment when) {
        Gateway gateway = liquidity.gateway(child);
        long ageMicros = Math.abs(child.endedAtMicros() - child.createdAtMicros());
        long usualMicros =
                gateway.firstArrivalMicros() - ageMicros + gateway.timing().usualRoundTripNs() / 1_000;
        return when.exact()
                ? when.venueMicros()
                : Math.min(when.venueMicros(), Math.max(when.earliestMicros(), usualMicros));
    }

    /** Whether its venue ended a taker because it had reached one of the desk's resting children. */
    public static boolean stoppedAtOwn(Child child) {
        return !child.intent().resting() && child.reason().equals("self-trade");
    }

    /** All the fills of a taker that has ended are known, so they take the place of its claims. Its end may have come first. */
    public void fillsKnown(Order order, Child taker, Moment when) {
        OwnBook book = bookOf(order, taker);
        markFills(book, order, taker, when);
        book.release(taker.id());
    }

    /** A child that has {@link #expired} comes here again at its end, and its size must be marked only once. */
    private void leftBook(Order order, Child child, long size, Moment when, long endedAtMicros) {
        Own ours = Liquidity.ownChild(order, child);
        OwnBook book = bookOf(order, child);
        if (book.has(ours)) {
            // After a reduction that was never confirmed, the venue may have had less.
            boolean sizeKnown = child.intent().leastSize() == child.intent().size();
            markLeft(book, ours, size, when, sizeKnown);
            if (child.state() != ChildState.FILLED && isOfCustomer(order, child)) {
                // Takers should not go for it either. What has filled may be hidden already, as a taker's claim.
                markLeft(liquidity.own(order.key().contract()).on(child.venue()), ours, size, when, sizeKnown);
            }
            if (size > 0 || child.filled() > 0) {
                book.joinedBy(ours, when);
            }
            liquidity.closed(order, child);
            liquidity.restingSizes.ended(order, child, endedAtMicros);
        }
        book.release(child.id());
        book.heardOf(ours);
        book.release(leaving(child));
        book.release(shrinking(child));
    }

    /**
     * Size that has left a resting child stays on the feed for a while, where it must not pass for another firm's.
     *
     * @param sizeKnown if not, less may have left
     */
    private static void markLeft(OwnBook book, Own ours, long size, Moment when, boolean sizeKnown) {
        if (size > 0) {
            book.markLeft(ours, size, new Moment(when.venueMicros(), when.exact() && sizeKnown));
        }
    }

    /** A child takes the best size that there is, which may not be the size that it had claimed. */
    private static void markFills(OwnBook book, Order order, Child child, Moment when) {
        long left = child.filled();
        for (int i = order.fills().size() - 1; i >= 0 && left > 0; i--) {
            Fill fill = order.fills().get(i);
            if (fill.childId().equals(child.id())) {
                left -= fill.size();
                boolean timed = fill.venueAtMicros() != 0 && fill.venueAtMicros() <= when.venueMicros();
                book.markTaken(
                        order.terms().yesSide(),
                        order.terms().outcome().price(fill.price(), Outcome.YES),
                        fill.size(),
                        timed ? new Moment(fill.venueAtMicros(), true) : when);
            }
        }
    }

    /** Notes what other firms have at the price of a resting child that is about to come, go or shrink. */
    private OwnBook willChange(Order order, Child child) {
        OwnBook book = bookOf(order, child);
        Book listed = child.intent().resting() ? liquidity.bookOf(order, child) : null;
        if (listed != null && !isOfCustomer(order, child)) {
            Own ours = Liquidity.ownChild(order, child);
            book.willChange(listed, ours.side().opposite(), ours.price());
        }
        return book;
    }

    private boolean isOfCustomer(Order order, Child child) {
        return liquidity.own(order.key().contract()).isOfCustomer(child.id());
    }

    private static String leaving(Child child) {
        return child.id() + "/leaving";
    }

    private static String shrinking(Child child) {
        return child.id() + "/shrinking";
    }

    /** Claims are otherwise dropped only when an order could take from the book, which may be never. */
    private OwnBook bookOf(Order order, Child child) {
        OwnOrders contract = liquidity.own(order.key().contract());
        OwnBook book =
                child.intent().resting() ? contract.holding(child.id(), child.venue()) : contract.on(child.venue());
        book.expireClaims(liquidity.feed(child.venue()));
        return book;
    }
}
