package io.crossvenue.core.lead;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a colleague's resting order from hiding the size behind it. When that size is worth more than the order's place
 * in the queue, the order is cancelled, the taker goes once the cancel is confirmed, and the order rests again.
 */
final class SteppingAside {
    /** So many children may step aside on any venue. On one with messages to spare more may, up to the maximum. */
    private static final int FEW_CHILDREN = 20;

    private static final int CHILDREN_MAX = 1_000;
    private static final int MESSAGES_PER_SEC_PER_CHILD = 4;
    /** What a contract is worth to an order that would otherwise not fill it, besides what it saves against the limit. */
    private static final long FILL_EACH_MICROS = 5_000;
    /** What it costs to cancel and rest a child. It rises for an order that has had many, which have a bound. */
    private static final long CHILD_MICROS = 20_000;

    private static final int CHILDREN_PER_RISE = 20;
    /** What each child after the first few costs besides. The taker waits for the slowest cancel, and all rest again. */
    private static final long CROWD_EACH_MICROS = 1_000_000;
    /** What a resting contract loses by going behind another firm's contract at its price. */
    private static final long QUEUE_EACH_MICROS = 1_000;

    /** A child that has waited this long for its venue's answer is not worth waiting for. */
    private static final long UNANSWERED_NS = 250 * Time.MILLIS;

    private static final long WAIT_LEAST_NS = 100 * Time.MILLIS;
    private static final long WAIT_MOST_NS = 2_000 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final RestingPlacement placement;
    private final ReservedPrices reserved;
    private final ChildPlanner childPlanner;
    private final Time time;
    private final Consumer<RoutingEvent> events;
    private final LongConsumer attend;
    /** For each child that has been asked to step aside, the waits that it holds up. */
    private final Map<String, List<Wait>> leaving = new HashMap<>();
    /** Venues that the desk says cancel the resting order, and that have cancelled the new one instead. */
    private final Set<String> cancelNew = new HashSet<>();

    /**
     * The offers for one round.
     *
     * @param savingsMicros for each book that is reached behind the desk's own orders, what that saves
     * @param needed those of them without which the order would fill less
     * @param hidden the books whose size would have helped, and was left behind them
     */
    record Choice(List<Offer> offers, Map<Book, Long> savingsMicros, List<Book> needed, List<Book> hidden) {
        boolean takesFrom(Book book) {
            for (Offer offer : offers) {
                if (offer.book().equals(book)) {
                    return true;
                }
            }
            return false;
        }

        long savingMicros() {
            long micros = 0;
            for (long each : savingsMicros.values()) {
                micros += each;
            }
            return micros;
        }
    }

    /** A leg that waits for children to leave. Its size is claimed, and its way is kept clear, under the same id. */
    record Wait(Own way, long size, Set<String> children, long untilNs) {}

