package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.Proposals;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.core.lead.routing.OrderWork;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.ClaimPriority;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.market.VenueBooks;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a leader can trade with: the books, less the desk's claims, on the venues that it is in contact with. */
public final class Liquidity {
    /** A broken feed is expected back for this long after its last batch. */
    private static final long FEED_EXPECTED_MICROS = 2_000_000;

    public final RestingSizes restingSizes = new RestingSizes(this);
    public final VenueQueues queues = new VenueQueues();

    private final Market market;
    private final RefusedTerms refusedTerms;
    private final Proposals proposals;
    private final Function<String, Gateway> gateways;
    private final Tactics tactics;
    private final RulesCache statedRules = new RulesCache();
    private final Map<String, OwnOrders> own = new HashMap<>();
    private @Nullable OwnBook[] ownByBook = new OwnBook[0];
    private long turns;

    public Liquidity(
            Market market, Proposals proposals, Function<String, Gateway> gateways, Tactics tactics, Time time) {
        this.market = market;
        refusedTerms = new RefusedTerms(time);
        this.proposals = proposals;
        this.gateways = gateways;
        this.tactics = tactics;
    }

    public List<Book> books(String contract) {
        return market.books(contract);
    }

    /** Those of the venues that the trader has chosen. */
    public List<Book> books(String contract, Terms terms) {
        List<Book> all = books(contract);
        return terms.options().venues().isEmpty()
                ? all
                : all.stream()
                        .filter(book -> terms.options().allows(book.venue()))
                        .toList();
    }

    public List<Book> books(Order order) {
        return books(order.key().contract(), order.terms());
    }

    /** Null if the desk no longer has the child's listing. */
    public @Nullable Book bookOf(Order order, Child child) {
        for (Book book : books(order.key().contract())) {
            if (book.listing().equals(child.intent().listing())) {
                return book;
            }
        }
        return null;
    }

    public Stream<Book> unlisted(String venue) {
        return market.feed(venue).unlisted().stream();
    }

    /** Whether the book's venue says that it has halted, on its feed or by refusing messages. */
    public boolean halted(Book book) {
        return book.feed().halted() || gateway(book).refusesAsHalted();
    }

    /**
     * The furthest price of YES, as a cost, that is short of the other side on every book that passes the test. A halted
     * venue's prices are frozen, and nobody can trade on them. A broken feed's last prices count, until its venue is switched off.
     */
    public long shortOfMarket(String contract, Side side, Predicate<Book> counts) {
        long reach = Long.MAX_VALUE;
        for (Book book : books(contract)) {
            int best = book.bestPrice(side.opposite());
            if (best != 0 && (book.stale() ? mayTrade(book) : !book.feed().halted()) && counts.test(book)) {
                reach = Math.min(reach, side.cost(best) - 1);
            }
        }
        return reach;
    }

    /**
     * The same for venues whose feeds have yet to show the contract at all. Their prices may be anything that does not
     * cross the other books, so only this side's best price on those is known to be short of them.
     */
    public long shortOfUnseen(String contract, Side side) {
        boolean unseen = false;
        long best = side.cost(side == Side.BUY ? 0 : Dollars.ONE);
        for (Book book : books(contract)) {
            unseen |= !book.seen() && mayTrade(book);
            if (book.bestPrice(side) != 0 && !book.stale() && !book.feed().halted()) {
                best = Math.max(best, side.cost(book.bestPrice(side)));
            }
        }
        return unseen ? best : Long.MAX_VALUE;
    }

    private boolean mayTrade(Book book) {
        return proposals.ledger().mayRouteTo(book.venue()) && !book.feed().halted();
    }

    VenueBooks feed(String venue) {
        return market.feed(venue);
    }

    public OwnOrders own(String contract) {
        return own.computeIfAbsent(contract, name -> new OwnOrders());
    }

    public OwnBook own(Book book) {
        if (book.number() >= ownByBook.length) {
            ownByBook = Arrays.copyOf(ownByBook, 2 * market.booksMade());
        }
        OwnBook known = ownByBook[book.number()];
        if (known == null) {
            known = own(book.contract()).on(book.venue());
            ownByBook[book.number()] = known;
        }
        return known;
    }

    public Gateway gateway(String venue) {
        return gateways.apply(venue);
    }

