package io.crossvenue.core.lead.routing;

import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps an immediate order from staking the last of its time on a far venue whose offer may be gone. If the answer could
 * come too late for a child to a nearer venue, the order takes what the nearer one has now. A far offer that has given
 * no cause for doubt is still taken first, since no order pays more only to be safe.
 */
final class LastRound {
    private final Liquidity liquidity;

    LastRound(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    /** Those of the offers that the order should take only for what the others cannot fill. */
    List<Offer> risky(Order order, OrderTime time, List<Offer> offers) {
        if (!order.terms().immediate() || offers.size() < 2) {
            return List.of();
        }
        long nearestNs = Long.MAX_VALUE;
        for (Offer offer : offers) {
            nearestNs = liquidity.ready(offer.book()) ? Math.min(nearestNs, tripNs(offer)) : nearestNs;
        }
        List<Offer> risky = new ArrayList<>(0);
        for (Offer offer : offers) {
            // One trip in ten takes longer than the usual one, hence the half more.
            boolean last = tripNs(offer) > nearestNs && tripNs(offer) * 3 / 2 + nearestNs > time.leftNs();
            if (last && (cameBackShort(order, offer.venue()) || hasMoved(order, offer.book()))) {
                risky.add(offer);
            }
        }
        return risky;
    }

    private long tripNs(Offer offer) {
        return liquidity.gateway(offer.book()).timing().usualRoundTripNs();
    }

    private static boolean cameBackShort(Order order, String venue) {
        return order.children().stream()
                .anyMatch(child -> child.venue().equals(venue)
                        && child.state().ended()
                        && child.filled() < child.intent().size());
    }

    /** Whether the book's best price is not what it was when the order arrived. */
    private boolean hasMoved(Order order, Book book) {
        Level best = liquidity.othersBest(
                book, order.terms().outcome(), order.terms().side(), price -> true);
        Level atArrival = order.arrival().bestOfEachVenue().stream()
                .filter(level -> level.venue().equals(book.venue()))
                .findFirst()
                .orElse(null);
        return best == null || atArrival == null || best.price() != atArrival.price();
    }
}