    SteppingAside(
            Proposals proposals,
            Liquidity liquidity,
            RestingPlacement placement,
            ReservedPrices reserved,
            ChildPlanner childPlanner,
            Time time,
            Consumer<RoutingEvent> events,
            LongConsumer attend) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.placement = placement;
        this.reserved = reserved;
        this.childPlanner = childPlanner;
        this.time = time;
        this.events = events;
        this.attend = attend;
    }

    Choice choose(Order order, OrderWork work, long wanted, Predicate<Book> usable) {
        long leftNs = work.timeLeftNs(order.terms(), time.nowNs());
        // Later rounds are the slowest orders', so such an order waits once at most, and only as its last resort.
        boolean mayWait = !work.hadARound
                || !OrderWork.hurried(order.terms(), order.free())
                || (!work.hasWaited
                        && liquidity
                                .offers(order.key().contract(), order.terms(), wanted, usable)
                                .isEmpty());
        return choose(
                order.key().contract(),
                order.terms(),
                wanted,
                usable,
                book -> mayWait && hasTime(book, leftNs) && !work.waitedInVain.contains(book.venue()));
    }

    /** The usable books' offers, each reaching behind as many of the desk's own orders as is worth it. */
    Choice choose(String contract, Terms terms, long wanted, Predicate<Book> usable, Predicate<Book> mayWait) {
        List<Offer> offers = liquidity.offers(contract, terms, wanted, usable);
        List<Book> needed = new ArrayList<>(0);
        List<Book> hidden = new ArrayList<>(0);
        Map<Book, Long> savings = new HashMap<>(0);
        for (Book book : liquidity.books(contract, terms)) {
            Offer all = liquidity.showsWithinLimit(book, terms)
                            && meetsOwn(book, terms.yesSide(), terms.yesLimit())
                            && usable.test(book)
                    ? liquidity.offerBehindOwn(book, terms, wanted)
                    : null;
            if (all == null || !meetsOwn(book, terms.yesSide(), yesPrice(all, terms))) {
                continue;
            }
            List<Offer> plain = split(offers, terms, wanted);
            long gainMicros = worthMicros(split(with(offers, all), terms, wanted), terms) - worthMicros(plain, terms);
            List<Offer> best = passesOwn(book) || mayWait.test(book)
                    ? worthIt(offers, plain, all, gainMicros, terms, wanted)
                    : null;
            if (best != null) {
                List<Offer> legs = split(best, terms, wanted);
                savings.put(book, surplusMicros(legs, terms) - surplusMicros(plain, terms));
                if (Offer.size(legs) > Offer.size(plain)) {
                    needed.add(book);
                }
                offers = best;
            } else if (gainMicros > 0) {
                hidden.add(book);
            }
        }
        return new Choice(offers, savings, needed, hidden);
    }

    /** Whether an order has time for a cancel's round trip to the book's venue before its child leaves. */
    boolean hasTime(Book book, long timeLeftNs) {
        return timeLeftNs > slowRoundTripNs(book);
    }

    /** Gets the desk's own orders out of a leg's way. Returns whether its child can go now; if not, the order waits. */
    boolean clearWay(Order order, OrderWork work, Offer leg, Choice choice) {
        Book book = leg.book();
        if (!meetsOwn(book, order.terms().yesSide(), yesPrice(leg, order.terms()))) {
            return true;
        }
        Set<String> children = new HashSet<>();
        for (OwnLevel level : inTheWay(leg, order.terms())) {
            for (Own child : level.children()) {
                children.add(child.id());
                ask(book, child);
            }
        }
        proposals.propose(new Command.Annotate(
                order.number(),
                "asked " + children.size() + " of the desk's resting orders on " + book.venue()
                        + " to step aside, to save " + Dollars.moneyText(choice.savingsMicros.getOrDefault(book, 0L))));
        if (passesOwn(book)) {
            return true;
        }
        Terms terms = order.terms();
        Own way = new Own(
                order.number(),
                order.id() + "/" + book.venue(),
                book.venue(),
                terms.yesSide(),
                yesPrice(leg, terms),
                false);
        long worthNs = choice.needed.contains(book)
                ? WAIT_MOST_NS
                : WAIT_LEAST_NS + ChildPlanner.worthWaitingNs(choice.savingsMicros.getOrDefault(book, 0L));
        long waitNs = slowRoundTripNs(book) + Math.min(WAIT_MOST_NS, worthNs);
        Wait wait = new Wait(way, leg.size(), children, time.nowNs() + waitNs);
        liquidity.own(book.contract()).add(way);
        liquidity.claim(way.id(), order, leg);
        work.waits.add(wait);
        work.hasWaited = true;
        children.forEach(
                child -> leaving.computeIfAbsent(child, id -> new ArrayList<>()).add(wait));
        time.after(waitNs, () -> attend.accept(order.number()));
        return false;
    }

    /** Ends the order's waits that are over, or all of them, so that it plans their size again. */
    void endWaits(Order order, OrderWork work, boolean all) {
        if (work.waits.isEmpty()) {
            return;
        }
        work.waits.removeIf(wait -> {
            boolean late = !wait.children.isEmpty() && time.nowNs() - wait.untilNs >= 0;
            if (late && order.terms().immediate()) {
                work.waitedInVain.add(wait.way.venue());
            }
            if (!all && !late && !wait.children.isEmpty()) {
                return false;
            }
            liquidity.own(order.key().contract()).remove(wait.way);
            reserved.takerPassed(order.key().contract(), wait.way.venue());
            liquidity.own(order.key().contract()).release(wait.way.id());
            return true;
        });
    }

    /** A child has ended. Returns whether it had been asked to step aside. */
    boolean left(String childId) {
        List<Wait> waits = leaving.isEmpty() ? null : leaving.remove(childId);
        if (waits == null) {
            return false;
        }
        for (Wait wait : waits) {
            if (wait.children.remove(childId) && wait.children.isEmpty()) {
                attend.accept(wait.way.order());
            }
        }
        return true;
    }

    void cancelledTheNewOrder(String venue) {
        cancelNew.add(venue);
    }

    private void ask(Book book, Own child) {
        if (leaving.putIfAbsent(child.id(), new ArrayList<>(1)) == null) {
            events.accept(RoutingEvent.STEPPED_ASIDE);
            proposals.propose(
                    new Command.Spare(child.order(), child.id() + " steps aside for another of the desk's orders"));
        }
        if (!passesOwn(book)) {
            liquidity.gateway(book).cancel(child.id());
        }
    }

    /**
     * The offers, with the best part of {@code all} in place of its venue's; null if no part is worth its cost.
     *
     * @param plain the split of the offers as they are
     * @param gainMicros how much more the split is worth with the whole of {@code all}
     */
    private @Nullable List<Offer> worthIt(
            List<Offer> offers, List<Offer> plain, Offer all, long gainMicros, Terms terms, long wanted) {
        Book book = all.book();
        List<Offer> best = null;
        long bestWorth = worthMicros(plain, terms);
        long mostGainMicros = gainMicros - delayMicros(book, terms, wanted, true);
        for (int depth = 1; depth <= all.levels().size(); depth++) {
            Offer part = new Offer(book, all.rules(), all.levels().subList(0, depth));
            List<Offer> with = with(offers, part);
            List<Offer> legs = split(with, terms, wanted);
            // An order does not go unfilled only to save two messages.
            boolean fillsMore = Offer.size(legs) > Offer.size(plain);
            long costMicros = costMicros(part, terms, fillsMore, mostGainMicros);
            if (costMicros < 0) {
                break;
            }
            long worth = worthMicros(legs, terms) - costMicros - delayMicros(book, terms, wanted, fillsMore);
            if (worth > bestWorth) {
                best = with;
                bestWorth = worth;
            }
        }
        return best;
    }

    /** What stepping aside for this offer costs the desk's resting orders, or -1 if they cannot or it is over the most. */
    private long costMicros(Offer offer, Terms terms, boolean fillsMore, long mostMicros) {
        Book book = offer.book();
        long micros = 0;
        int children = 0;
        int childrenMax = Math.max(
                FEW_CHILDREN,
                Math.min(CHILDREN_MAX, liquidity.gateway(book).terms().messagesPerSec() / MESSAGES_PER_SEC_PER_CHILD));
        List<OwnLevel> levels = inTheWay(offer, terms);
        for (OwnLevel level : levels) {
            children += level.count();
        }
        micros += CROWD_EACH_MICROS * Math.max(0, children - FEW_CHILDREN);
        if (children > childrenMax) {
            return -1;
        }
        Side maker = terms.yesSide().opposite();
        children = 0;
        for (OwnLevel level : levels) {
            if (micros >= mostMicros) {
                return -1;
            }
            children += level.count();
            long others = Math.max(0, book.side(maker).sizeAt(level.price()) - level.total());
            for (Own child : level.children()) {
                Order resting = proposals.order(child.order());
                if (resting.children().size() >= Limits.CHILDREN_MAX / 2
                        || proposals.ledger().history().holds(resting)
                        || liquidity.gateway(book).waitedNs(child.id()) > UNANSWERED_NS + slowRoundTripNs(book)) {
                    return -1;
                }
                if (!leaving.containsKey(child.id())) {
                    Child open = Objects.requireNonNull(resting.child(child.id()));
                    if (!liquidity.gateway(book).cancelling(child.id()) && !placement.couldReturn(resting, open)) {
                        return -1;
                    }
                    micros += QUEUE_EACH_MICROS * Math.min(others, open.atRisk())
                            + CHILD_MICROS
                                    * ((fillsMore && children <= FEW_CHILDREN ? 0 : 1)
                                            + resting.children().size() / CHILDREN_PER_RISE);
                }
            }
        }
        return micros;
    }

    private long delayMicros(Book book, Terms terms, long wanted, boolean fillsMore) {
        return passesOwn(book) ? 0 : childPlanner.cancelFirstMicros(book, terms, wanted, fillsMore);
    }

    private long slowRoundTripNs(Book book) {
        return 2 * liquidity.gateway(book).timing().roundTripNs(0.9);
    }

    private boolean passesOwn(Book book) {
        return liquidity.gateway(book).cancelsResting() && !cancelNew.contains(book.venue());
    }

    private List<OwnLevel> inTheWay(Offer offer, Terms terms) {
        return liquidity.own(offer.book()).inTheWay(terms.yesSide(), yesPrice(offer, terms));
    }

    private boolean meetsOwn(Book book, Side taker, int yesPrice) {
        return liquidity.own(book).meets(taker, yesPrice);
    }

    private static int yesPrice(Offer offer, Terms terms) {
        return offer.childYesPrice(terms);
    }

    private static List<Offer> with(List<Offer> offers, Offer replacement) {
        List<Offer> changed = new ArrayList<>(offers);
        changed.removeIf(offer -> offer.book().equals(replacement.book()));
        // Last, so that a tie goes to a venue where nobody has to move.
        changed.add(replacement);
        return changed;
    }

    private static List<Offer> split(List<Offer> offers, Terms terms, long wanted) {
        return Planner.split(offers, terms.side(), wanted);
    }

    /** What the legs save against the limit, plus a little for each contract that they fill. */
    static long worthMicros(List<Offer> legs, Terms terms) {
        return surplusMicros(legs, terms) + FILL_EACH_MICROS * Offer.size(legs);
    }

    private static long surplusMicros(List<Offer> legs, Terms terms) {
        long micros = 0;
        for (Offer leg : legs) {
            micros += leg.priced(terms).surplusMicros();
        }
        return micros;
    }
}
