package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.ListingTerms;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.market.OwnSizes;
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
import io.crossvenue.core.settle.Availability;
import io.crossvenue.core.settle.Gateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a leader can trade with: the books, less the desk's claims, on the venues that it is in contact with. */
final class Liquidity {
    /** Other firms' size changes a little all the time. On a level that we take whole, that is not new size. */
    private static final int WHOLE_LEVEL_MARGIN_DIVISOR = 2;

    private final Market market;
    private final Shortfalls shortfalls;
    private final RefusedTerms refusedTerms;
    private final Proposals proposals;
    private final Function<String, Gateway> gateways;
    private final Tactics tactics;
    private final Map<String, Claims> claims = new HashMap<>();
    private final Map<String, OwnOrders> own = new HashMap<>();
    private final Map<String, OwnSizes> ownSizes = new HashMap<>();

    Liquidity(Market market, Proposals proposals, Function<String, Gateway> gateways, Tactics tactics, Time time) {
        this.market = market;
        shortfalls = new Shortfalls(time);
        refusedTerms = new RefusedTerms(time);
        this.proposals = proposals;
        this.gateways = gateways;
        this.tactics = tactics;
    }

    List<Book> books(String contract) {
        return market.books(contract);
    }

    /** Those of the venues that the trader has chosen. */
    List<Book> books(String contract, Terms terms) {
        List<Book> all = books(contract);
        return terms.options().venues().isEmpty()
                ? all
                : all.stream()
                        .filter(book -> terms.options().allows(book.venue()))
                        .toList();
    }

    List<Book> books(Order order) {
        return books(order.key().contract(), order.terms());
    }

    /** Null if the desk no longer has the child's listing. */
    @Nullable
    Book bookOf(Order order, Child child) {
        for (Book book : books(order.key().contract())) {
            if (book.listing().equals(child.intent().listing())) {
                return book;
            }
        }
        return null;
    }

    Stream<Book> unlisted(String venue) {
        return market.feed(venue).unlisted().stream();
    }

    /** Whether the book's venue says that it has halted, on its feed or by refusing messages. */
    boolean halted(Book book) {
        return book.feed().halted() || gateway(book).refusesAsHalted();
    }

    /**
     * The furthest price of YES, as a cost, that is short of the other side on every book that passes the test. A halted
     * venue's prices are frozen, and nobody can trade on them.
     */
    long shortOfMarket(String contract, Side side, Predicate<Book> counts) {
        long reach = Long.MAX_VALUE;
        for (Book book : books(contract)) {
            Ladder ladder = book.side(side.opposite());
            if (ladder.depth() > 0 && !book.feed().halted() && counts.test(book)) {
                reach = Math.min(reach, side.cost(ladder.price(0)) - 1);
            }
        }
        return reach;
    }

    Claims claims(String contract) {
        return claims.computeIfAbsent(contract, name -> new Claims());
    }

    OwnOrders own(String contract) {
        return own.computeIfAbsent(contract, name -> new OwnOrders());
    }

    OwnSizes ownSizes(String contract) {
        return ownSizes.computeIfAbsent(contract, name -> new OwnSizes());
    }

    Gateway gateway(Book book) {
        return gateways.apply(book.venue());
    }

    Gateway gateway(Child child) {
        return gateways.apply(child.venue());
    }

    ListingRules rules(Book book) {
        return refusedTerms.applyTo(book, statedRules(book));
    }

    /** Returns what a child that was rejected as invalid has taught, in words; empty if nothing. */
    String learnFromReject(Book book, Intent refused) {
        return refusedTerms.learn(book, statedRules(book), refused);
    }

    Availability availability(Book book) {
        if (!proposals.ledger().mayRouteTo(book.venue()) || book.feed().halted()) {
            return Availability.AWAY;
        }
        Availability session = gateway(book).availability();
        return switch (book.state()) {
            case OPEN -> session;
            case AWAITED -> session == Availability.AWAY ? session : Availability.SOON;
            case CLOSED, UNLISTED -> Availability.AWAY;
        };
    }

    boolean ready(Book book) {
        return availability(book) == Availability.READY;
    }

    /** The offers of the books that pass the test, each up to the size wanted, and short of the desk's own orders. */
    List<Offer> offers(String contract, Terms terms, long wanted, Predicate<Book> usable) {
        List<Offer> offers = new ArrayList<>();
        OwnOrders ours = own(contract);
        for (Book book : books(contract, terms)) {
            Offer offer = usable.test(book)
                    ? offer(book, terms, wanted, ours.takingReach(book.venue(), terms.yesSide()))
                    : null;
            if (offer != null) {
                offers.add(offer);
            }
        }
        return offers;
    }

    /** Other firms' free size on one book, as if none of the desk's own orders were in its way. */
    @Nullable
    Offer offerBehindOwn(Book book, Terms terms, long wanted) {
        return offer(book, terms, wanted, terms.yesSide() == Side.BUY ? Dollars.ONE : 0);
    }

    private @Nullable Offer offer(Book book, Terms terms, long wanted, int reach) {
        Side taker = terms.yesSide();
        Claims inPlay = claims(book.contract());
        inPlay.expire(book);
        if (terms.options().postOnly() || book.side(taker.opposite()).depth() == 0) {
            return null;
        }
        return Offer.of(
                book,
                rules(book),
                terms,
                wanted,
                reach,
                (price, shown) ->
                        inPlay.unclaimed(book.venue(), taker, price, othersSize(book, taker.opposite(), price, shown)));
    }

