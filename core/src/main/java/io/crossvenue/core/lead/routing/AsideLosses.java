package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.LevelLoss;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import java.util.Objects;

/**
 * Says what the desk's children at one price would lose by stepping aside. Every plan on a busy contract asks that of
 * the same crowded levels, so a level keeps its answer until an eighth of it has changed, or for a few milliseconds.
 */
final class AsideLosses {
    /** What a contract loses if its child is too small to rest again: all that it could be worth. */
    private static final long STRANDED_EACH_MICROS = 1_000_000;
    /** What a resting contract loses by going behind another firm's contract at its price. */
    private static final long QUEUE_EACH_MICROS = 1_000;

    private static final int CHANGED_SHARE_DIVISOR = 8;
    /** A child can become stuck, and its order can change, with no change to its level. */
    private static final long KEPT_NS = 25 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final RestingPlacement placement;
    private final SteppingAside aside;

    AsideLosses(Proposals proposals, Liquidity liquidity, RestingPlacement placement, SteppingAside aside) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.placement = placement;
        this.aside = aside;
    }

    LevelLoss of(Taker taker, Book book, OwnLevel level) {
        long shown = book.side(taker.side().opposite()).sizeAt(level.price());
        LevelLoss known = level.loss();
        if (known == null
                || taker.nowNs() - known.atNs() >= KEPT_NS
                || level.changesSinceLoss() > level.count() / CHANGED_SHARE_DIVISOR
                || Math.abs(shown - known.shown()) > known.shown() / CHANGED_SHARE_DIVISOR) {
            known = sum(book, level, shown, taker.nowNs());
            level.keep(known);
        }
        return known;
    }

    private LevelLoss sum(Book book, OwnLevel level, long shown, long nowNs) {
        Gateway gateway = liquidity.gateway(book);
        long micros = 0;
        int arrived = 0;
        int returning = 0;
        for (Own child : level.children()) {
            boolean stuck = isStuck(book, child);
            if (stuck && seemsAbsent(book, child)) {
                continue;
            }
            arrived++;
            Order resting = proposals.order(child.order());
            boolean leaving = aside.asked(child.id()) || gateway.cancelling(child.id());
            if ((stuck && isIgnored(book, child))
                    || proposals.ledger().history().holds(resting)
                    || (!leaving && !RestingPlacement.hasChildToSpare(resting))) {
                return new LevelLoss(false, 0, arrived, 0, shown, nowNs);
            } else if (leaving) {
                continue;
            }
            Child open = Objects.requireNonNull(resting.child(child.id()));
            if (placement.couldReturn(resting, open)) {
                long behind = liquidity.own(book).queuedBehind(child, shown);
                micros += Sizes.totalMicros(QUEUE_EACH_MICROS, Math.min(behind, open.atRisk()));
                returning++;
            } else {
                micros += Sizes.totalMicros(STRANDED_EACH_MICROS, open.atRisk());
            }
        }
        return new LevelLoss(true, micros, arrived, returning, shown, nowNs);
    }

    private boolean isStuck(Book book, Own child) {
        return liquidity.gateway(book).waitedNs(child.id()) > stuckNs(book);
    }

    /** Every child waits while a session is down, so only this session's silence says that a cancel would go unanswered. */
    private boolean isIgnored(Book book, Own child) {
        return isStuck(book, child) && liquidity.gateway(book).loggedOnForNs() > stuckNs(book);
    }

    private long stuckNs(Book book) {
        return Gateway.STUCK_NS + slowRoundTripNs(book);
    }

    /**
     * Its venue does not answer, and it seems to have filled or never to have arrived, so a taker may pass. Should it be
     * there after all, the venue lets neither trade with the other.
     */
    boolean seemsAbsent(Book book, Own child) {
        Gateway gateway = liquidity.gateway(book);
        Child unanswered = isStuck(book, child) ? proposals.order(child.order()).child(child.id()) : null;
        if (unanswered == null || !gateway.preventsSelfTrades()) {
            return false;
        }
        return liquidity.own(book).mayHaveFilled(child)
                || (unanswered.state() == ChildState.PENDING
                        && (gateway.absent(child.id()) || shownBesideColleagues(book, child) < unanswered.atRisk()));
    }

    /** What the child's level shows besides the desk's other children there, and what has just left it. */
    private long shownBesideColleagues(Book book, Own child) {
        return liquidity
                .own(book)
                .freeSizeWithout(child, book.side(child.side()).sizeAt(child.price()));
    }

    long slowRoundTripNs(Book book) {
        return 2 * liquidity.tripNs(book);
    }
}