    public Gateway gateway(Book book) {
        return gateways.apply(book.venue());
    }

    public Gateway gateway(Child child) {
        return gateways.apply(child.venue());
    }

    public ListingRules rules(Book book) {
        return refusedTerms.applyTo(book, statedRules(book));
    }

    /** Returns what a child that was rejected as invalid has taught, in words; empty if nothing. */
    public String learnFromReject(Book book, Intent refused) {
        return refusedTerms.learn(book, statedRules(book), refused);
    }

    public Availability availability(Book book) {
        if (!mayTrade(book)) {
            return Availability.AWAY;
        }
        Availability session = gateway(book).availability();
        return switch (book.state()) {
            case OPEN -> session;
            case AWAITED -> session == Availability.AWAY ? session : Availability.SOON;
            case CLOSED, UNLISTED -> Availability.AWAY;
        };
    }

    public boolean ready(Book book) {
        return availability(book) == Availability.READY;
    }

    /** Whether the book is known, and its venue should soon take children again. */
    public boolean expected(Book book) {
        return book.state() == Book.State.OPEN
                && mayTrade(book)
                && gateway(book).expected();
    }

    /**
     * Whether an order that may wait this long plans on the book's size. It does not if the older orders that wait there
     * need all of the venue's messages in that time. Quotes and orders both go by it.
     */
    public boolean counts(Book book, Terms terms, long order, long waitNs) {
        return ready(book)
                || (expected(book)
                        && gateway(book).worthWaiting(waitNs)
                        && (gateway(book).sureToHaveRoom() || othersCanWait(book, terms, waitNs))
                        && queues.ahead(book.venue(), order) < gateway(book).messagesPerSec() * waitNs / 1e9);
    }

    /** Whether, after this wait, each other venue that has an offer for the order could still serve all the orders that wait. */
    private boolean othersCanWait(Book awaited, Terms terms, long waitNs) {
        Predicate<Book> pressed = book -> !book.equals(awaited)
                && (ready(book) || (expected(book) && gateway(book).outOfMessages()))
                && showsWithinLimit(book, terms)
                && servingNs(book, terms) >= waitNs
                && offerBehindOwn(book, terms, terms.size(), null) != null;
        return waitNs > 0 && books(awaited.contract(), terms).stream().noneMatch(pressed);
    }

    /**
     * Half of the time that an order keeps for its last rounds counts towards the trip. With a colleague in the way, it
     * needs two trips for the cancel, and may spend only half of its time on that.
     */
    private long servingNs(Book book, Terms terms) {
        long tripNs = gateway(book).timing().usualRoundTripNs();
        long keptNs = OrderWork.lastRoundsNs(terms);
        long neededNs = own(book).meets(terms.yesSide(), terms.yesLimit()) ? 4 * tripNs - keptNs : tripNs - keptNs / 2;
        return gateway(book).sendingNs(queues.waiting.size()) + Math.max(0, neededNs);
    }

    /** A turn after every one so far. */
    public ClaimPriority turn(Order order) {
        return new ClaimPriority(order.number(), ++turns, false);
    }

    /** The same for the order's next child on the book. It is a retry if the last one there failed, or is overdue. */
    public ClaimPriority turnOfChild(Order order, Book book) {
        List<Child> children = order.children();
        int last = children.size() - 1;
        while (last >= 0 && !children.get(last).venue().equals(book.venue())) {
            last--;
        }
        boolean retry = last >= 0
                && switch (children.get(last).state()) {
                    case REJECTED, LOST, ABANDONED -> true;
                    case PENDING ->
                        gateway(book).waitedNs(children.get(last).id())
                                > 2 * gateway(book).timing().usualRoundTripNs();
                    case WORKING, FILLED, CANCELLED -> false;
                };
        return new ClaimPriority(order.number(), ++turns, retry);
    }

    /**
     * The offers of the books that pass the test, each up to the size wanted, and short of the desk's own orders.
     *
     * @param doubting if given, they include the size that is in doubt for this turn
     */
    public List<Offer> offers(
            String contract, Terms terms, long wanted, Predicate<Book> usable, @Nullable ClaimPriority doubting) {
        List<Offer> offers = new ArrayList<>();
        int ready = 0;
        for (Book book : books(contract, terms)) {
            Offer offer = showsWithinLimit(book, terms) && usable.test(book)
                    ? offer(book, terms, wanted, own(book).takingReach(terms.yesSide()), doubting)
                    : null;
            if (offer != null) {
                // A tie goes to the earlier offer, and is no reason to wait for a venue.
                offers.add(ready(book) ? ready++ : offers.size(), offer);
            }
        }
        return offers;
    }

