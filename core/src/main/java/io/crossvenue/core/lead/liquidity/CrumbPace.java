package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.TokenBucket;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Paces the {@linkplain Offer.Want#crumbsMax crumbs} that standing orders take, which could otherwise be most of the desk's
 * children. Such an order rests while its venue's crumbs are paused. An immediate order cannot, so it is not paced.
 */
public final class CrumbPace {
    private static final double PER_SEC = 50;

    /** So many seconds' crumbs may go in one run, and a pause lasts as long. */
    private static final int RUN_SEC = 5;

    private final Liquidity liquidity;
    private final Proposals proposals;
    private final Time time;
    private final Map<String, TokenBucket> byVenue = new HashMap<>();
    private final Set<String> paused = new HashSet<>();

    CrumbPace(Liquidity liquidity, Proposals proposals, Time time) {
        this.liquidity = liquidity;
        this.proposals = proposals;
        this.time = time;
    }

    /** How many the order may send there without nearing a cap. The order is null if it is not yet in the ledger. */
    public long most(Book book, String trader, Terms terms, @Nullable Order order) {
        if ((order != null && order.isLarge()) || (!terms.immediate() && paused.contains(book.venue()))) {
            return 0;
        }
        int cap = proposals.ledger().desk().limitsOf(trader).children();
        if (cap == 0) {
            return Long.MAX_VALUE;
        }
        return (order == null ? cap : order.childrenMax() - order.children().size()) / 2;
    }

    void proposed(Order order, Child child) {
        if (order.terms().immediate() || child.intent().resting() || !isCrumb(order, child)) {
            return;
        }
        String venue = child.venue();
        TokenBucket bucket =
                byVenue.computeIfAbsent(venue, first -> new TokenBucket(PER_SEC, RUN_SEC, 1, time.nowNs()));
        bucket.take();
        if ((!bucket.has(0, time.nowNs()) || liquidity.gateway(child).outOfMessages()) && paused.add(venue)) {
            time.after(RUN_SEC * 1_000L * Time.MILLIS, () -> paused.remove(venue));
        }
    }

    private boolean isCrumb(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        Own own = Liquidity.ownChild(order, child);
        long size = child.intent().size();
        long shown = book == null ? 0 : book.side(own.side().opposite()).sizeAt(own.price());
        return size < Offer.leastRoom(Math.min(shown, size + order.free()));
    }
}
