package io.crossvenue.core.lead.routing;

import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.WorstCost;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.Amounts;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Turns what is left of an order's amount into a size for one round, which is then planned like any other. It changes nothing. */
record Spending(Proposals proposals, Liquidity liquidity, Colleagues colleagues) {
    /** The plan's taker has the size that was found. If that is 0, the order can buy none of what is on offer. */
    TakingPlan plan(Taker taker, Function<Taker, TakingPlan> planner) {
        Terms terms = taker.terms();
        long micros = freeMicros(taker);
        long room = room(taker);
        long size = affordable(offers(taker, micros, room), terms, micros, room);
        TakingPlan plan = planner.apply(taker.sized(size));
        List<PlanStep> steps = within(plan.steps, terms, micros);
        return steps.isEmpty() && !plan.steps.isEmpty()
                ? planner.apply(taker.sized(0))
                : new TakingPlan(plan.choice, steps, plan.givenUp);
    }

    /** The size that a new order would ask for in all its rounds, if the books stood still and each level were one fill. */
    long inAllRounds(Taker taker) {
        Terms terms = taker.terms();
        long room = room(taker);
        List<Offer> offers = offers(taker, terms.amountMicros(), room);
        long tried = 0;
        long bought = 0;
        // A fraction can cost more than a whole contract on a cheaper venue, so whole contracts are settled first.
        for (long unit : new long[] {Sizes.ONE, 1}) {
            long most = Math.min(room - tried, unit == 1 ? Sizes.ONE - 1 : Offer.size(offers) + Sizes.ONE);
            for (long step = Long.highestOneBit(most / unit) * unit, end = tried + most; step >= unit; step /= 2) {
                List<Offer> legs = Planner.split(offers, Side.BUY, Math.min(end, tried + step));
                long unmet = Sizes.roundDown(Math.min(end, tried + step) - Offer.size(legs), Sizes.ONE);
                if (costMicros(legs, terms) + Sizes.valueMicros(terms.limit(), unmet) <= terms.amountMicros()) {
                    tried = Math.min(end, tried + step);
                    bought = Math.max(bought, Offer.size(legs) + unmet);
                }
            }
        }
        return bought;
    }

    static long costMicros(List<Offer> legs, Terms terms) {
        return Sizes.valueMicros(terms.limit(), Offer.size(legs)) - Offer.surplusMicros(legs, terms);
    }

    /** Whether the limits on size and position leave a new order no more than this. */
    boolean isCapped(Taker taker, List<Offer> legs) {
        return room(taker) - Offer.size(legs) < Sizes.ONE;
    }

    private List<Offer> offers(Taker taker, long micros, long room) {
        long most = Math.min(room, Math.max(0, micros) / cheapestShown(taker) + Sizes.ONE);
        return colleagues.choose(taker.sized(most), false).offers();
    }

    /** Whether it is an order in dollars whose children hold so much of its money that it needs no plan until one has settled. */
    boolean awaitsChildren(Order order) {
        return order.terms().inDollars()
                && !order.unsettledChildren().isEmpty()
                && Amounts.freeMicros(order, child -> worstEach(order, child))
                        < Sizes.valueMicros(order.terms().limit(), Sizes.ONE);
    }

    /** Why an order for which {@link #plan} found no size gets no more. */
    Stop whyNoMore(Taker taker) {
        return room(taker) < Sizes.ONE ? Stop.SIZE_LIMIT : Stop.AMOUNT_TOO_SMALL;
    }

    /** Whether the order has bought something, and its rest could not even buy size that others have claimed. */
    boolean usedUp(Order order) {
        if (order.stop() != null
                || order.fills().isEmpty()
                || !order.unsettledChildren().isEmpty()) {
            return false;
        }
        Terms terms = order.terms();
        return buysNothing(
                terms.amountMicros() - order.spentMicros(),
                liquidity.books(order),
                terms,
                List.of(),
                () -> leastCostLikeLastFill(order));
    }