    /** What the books whose feeds have just broken had for the order, behind the desk's own orders too. It is all in doubt. */
    public List<Offer> staleOffers(Order order, long wanted, long waitNs) {
        Terms terms = order.terms();
        Side taker = terms.yesSide();
        List<Offer> offers = new ArrayList<>(0);
        for (Book book : books(order)) {
            Offer offer = justBroke(book) && !terms.options().postOnly() && othersCanWait(book, terms, waitNs)
                    ? Offer.of(
                            book,
                            book.staleSide(taker.opposite()),
                            rules(book),
                            terms,
                            wanted,
                            anyPrice(taker),
                            (price, shown) -> own(book).freeSize(taker, price, shown))
                    : null;
            if (offer != null) {
                offers.add(offer);
            }
        }
        return offers;
    }

    /** A book that has begun to fill again counts by what it shows. */
    private boolean justBroke(Book book) {
        return book.stale()
                && book.state() == Book.State.AWAITED
                && mayTrade(book)
                && gateway(book).loggedOn()
                && gateway(book).firstArrivalMicros() - book.staleSinceMicros() < FEED_EXPECTED_MICROS;
    }

    /** Other firms' free size on one book, as if none of the desk's own orders were in its way. */
    public @Nullable Offer offerBehindOwn(Book book, Terms terms, long wanted, @Nullable ClaimPriority doubting) {
        return offer(book, terms, wanted, anyPrice(terms.yesSide()), doubting);
    }

    /** Whether the order could use size that others hold while they wait, for the venue or for colleagues to step aside. */
    public boolean heldByOthers(Book book, Order order) {
        Terms terms = order.terms();
        Side taker = terms.yesSide();
        OwnBook ours = own(book);
        Offer.FreeSize released = (price, shown) -> ours.freeSizeOnceReleased(taker, price, shown);
        return ours.hasClaims(taker)
                && Offer.of(book, rules(book), terms, order.free(), anyPrice(taker), released) != null;
    }

    private static int anyPrice(Side taker) {
        return taker == Side.BUY ? Dollars.ONE : 0;
    }

    private @Nullable Offer offer(Book book, Terms terms, long wanted, int reach, @Nullable ClaimPriority doubting) {
        Side taker = terms.yesSide();
        OwnBook ours = own(book);
        ours.expireClaims(book.feed());
        if (terms.options().postOnly()) {
            return null;
        }
        return Offer.of(book, rules(book), terms, wanted, reach, (price, shown) -> {
            long free = ours.freeSize(taker, price, shown);
            return doubting == null || free >= Math.min(shown, wanted)
                    ? free
                    : ours.freeSizeAtMost(doubting, taker, price, shown, book.feed());
        });
    }

    /** Whether the best price, even if it is the desk's own, may be within the limit. If not, the book has no offer. */
    public boolean showsWithinLimit(Book book, Terms terms) {
        Ladder ladder = book.side(terms.yesSide().opposite());
        return ladder.depth() > 0 && mayBeWithinLimit(book, terms, ladder.price(0));
    }

    private boolean mayBeWithinLimit(Book book, Terms terms, int yesPrice) {
        return terms.yesSide().cost(yesPrice - terms.yesLimit()) <= 0
                || rules(book).paysTakers();
    }

    /** Whether the trader's venues show this much free size within the limit, before fees. No offers come to more. */
    public boolean showsAtLeast(Order order, long size) {
        Side taker = order.terms().yesSide();

        long shown = 0;
        for (Book book : books(order)) {
            Ladder ladder = book.side(taker.opposite());
            for (int rank = 0;
                    shown < size && rank < ladder.depth() && mayBeWithinLimit(book, order.terms(), ladder.price(rank));
                    rank++) {
                own(book).expireClaims(book.feed());
                shown += own(book).freeSize(taker, ladder.price(rank), ladder.size(rank));
            }
        }
        return shown >= size;
    }

