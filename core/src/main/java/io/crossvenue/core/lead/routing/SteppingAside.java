package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.lead.resting.ReservedPrices;
import io.crossvenue.core.lead.resting.RestingPlacement;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.ClaimPriority;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.market.OwnLevel;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a colleague's resting order from hiding the size behind it. When that size is worth more than the order's place
 * in the queue, the order is cancelled, the taker goes once the cancel is confirmed, and the order rests again.
 */
public final class SteppingAside {
    /** So many children step aside for nothing if the taker would otherwise fill less. */
    private static final int FEW_CHILDREN = 20;

    /** A larger crowd is asked in several goes, so that no log entry is too long. */
    private static final int ASKED_AT_ONCE = 1_000;

    /** Each costs a whole split. A book of whole cents has fewer, and of more, an even sample is tried. */
    private static final int DEPTHS_TRIED_MAX = 100;

    /** What a contract is worth to an order that would otherwise not fill it, besides what it saves against the limit. */
    private static final long FILL_EACH_MICROS = 5_000;
    /** What it costs to cancel and rest a child. */
    private static final long CHILD_MICROS = 20_000;
    /** What a contract loses if its child is too small to rest again: all that it could be worth. */
    private static final long STRANDED_EACH_MICROS = 1_000_000;
    /** What a resting contract loses by going behind another firm's contract at its price. */
    private static final long QUEUE_EACH_MICROS = 1_000;