    /** The same for a new order, once it had taken these legs. */
    boolean wouldBeUsedUp(Taker taker, List<Offer> legs) {
        Terms terms = taker.terms();
        return !legs.isEmpty()
                && buysNothing(
                        terms.amountMicros() - costMicros(legs, terms),
                        liquidity.books(taker.contract(), terms),
                        terms,
                        legs,
                        () -> leastCostLikeLastLevel(legs.get(legs.size() - 1)));
    }

    /** @param taken size that the books still show, though the order has had it */
    private boolean buysNothing(long micros, List<Book> books, Terms terms, List<Offer> taken, LongSupplier lastCost) {
        boolean shown = false;
        for (Book book : books) {
            Ladder ladder = book.side(terms.yesSide().opposite());
            int rank = rankAfter(taken, book, ladder);
            if (rank < ladder.depth() && liquidity.mayBeWithinLimit(book, terms, ladder.price(rank))) {
                shown = true;
                long least = least(liquidity.rules(book));
                int price = Outcome.YES.price(ladder.price(rank), terms.outcome());
                if (Sizes.valueMicros(price, least) <= micros
                        && Sizes.valueMicros(worst(book, terms).each(price, least), least) <= micros) {
                    return false;
                }
            }
        }
        return shown || micros < lastCost.getAsLong();
    }

    private static int rankAfter(List<Offer> taken, Book book, Ladder ladder) {
        long size = 0;
        for (Offer leg : taken) {
            size += leg.book().equals(book) ? leg.size() : 0;
        }
        int rank = 0;
        while (size > 0 && rank < ladder.depth() && size >= ladder.size(rank)) {
            size -= ladder.size(rank++);
        }
        return rank;
    }

    private static long leastCostLikeLastLevel(Offer leg) {
        return Sizes.totalMicros(
                leg.levels().get(leg.levels().size() - 1).netMicros(),
                leg.rules().sizeStep());
    }

    /** With nothing on show, what the order last paid stands in, for the least size of that venue. */
    private long leastCostLikeLastFill(Order order) {
        Fill last = order.fills().get(order.fills().size() - 1);
        long least = liquidity.books(order).stream()
                .filter(book -> book.venue().equals(last.venue()))
                .mapToLong(book -> liquidity.rules(book).sizeStep())
                .findAny()
                .orElse(Sizes.ONE);
        return Sizes.valueMicros(last.price(), least)
                + Sizes.totalMicros(Sizes.eachMicros(last.feeMicros(), last.size()), least);
    }

    /**
     * Takes the cheapest level left, again and again, until one cannot be paid for whole. A child has the price of its
     * dearest level, so each further level raises the worst cost of all that its venue has given.
     */
    private long affordable(List<Offer> offers, Terms terms, long micros, long room) {
        int[] next = new int[offers.size()];
        long[] sizes = new long[offers.size()];
        long[] costs = new long[offers.size()];
        long total = 0;
        long left = micros;
        boolean tookAll = true;
        for (int i = cheapest(offers, next); i >= 0; i = cheapest(offers, next)) {
            Offer offer = offers.get(i);
            Level level = offer.levels().get(next[i]++);
            int price = new Offer(offer.book(), offer.rules(), List.of(level)).childPrice(terms);
            long wanted = sizes[i] + offer.rules().tradable(Math.min(level.size(), room - total));
            Part part = part(offer, terms, price, wanted, left + costs[i]);
            boolean whole = part.size == sizes[i] + level.size();
            if (part.size > sizes[i]) {
                total += part.size - sizes[i];
                left -= part.micros - costs[i];
                sizes[i] = part.size;
                costs[i] = part.micros;
            }
            if (!whole && total > 0) {
                return total;
            } else if (!whole) {
                tookAll = false;
                next[i] = offer.levels().size(); // A dearer venue may trade smaller sizes.
            }
        }
        if (!tookAll || left <= 0) {
            return total;
        }
        // The rest may wait for size that is in doubt or coming back, as any order's would.
        long rest = Sizes.roundDown(left / terms.limit(), Sizes.ONE);
        return total
                + Math.min(Sizes.roundDown(room - total, Sizes.ONE), total == 0 ? Math.max(Sizes.ONE, rest) : rest);
    }