    /** Other firms' best level for a taker of this outcome, among the prices of YES that pass the test. */
    public @Nullable Level othersBest(Book book, Outcome outcome, Side taker, IntPredicate wanted) {
        Side maker = outcome.side(taker, Outcome.YES).opposite();
        Ladder ladder = book.side(maker);
        for (int rank = 0; rank < ladder.depth(); rank++) {
            int yesPrice = ladder.price(rank);
            long size = wanted.test(yesPrice) ? own(book).othersSize(maker, yesPrice, ladder.size(rank)) : 0;
            if (size > 0) {
                return Offer.level(book, rules(book), outcome, taker, yesPrice, size);
            }
        }
        return null;
    }

    /** Whether some feed has yet to show what the desk's children on this side did to its book. */
    public boolean awaitsFeeds(Order order) {
        for (Book book : books(order)) {
            own(book).expireClaims(book.feed());
            if (own(book).hasClaims(order.terms().yesSide())) {
                return true;
            }
        }
        return false;
    }

    /** If not, none of the size within the order's limit is in doubt. */
    public boolean mayHaveDoubts(Order order) {
        for (Book book : books(order)) {
            if (justBroke(book)
                    || (own(book).mayHaveDoubts(order.terms().yesSide()) && showsWithinLimit(book, order.terms()))) {
                return true;
            }
        }
        return false;
    }

    /** The boldest price, up to that price of YES, at which a child of this size is safe for the limit; else 0. */
    public int boldestPrice(Terms terms, Book book, int reach, boolean resting, long size) {
        Side side = terms.yesSide();
        int from = (int) side.cost(Math.min(side.cost(reach), side.cost(terms.yesLimit())));
        return new WorstFill(rules(book), book.listing(), terms)
                .boldestPrice(Outcome.YES.price(from, terms.outcome()), resting, size);
    }

    /**
     * Sets the size aside for a child, or for a parent that will send one as soon as it can.
     *
     * @param turn given if later orders should wait to see whether it is really taken
     */
    public void claim(String owner, @Nullable ClaimPriority turn, Order order, Offer taken) {
        Terms terms = order.terms();
        if (tactics.respectsClaims()) {
            for (Level level : taken.levels()) {
                int price = terms.outcome().price(level.price(), Outcome.YES);
                own(taken.book()).claim(owner, turn, terms.yesSide(), price, level.size());
            }
        }
    }

    public void opened(Order order, Child child) {
        Own ours = ownChild(order, child);
        own(order.key().contract()).add(ours, ours.resting() ? child.atRisk() : 0);
        if (ours.resting()) {
            restingSizes.opened(order, child);
            for (Book book : books(order.key().contract())) {
                if (book.venue().equals(ours.venue())) {
                    book.watchLevel(ours.side(), ours.price());
                    book.rests(ours.side(), ours.price(), child.atRisk());
                }
            }
        }
    }

    /** Undoes {@link #opened}. */
    public void closed(Order order, Child child) {
        own(order.key().contract()).remove(ownChild(order, child));
        restingSizes.closed(child);
    }

    /** Call it after each change to an order that may have resting children. */
    public void resized(Order order) {
        for (Child child : order.unsettledChildren()) {
            boolean mayBeReduced = order.amendmentCount() > 0 && child.state() != ChildState.PENDING;
            if (child.intent().resting() && (child.filled() > 0 || mayBeReduced)) {
                own(order.key().contract()).on(child.venue()).resize(ownChild(order, child), child.atRisk());
            }
        }
    }

    /** Whether the child's price reaches the desk's best on the other side, on any venue. */
    public boolean crossesDesk(Order order, Child child) {
        Own ours = ownChild(order, child);
        return ours.side().cost(ours.price())
                > ours.side().cost(own(order.key().contract()).uncrossedReach(ours.side()));
    }

    public static Own ownChild(Order order, Child child) {
        Intent intent = child.intent();
        int price = order.terms().outcome().price(intent.price(), Outcome.YES);
        return new Own(order.number(), child.id(), child.venue(), order.terms().yesSide(), price, intent.resting());
    }

    private ListingRules statedRules(Book book) {
        return statedRules.of(book, proposals.ledger().desk(), proposals.atMicros());
    }
}
