package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns offers into one round of children. On its own the planner aims each child at exactly the size shown, and every
 * level that has shrunk then costs another round trip. While that is happening often, an immediate order gives its
 * children some room instead. The allowances are in dollars for each order, so small orders go for speed and large ones
 * for price. None of this can break a limit: the ledger checks each child as usual.
 */
final class ChildPlanner {
    /** What a child may pay, in all, over the next best venue when its own level turns out short. */
    private static final long SLACK_MICROS = 5_000_000;

    private static final long FIRST_ROUND_SLACK_EACH_MICROS = 10_000;

    /** What a millisecond is worth when size is routed again, for each order and at most for each contract. */
    private static final long MILLISECOND_MICROS = 300_000;

    private static final long MILLISECOND_EACH_MICROS = 667;

    /** Unfilled size waits a millisecond for this many contracts, for the feeds to show what our children left. */
    private static final long CONTRACTS_PER_MILLISECOND = 150;

    private static final long WAIT_MILLIS_MAX = 200;

    private final Liquidity liquidity;
    private final Tactics tactics;

    /** A child to send for a leg of the split. */
    record Shot(Offer leg, int price, long size) {}

    ChildPlanner(Liquidity liquidity, Tactics tactics) {
        this.liquidity = liquidity;
        this.tactics = tactics;
    }

    List<Shot> round(Order order, long free, List<Offer> offers) {
        Terms terms = order.terms();
        boolean roomy = terms.immediate() && liquidity.shifting();
        boolean again = roomy && !order.children().isEmpty();
        List<Offer> legs = tactics.split(offers, terms, free, offer -> {
            long trouble = terms.immediate() ? troubleMicros(offer.book(), free) : 0;
            return trouble + (again ? delayMicros(offer.book(), free) : 0);
        });
        for (Offer leg : legs) {
            if (leg.size() < leg.rules().minTakingSize()) {
                return round(
                        order,
                        free,
                        offers.stream()
                                .filter(offer -> !offer.book().equals(leg.book()))
                                .toList());
            }
        }
        long spare = free - Offer.size(legs);
        List<Shot> shots = new ArrayList<>(legs.size());
        for (Offer leg : legs) {
            Shot shot = new Shot(leg, leg.worstPrice(), leg.size());
            if (roomy) {
                // Size that no venue shows is better placed where more may have come than left unsent.
                long size = leg.size() + Math.min(leg.size(), spare / (legs.size() - shots.size()));
                long slack = Math.min(SLACK_MICROS / size, again ? Long.MAX_VALUE : FIRST_ROUND_SLACK_EACH_MICROS);
                shot = widen(order, shot, size, nextBestCost(terms, leg, offers, legs) + slack);
                spare -= shot.size - leg.size();
            }
            shots.add(shot);
        }
        return shots;
    }

    /** Whether an immediate order that sees no free size should look again before it gives up. */
    boolean worthAnotherLook(Order order, long wallMicros) {
        long ageMicros = Math.abs(wallMicros - order.createdAtMicros());
        return ageMicros < 1_000 * Math.min(WAIT_MILLIS_MAX, order.free() / CONTRACTS_PER_MILLISECOND)
                && liquidity.shifting()
                && liquidity.awaitsFeeds(order);
    }

    /** What another round trip to the book's venue costs an immediate order. In a quiet market it costs nothing. */
    long roundTripMicros(Book book, long size) {
        return liquidity.shifting() ? delayMicros(book, size) * size : 0;
    }

    /** What the present slowness and rejects of the book's venue cost each contract of an immediate order. */
    long troubleMicros(Book book, long size) {
        return waitMicros(liquidity.gateway(book).troubleNs(), size);
    }

    /** How long a wait this much money pays for. */
    static long worthWaitingNs(long micros) {
        return micros / MILLISECOND_MICROS * Time.MILLIS;
    }

    private long delayMicros(Book book, long size) {
        return waitMicros(liquidity.gateway(book).timing().roundTripNs(0.9), size);
    }

    private static long waitMicros(long waitNs, long size) {
        return Math.min(MILLISECOND_EACH_MICROS, MILLISECOND_MICROS / size) * waitNs / Time.MILLIS;
    }

    /** The shot with that size and the boldest price within that net cost, if it is safe; else as it was. */
    private Shot widen(Order order, Shot shot, long size, long costMicros) {
        Terms terms = order.terms();
        Side side = terms.side();
        List<Level> levels = shot.leg.levels();
        long room =
                Math.max(0, costMicros - side.cost(levels.get(levels.size() - 1).netMicros()));
        long wanted = side.cost(shot.price) + room / Dollars.MICROS_PER_PRICE_UNIT;
        Book book = shot.leg.book();
        int clear = liquidity.own(book).takingReach(terms.yesSide());
        long reach = Math.min(wanted, side.cost(Outcome.YES.price(clear, terms.outcome())));
        int price = liquidity.boldestPrice(
                terms, book, terms.outcome().price((int) side.cost(reach), Outcome.YES), false, size);
        return price != 0 && side.cost(price) >= side.cost(shot.price) ? new Shot(shot.leg, price, size) : shot;
    }

    /** What a contract would cost, net, at the best level that the split leaves on another venue; else the limit. */
    private static long nextBestCost(Terms terms, Offer leg, List<Offer> offers, List<Offer> legs) {
        long best = terms.side().cost(terms.limit() * Dollars.MICROS_PER_PRICE_UNIT);
        for (Offer other : offers) {
            long taken = 0;
            for (Offer each : legs) {
                taken += each.book().equals(other.book()) ? each.size() : 0;
            }
            for (Level level : other.levels()) {
                taken -= level.size();
                if (taken < 0 && !other.book().equals(leg.book())) {
                    best = Math.min(best, terms.side().cost(level.netMicros()));
                }
            }
        }
        return best;
    }
}