    /** How long a taker waits for confirmations, beyond the time that they should take. */
    private static final long WAIT_NS = 2_000 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final RestingPlacement placement;
    private final ReservedPrices reserved;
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
     * @param hidden the books whose size would have helped, and was left behind them
     */
    public record Choice(List<Offer> offers, Map<Book, Long> savingsMicros, List<Book> hidden) {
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
            Time time,
            Consumer<RoutingEvent> events,
            LongConsumer attend) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.placement = placement;
        this.reserved = reserved;
        this.time = time;
        this.events = events;
        this.attend = attend;
    }

    /** If {@code doubting} is given, the offers include the size that is in doubt for that priority. */
    public Choice choose(
            Order order, OrderWork work, long wanted, Predicate<Book> usable, @Nullable ClaimPriority doubting) {
        long waitNs = work.asideLeftNs(order, time);
        return choose(
                order.key().contract(),
                order.terms(),
                wanted,
                usable,
                book -> work.waitedInVainAt(book.venue()) ? 0 : waitNs,
                doubting);
    }

    /**
     * The usable books' offers, each reaching behind as many of the desk's own orders as is worth it.
     *
     * @param waitNs how long the order may wait for cancels on a book
     */
    Choice choose(
            String contract,
            Terms terms,
            long wanted,
            Predicate<Book> usable,
            ToLongFunction<Book> waitNs,
            @Nullable ClaimPriority doubting) {
        List<Offer> offers = liquidity.offers(contract, terms, wanted, usable, doubting);
        List<Book> hidden = new ArrayList<>(0);
        Map<Book, Long> savings = new HashMap<>(0);
        for (Book book : liquidity.books(contract, terms)) {
            Offer all = liquidity.showsWithinLimit(book, terms)
                            && meetsOwn(book, terms.yesSide(), terms.yesLimit())
                            && usable.test(book)
                    ? liquidity.offerBehindOwn(book, terms, wanted, doubting)
                    : null;
            if (all == null || !meetsOwn(book, terms.yesSide(), all.childYesPrice(terms))) {
                continue;
            }
            List<Offer> plain = split(offers, terms, wanted);
            long gainMicros = worthMicros(split(with(offers, all), terms, wanted), terms) - worthMicros(plain, terms);
            List<Offer> best = worthIt(offers, plain, all, gainMicros, terms, wanted, waitNs.applyAsLong(book));
            if (best != null) {
                List<Offer> legs = split(best, terms, wanted);
                savings.put(book, Offer.surplusMicros(legs, terms) - Offer.surplusMicros(plain, terms));
                offers = best;
            } else if (gainMicros > 0) {
                hidden.add(book);
            }
        }
        return new Choice(offers, savings, hidden);
    }

    /** Gets the desk's own orders out of a leg's way. Returns whether its child can go now; if not, the order waits. */
    boolean clearWay(Order order, OrderWork work, Offer leg, Choice choice) {
        Book book = leg.book();
        Terms terms = order.terms();
        if (!meetsOwn(book, terms.yesSide(), leg.childYesPrice(terms))) {
            return true;
        }
        List<OwnLevel> levels = inTheWay(leg, terms);
        int count = count(levels);
        boolean passes = passesOwn(book, count);
        Set<String> children = new HashSet<>();
        List<Own> asked = levels.stream()
                .flatMap(level -> level.children().stream())
                .filter(child -> !neverArrived(book, child))
                .limit(ASKED_AT_ONCE)
                .toList();
        if (asked.isEmpty()) {
            return true;
        }
        for (Own child : asked) {
            children.add(child.id());
            ask(book, child, passes);
        }
        proposals.propose(new OrderEdit.Annotate(
                order.number(),
                "asked " + children.size() + " of the desk's resting orders on " + book.venue()
                        + " to step aside, to save " + Dollars.moneyText(choice.savingsMicros.getOrDefault(book, 0L))));
        if (passes) {
            return true;
        }
        Own way = new Own(
                order.number(),
                order.id() + "/" + book.venue(),
                book.venue(),
                terms.yesSide(),
                leg.childYesPrice(terms),
                false);
        long waitNs = Math.min(cancelsNs(book, count) + WAIT_NS, work.asideLeftNs(order, time));
        Wait wait = new Wait(way, leg.size(), children, time.nowNs() + waitNs);
        liquidity.own(book.contract()).add(way);
        liquidity.claim(way.id(), null, order, leg);
        work.waits.add(wait);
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
            if (late) {
                work.waitedInVain.add(wait);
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

    private void ask(Book book, Own child, boolean passes) {
        if (leaving.putIfAbsent(child.id(), new ArrayList<>(1)) == null) {
            events.accept(RoutingEvent.STEPPED_ASIDE);
            proposals.propose(new OrderEdit.RaiseChildCap(
                    child.order(), child.id() + " steps aside for another of the desk's orders"));
        }
        if (!passes) {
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
            List<Offer> offers, List<Offer> plain, Offer all, long gainMicros, Terms terms, long wanted, long waitNs) {
        Book book = all.book();
        List<Offer> best = null;
        long bestWorth = worthMicros(plain, terms);
        for (int depth : depthsToTry(all, terms)) {
            Offer part = new Offer(book, all.rules(), all.levels().subList(0, depth));
            List<Offer> with = with(offers, part);
            List<Offer> legs = split(with, terms, wanted);
            // An order does not go unfilled only to save two messages.
            boolean fillsMore = Offer.size(legs) > Offer.size(plain);
            long costMicros = costMicros(part, terms, fillsMore, gainMicros, waitNs);
            if (costMicros < 0) {
                break;
            }
            long worth = worthMicros(legs, terms) - costMicros;
            if (worth > bestWorth) {
                best = with;
                bestWorth = worth;
            }
        }
        return best;
    }

    /** Going deeper costs nothing until it meets more of the desk's children, so only the last depth before each counts. */
    private List<Integer> depthsToTry(Offer all, Terms terms) {
        Side side = terms.yesSide();
        Deque<OwnLevel> ahead = new ArrayDeque<>(inTheWay(all, terms));
        List<Integer> depths = new ArrayList<>();
        for (int depth = 0; depth < all.levels().size(); depth++) {
            long reach = side.cost(
                    new Offer(all.book(), all.rules(), all.levels().subList(0, depth + 1)).childYesPrice(terms));
            int before = ahead.size();
            while (!ahead.isEmpty() && side.cost(ahead.getFirst().price()) <= reach) {
                ahead.removeFirst();
            }
            if (depth > 0 && ahead.size() < before) {
                depths.add(depth);
            }
        }
        depths.add(all.levels().size());
        int stride = 1 + depths.size() / DEPTHS_TRIED_MAX;
        return IntStream.range(0, depths.size())
                .filter(at -> at == 0 || (depths.size() - 1 - at) % stride == 0)
                .mapToObj(depths::get)
                .toList();
    }

    /** What stepping aside for this offer costs the desk's resting orders, or -1 if they cannot or it is over the most. */
    private long costMicros(Offer offer, Terms terms, boolean fillsMore, long mostMicros, long waitNs) {
        Book book = offer.book();
        List<OwnLevel> levels = inTheWay(offer, terms);
        int count = count(levels);
        boolean needsCancels = levels.stream()
                .flatMap(level -> level.children().stream())
                .anyMatch(child -> !neverArrived(book, child));
        if (needsCancels && !passesOwn(book, count) && cancelsNs(book, count) >= waitNs) {
            return -1;
        }
        long micros = 0;
        for (OwnLevel level : levels) {
            long others = Math.max(0, book.side(terms.yesSide().opposite()).sizeAt(level.price()) - level.total());
            for (Own child : level.children()) {
                long lossMicros = lossMicros(book, child, others, fillsMore && count <= FEW_CHILDREN);
                micros += lossMicros;
                if (lossMicros < 0 || micros >= mostMicros) {
                    return -1;
                }
            }
        }
        return micros;
    }

    /** What one child loses by stepping aside, with so much of other firms' at its price. It is -1 if it cannot. */
    private long lossMicros(Book book, Own child, long others, boolean messagesAreFree) {
        Order resting = proposals.order(child.order());
        Gateway gateway = liquidity.gateway(book);
        if (neverArrived(book, child)) {
            return 0;
        } else if (proposals.ledger().history().holds(resting) || isIgnored(book, child)) {
            return -1;
        } else if (leaving.containsKey(child.id()) || gateway.cancelling(child.id())) {
            return 0;
        } else if (!RestingPlacement.hasChildToSpare(resting)) {
            return -1;
        }
        Child open = Objects.requireNonNull(resting.child(child.id()));
        return placement.couldReturn(resting, open)
                ? Sizes.totalMicros(QUEUE_EACH_MICROS, Math.min(others, open.atRisk()))
                        + (messagesAreFree ? 0 : CHILD_MICROS)
                : Sizes.totalMicros(STRANDED_EACH_MICROS, open.atRisk());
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

    /** The book or the venue shows that it is not there, so a taker may pass. Should it still arrive, the venue lets neither trade with the other. */
    private boolean neverArrived(Book book, Own child) {
        Gateway gateway = liquidity.gateway(book);
        Child unanswered = isStuck(book, child) ? proposals.order(child.order()).child(child.id()) : null;
        return unanswered != null
                && unanswered.state() == ChildState.PENDING
                && (gateway.absent(child.id()) || showsOnlyColleagues(book, child))
                && gateway.preventsSelfTrades();
    }

    /** Whether the child's level shows no more than the desk's other children there, and what has just left it. */
    private boolean showsOnlyColleagues(Book book, Own child) {
        OwnBook ours = liquidity.own(book);
        long shown = book.side(child.side()).sizeAt(child.price());
        return ours.freeSize(child.side().opposite(), child.price(), shown + ours.sizeOf(child)) == 0;
    }

    /** How long it should take to have so many cancels confirmed. */
    private long cancelsNs(Book book, int count) {
        return slowRoundTripNs(book)
                + (long)
                        (1_000.0 * Time.MILLIS * count / liquidity.gateway(book).messagesPerSec());
    }

    private long slowRoundTripNs(Book book) {
        return 2 * liquidity.gateway(book).timing().usualRoundTripNs();
    }

    /** Whether the venue itself will cancel so many children as the taker reaches them. */
    private boolean passesOwn(Book book, int count) {
        return count <= ASKED_AT_ONCE && liquidity.gateway(book).cancelsResting() && !cancelNew.contains(book.venue());
    }

    private static int count(List<OwnLevel> levels) {
        int count = 0;
        for (OwnLevel level : levels) {
            count += level.count();
        }
        return count;
    }

    private List<OwnLevel> inTheWay(Offer offer, Terms terms) {
        return liquidity.own(offer.book()).inTheWay(terms.yesSide(), offer.childYesPrice(terms));
    }

    private boolean meetsOwn(Book book, Side taker, int yesPrice) {
        return liquidity.own(book).meets(taker, yesPrice);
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
    private static long worthMicros(List<Offer> legs, Terms terms) {
        return Offer.surplusMicros(legs, terms) + Sizes.totalMicros(FILL_EACH_MICROS, Offer.size(legs));
    }
}