    private static int cheapest(List<Offer> offers, int[] next) {
        int best = -1;
        long bestMicros = Long.MAX_VALUE;
        for (int i = 0; i < next.length; i++) {
            List<Level> levels = offers.get(i).levels();
            if (next[i] < levels.size() && levels.get(next[i]).netMicros() < bestMicros) {
                best = i;
                bestMicros = levels.get(next[i]).netMicros();
            }
        }
        return best;
    }

    /** A child's size, and its worst cost. */
    private record Part(long size, long micros) {}

    /** The largest child at this price, up to the wanted size, whose worst cost is within the money. */
    private Part part(Offer offer, Terms terms, int price, long wanted, long micros) {
        long most = offer.rules().tradable(Math.min(wanted, micros / price));
        if (most <= 0) {
            return new Part(0, 0);
        }
        int each = worst(offer.book(), terms).each(price, most);
        long size = offer.rules().tradable(Math.min(most, micros / each));
        return new Part(size, Sizes.valueMicros(each, size));
    }

    /** The split of a size can differ from the one that found it, so each child is paid for again, in turn. */
    private List<PlanStep> within(List<PlanStep> planned, Terms terms, long micros) {
        List<PlanStep> steps = new ArrayList<>(planned.size());
        long left = micros;
        for (PlanStep step : planned) {
            if (!(step instanceof PlanStep.Take take)) {
                steps.add(step);
                continue;
            }
            Offer leg = take.leg();
            Part part = part(leg, terms, take.price(), leg.size(), left);
            if (part.size >= least(leg.rules())) {
                left -= part.micros;
                steps.add(
                        part.size == leg.size()
                                ? take
                                : new PlanStep.Take(
                                        Planner.split(List.of(leg), Side.BUY, part.size)
                                                .get(0),
                                        terms));
            }
        }
        return steps;
    }

    /** A leg that waits for colleagues keeps its money. */
    private long freeMicros(Taker taker) {
        Order order = taker.order();
        return order == null
                ? taker.terms().amountMicros()
                : Amounts.freeMicros(order, child -> worstEach(order, child))
                        - Sizes.valueMicros(
                                order.terms().limit(), taker.work().waiting.blockedSize());
    }

    private int worstEach(Order order, Intent child) {
        for (Book book : liquidity.books(order)) {
            if (book.listing().equals(child.listing())) {
                return worst(book, order.terms()).each(child.price(), child.size());
            }
        }
        return order.terms().limit();
    }

    /** How much more its trader's limits let the order buy. */
    private long room(Taker taker) {
        Ledger ledger = proposals.ledger();
        Order order = taker.order();
        Terms terms = taker.terms();
        return order == null
                ? Math.max(
                        terms.size(), Amounts.sizeMax(ledger, taker.trader(), taker.position(ledger.desk()), terms, 0))
                : Math.max(
                        0,
                        Amounts.sizeMax(ledger, order)
                                - order.reserved()
                                - taker.work().waiting.blockedSize());
    }

    private int cheapestShown(Taker taker) {
        int price = Math.max(1, taker.terms().limit());
        for (Book book : liquidity.books(taker.contract(), taker.terms())) {
            if (liquidity.showsWithinLimit(book, taker.terms())) {
                price = Math.min(price, bestPrice(book, taker.terms()));
            }
        }
        return price;
    }

    private static int bestPrice(Book book, Terms terms) {
        Ladder ladder = book.side(terms.yesSide().opposite());
        return Outcome.YES.price(ladder.price(0), terms.outcome());
    }

    private WorstCost worst(Book book, Terms terms) {
        return worst(liquidity, book, terms);
    }

    static WorstCost worst(Liquidity liquidity, Book book, Terms terms) {
        return new WorstCost(liquidity.rules(book), book.listing(), terms, false);
    }

    private static long least(ListingRules rules) {
        return Math.max(rules.sizeStep(), rules.minTakingSize());
    }
}