    /** What a displayed level holds besides the desk's own children. */
    long othersSize(Book book, Side maker, int price, long shown) {
        return Math.max(0, shown - ownSizes(book.contract()).total(book.venue(), maker, price));
    }

    /** Other firms' best level for a taker of this outcome, among the prices of YES that pass the test. */
    @Nullable
    Level othersBest(Book book, Outcome outcome, Side taker, IntPredicate wanted) {
        Side maker = outcome.side(taker, Outcome.YES).opposite();
        Ladder ladder = book.side(maker);
        for (int rank = 0; rank < ladder.depth(); rank++) {
            int yesPrice = ladder.price(rank);
            long size = wanted.test(yesPrice) ? othersSize(book, maker, yesPrice, ladder.size(rank)) : 0;
            if (size > 0) {
                return Offer.level(book, rules(book), outcome, taker, yesPrice, size);
            }
        }
        return null;
    }

    /** Whether children have often found less than the books showed, of late. */
    boolean shifting() {
        return shortfalls.frequent();
    }

    /** Whether some feed has yet to show what the desk's children on this side did to its book. */
    boolean awaitsFeeds(Order order) {
        Claims inPlay = claims(order.key().contract());
        return books(order).stream()
                .anyMatch(book -> inPlay.pending(book, order.terms().yesSide()));
    }

    /** The boldest price, up to that price of YES, at which a child of this size is safe for the limit; else 0. */
    int boldestPrice(Terms terms, Book book, int reach, boolean resting, long size) {
        Side side = terms.yesSide();
        int from = (int) side.cost(Math.min(side.cost(reach), side.cost(terms.yesLimit())));
        return new WorstFill(rules(book), book.listing(), terms)
                .boldestPrice(Outcome.YES.price(from, terms.outcome()), resting, size);
    }

    /** Sets the size aside for a child, or for a parent that will send one as soon as it can. */
    void claim(String owner, Order order, Offer taken) {
        Terms terms = order.terms();
        if (tactics.respectsClaims()) {
            for (Level level : taken.levels()) {
                int price = terms.outcome().price(level.price(), Outcome.YES);
                Claims inPlay = claims(order.key().contract());
                long shown = taken.book().side(terms.yesSide().opposite()).sizeAt(price);
                boolean whole =
                        shifting() && inPlay.unclaimed(level.venue(), terms.yesSide(), price, shown) <= level.size();
                inPlay.claim(
                        level.venue(),
                        owner,
                        terms.yesSide(),
                        price,
                        level.size() + (whole ? shown / WHOLE_LEVEL_MARGIN_DIVISOR : 0));
            }
        }
    }

    void opened(Order order, Child child) {
        own(order.key().contract()).add(ownChild(order, child));
        if (child.intent().resting()) {
            ownSizes(order.key().contract()).add(ownChild(order, child), child.atRisk());
        }
    }

    /** Undoes {@link #opened}. */
    void closed(Order order, Child child) {
        own(order.key().contract()).remove(ownChild(order, child));
        ownSizes(order.key().contract()).remove(child.id());
    }

    /** Call it after each change to an order that may have resting children. */
    void resized(Order order) {
        OwnSizes sizes = ownSizes(order.key().contract());
        for (Child child : order.children()) {
            if (child.intent().resting()) {
                sizes.resize(child.id(), child.atRisk());
            }
        }
    }

    /** What a child's end says of the book, as of that time on its venue's clock. */
    void ended(Order order, Child child, long venueMicros) {
        Claims inPlay = claims(order.key().contract());
        Own ours = ownChild(order, child);
        own(order.key().contract()).remove(ours);
        if (ours.resting()) {
            ownSizes(order.key().contract()).remove(child.id());
            inPlay.markWithdrawn(
                    child.venue(), ours.side(), ours.price(), child.intent().size(), venueMicros);
        }
        if (child.state() == ChildState.FILLED) {
            inPlay.resolve(child.venue(), child.id(), venueMicros);
            return;
        }
        inPlay.release(child.venue(), child.id());
        if (child.state() == ChildState.CANCELLED && !ours.resting()) {
            shortfalls.add();
            inPlay.markGone(child.venue(), ours.side(), ours.price(), venueMicros);
        }
    }

    /** Whether the child's price reaches the desk's best on the other side, on any venue. */
    boolean crossesDesk(Order order, Child child) {
        Own ours = ownChild(order, child);
        return ours.side().cost(ours.price())
                > ours.side().cost(own(order.key().contract()).uncrossedReach(ours.side()));
    }

    static Own ownChild(Order order, Child child) {
        Intent intent = child.intent();
        int price = order.terms().outcome().price(intent.price(), Outcome.YES);
        return new Own(order.number(), child.id(), child.venue(), order.terms().yesSide(), price, intent.resting());
    }

    private ListingRules statedRules(Book book) {
        Contract contract = proposals.ledger().desk().contract(book.contract());
        ListingTerms set = contract == null ? ListingTerms.NONE : contract.termsOn(book.venue());
        return book.rulesUnder(ListingRules.of(gateway(book).terms(), set, proposals.atMicros()));
    }
}
