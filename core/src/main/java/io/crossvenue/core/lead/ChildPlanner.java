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
 *
 * <p>An order's <i>horizon</i> is the usual round trip of its slowest venue. Any first round may take that long, so time
 * within it is cheap, and time past it is dear.
 */
final class ChildPlanner {
    /** What a child that is answered at the horizon or later may pay, in all, over the next best venue if its level is short. */
    private static final long SLACK_MICROS = 5_000_000;

    private static final long FIRST_ROUND_SLACK_EACH_MICROS = 10_000;

    /** What a millisecond is worth, for each order and at most for each contract. */
    private static final long MILLISECOND_MICROS = 300_000;

    private static final long MILLISECOND_EACH_MICROS = 667;

    /** Past the horizon it is worth so many times that, up to a bound on what each contract pays for speed. */
    private static final int PAST_HORIZON_FACTOR = 8;

    private static final long PAST_HORIZON_EACH_MICROS_MAX = 50_000;

    /** Unfilled size waits a millisecond for this many contracts, for the feeds to show what our children left. */
    private static final long CONTRACTS_PER_MILLISECOND = 50;

    private static final long WAIT_MILLIS_MAX = 300;

    private final Liquidity liquidity;
    private final Tactics tactics;

    /** A child to send for a leg of the split. */
    record Shot(Offer leg, int price, long size) {}

    ChildPlanner(Liquidity liquidity, Tactics tactics) {
        this.liquidity = liquidity;
        this.tactics = tactics;
    }

    List<Shot> round(Order order, long free, List<Offer> offers, long wallMicros) {
        Terms terms = order.terms();
        boolean roomy = terms.immediate() && liquidity.shifting();
        boolean hurried = roomy && OrderWork.hurried(order.terms(), order.free());
        boolean again = hurried && !order.children().isEmpty();
        long ageNs = ageNs(order, wallMicros);
        long horizonNs = hurried ? horizonNs(order.key().contract(), order.terms()) : 0;
        List<Offer> legs = tactics.split(offers, terms, free, offer -> {
            long trouble = terms.immediate() ? troubleMicros(offer.book(), free) : 0;
            return trouble + (again ? pastHorizonMicros(offer.book(), free, horizonNs - ageNs) : 0);
        });
        for (Offer leg : legs) {
            if (leg.size() < leg.rules().minTakingSize()) {
                return round(
                        order,
                        free,
                        offers.stream()
                                .filter(offer -> !offer.book().equals(leg.book()))
                                .toList(),
                        wallMicros);
            }
        }
        long spare = free - Offer.size(legs);
        List<Shot> shots = new ArrayList<>(legs.size());
        for (Offer leg : legs) {
            Shot shot = new Shot(leg, leg.childPrice(terms), leg.size());
            if (roomy) {
                // Size that no venue shows is better placed where more may have come than left unsent.
                long size = leg.size() + Math.min(leg.size(), spare / (legs.size() - shots.size()));
                long slack = Math.min(SLACK_MICROS / size, again ? Long.MAX_VALUE : FIRST_ROUND_SLACK_EACH_MICROS);
                // The sooner a shortfall would be known, the less it is worth paying to prevent it.
                double share = hurried ? Math.min(1, (double) (ageNs + roundTripNs(leg.book())) / horizonNs) : 0;
                shot = widen(order, shot, size, nextBestCost(terms, leg, offers, legs) + (long) (share * slack));
                spare -= shot.size - leg.size();
            }
            shots.add(shot);
        }
        return shots;
    }

    /** Whether an immediate order that sees no free size should look again before it gives up. */
    boolean worthAnotherLook(Order order, long wallMicros) {
        long ageNs = ageNs(order, wallMicros);
        if (!liquidity.shifting()) {
            // In a quiet market it is most likely our own children that have made a level smaller.
            return ageNs < Time.MILLIS * WAIT_MILLIS_MAX && liquidity.mayHideFreeSize(order);
        }
        return ageNs < Time.MILLIS * Math.min(WAIT_MILLIS_MAX, order.free() / CONTRACTS_PER_MILLISECOND)
                // An order in a hurry stops while a quick venue could still fill it by the horizon.
                && (!OrderWork.hurried(order.terms(), order.free())
                        || ageNs < horizonNs(order.key().contract(), order.terms()) * 2 / 3)
                && liquidity.awaitsFeeds(order);
    }

    /**
     * What it costs an order to wait for a cancel on the book's venue before its child leaves. In a quiet market it costs
     * nothing.
     *
     * @param fillsMore whether the order would otherwise fill less, in which case no millisecond counts extra
     */
    long cancelFirstMicros(Book book, Terms terms, long size, boolean fillsMore) {
        if (!OrderWork.hurried(terms, size) || !liquidity.shifting()) {
            return 0;
        }
        long cancelNs = roundTripNs(book);
        long each = pastHorizonMicros(book, size, horizonNs(book.contract(), terms) - cancelNs);
        return size * (fillsMore ? Math.min(each, waitMicros(cancelNs, size)) : each);
    }

    /** What the present slowness and rejects of the book's venue cost each contract of an immediate order. */
    long troubleMicros(Book book, long size) {
        return waitMicros(liquidity.gateway(book).troubleNs(), size);
    }

    /** How long a wait this much money pays for. */
    static long worthWaitingNs(long micros) {
        return micros / MILLISECOND_MICROS * Time.MILLIS;
    }

    /** What each contract pays for the part of a child's round trip that the time left does not cover. */
    private long pastHorizonMicros(Book book, long size, long leftNs) {
        long lateNs = Math.max(0, roundTripNs(book) - Math.max(0, leftNs));
        return Math.min(PAST_HORIZON_EACH_MICROS_MAX, PAST_HORIZON_FACTOR * waitMicros(lateNs, size));
    }

    /** A venue that is away or sick does not count. It is never 0. */
    private long horizonNs(String contract, Terms terms) {
        long slowestNs = 1;
        for (Book book : liquidity.books(contract, terms)) {
            if (roundTripNs(book) > slowestNs
                    && liquidity.ready(book)
                    && !liquidity.gateway(book).sick()) {
                slowestNs = roundTripNs(book);
            }
        }
        return slowestNs;
    }

    private long roundTripNs(Book book) {
        return liquidity.gateway(book).timing().roundTripNs(0.9);
    }

    private static long ageNs(Order order, long wallMicros) {
        return Math.abs(wallMicros - order.createdAtMicros()) * 1_000;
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
