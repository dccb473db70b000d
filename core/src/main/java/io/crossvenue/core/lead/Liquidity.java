package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.Market;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.core.plan.Quote;
import io.crossvenue.core.settle.Availability;
import io.crossvenue.core.settle.Gateway;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** What a leader can trade with: the books, less the desk's claims, on the venues that it is in contact with. */
final class Liquidity {
    /** Other firms' size changes a little all the time. On a level that we take whole, that is not new size. */
    private static final int WHOLE_LEVEL_MARGIN_DIVISOR = 2;

    private final Market market;
    private final Shortfalls shortfalls;
    private final Proposals proposals;
    private final Function<String, Gateway> gateways;
    private final Tactics tactics;
    private final Map<String, Claims> claims = new HashMap<>();

    Liquidity(Market market, Proposals proposals, Function<String, Gateway> gateways, Tactics tactics, Time time) {
        this.market = market;
        shortfalls = new Shortfalls(time);
        this.proposals = proposals;
        this.gateways = gateways;
        this.tactics = tactics;
    }

    List<Book> books(String contract) {
        return market.books(contract);
    }

    boolean closed(String contract) {
        return market.closed(contract);
    }

    Claims claims(String contract) {
        return claims.computeIfAbsent(contract, name -> new Claims());
    }

    Gateway gateway(Book book) {
        return gateways.apply(book.feed().venue());
    }

    Availability availability(Book book) {
        if (!proposals.ledger().mayRouteTo(book.feed().venue())) {
            return Availability.AWAY;
        }
        Availability session = gateway(book).availability();
        return switch (book.state()) {
            case OPEN -> session;
            case AWAITED -> session == Availability.AWAY ? session : Availability.SOON;
            case CLOSED, UNLISTED -> Availability.AWAY;
        };
    }

    /** The offers of the books that pass the test, each up to the size wanted. */
    List<Offer> offers(String contract, Terms terms, long wanted, Predicate<Book> usable) {
        List<Offer> offers = new ArrayList<>();
        Claims inPlay = claims(contract);
        long now = proposals.atMicros();
        for (Book book : books(contract)) {
            Offer offer = book.state() == Book.State.OPEN && usable.test(book)
                    ? Offer.of(book, gateway(book).terms(), inPlay, terms, wanted, now)
                    : null;
            if (offer != null) {
                offers.add(offer);
            }
        }
        return offers;
    }

    Quote quote(String contract, Terms terms) {
        List<Offer> offers = offers(contract, terms, terms.size(), this::inContact);
        long now = proposals.atMicros();
        List<Quote.Leg> legs = tactics.split(offers, terms, terms.size(), offer -> 0, now).stream()
                .map(leg -> leg.priced(terms, now))
                .toList();
        return new Quote(legs, arrival(contract, terms));
    }

    Arrival arrival(String contract, Terms terms) {
        long now = proposals.atMicros();
        List<Level> seen = levels(contract, terms.outcome(), terms.side(), 1);
        Offer best = Planner.bestSingle(offers(contract, terms, terms.size(), this::inContact), terms, now);
        return best == null
                ? new Arrival(seen, "", 0, 0)
                : new Arrival(
                        seen,
                        best.venue().name(),
                        best.size(),
                        best.priced(terms, now).surplusMicros());
    }

    /** Displayed levels that a taker on this side would meet, to that depth on each venue, best net price first. */
    List<Level> levels(String contract, Outcome outcome, Side taker, int depth) {
        List<Level> levels = new ArrayList<>();
        for (Book book : books(contract)) {
            Ladder ladder = book.side(outcome.side(taker, Outcome.YES).opposite());
            FeeSchedule fee = gateway(book).terms().feeAt(proposals.atMicros());
            for (int rank = 0; rank < Math.min(depth, ladder.depth()); rank++) {
                levels.add(Offer.level(book, fee, outcome, taker, ladder.price(rank), ladder.size(rank)));
            }
        }
        levels.sort(Comparator.comparingLong(level -> taker.cost(level.netMicros())));
        return levels;
    }

    /** Whether children have often found less than the books showed, of late. */
    boolean shifting() {
        return shortfalls.frequent();
    }

    /** Whether some feed has yet to show what the desk's children on this side did to its book. */
    boolean awaitsFeeds(String contract, Side taker) {
        return books(contract).stream().anyMatch(book -> claims(contract).pending(book, taker));
    }

    /**
     * The boldest price for a child of this size that is safe for the limit, clear of the desk's own orders and no dearer
     * than {@code cost}, which is a {@link Side#cost}. It is 0 if there is none.
     */
    int boldestPrice(Order order, Book book, long cost, boolean resting, long size, long wallMicros) {
        Terms terms = order.terms();
        Side side = terms.side();
        int clear = claims(order.key().contract()).reach(book.feed().venue(), terms.yesSide(), resting);
        long reach = Math.min(
                cost, Math.min(side.cost(terms.limit()), side.cost(Outcome.YES.price(clear, terms.outcome()))));
        return new WorstFill(gateway(book).terms(), book.listing(), terms, wallMicros)
                .boldestPrice((int) side.cost(reach), resting, size);
    }

    /** Sets the size aside for a child, or for a parent that is fetching its size back from elsewhere. */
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
        claims(order.key().contract()).opened(child.venue(), own(order, child));
    }

    /** What a child's end says of the book, as of that time on its venue's clock. */
    void ended(Order order, Child child, long venueMicros) {
        Claims inPlay = claims(order.key().contract());
        Claims.Own own = own(order, child);
        inPlay.ended(child.venue(), own, child.intent().size(), venueMicros);
        if (child.state() == ChildState.FILLED) {
            inPlay.resolve(child.venue(), child.id(), venueMicros);
            return;
        }
        inPlay.release(child.venue(), child.id());
        if (child.state() == ChildState.CANCELLED && !own.resting()) {
            shortfalls.add();
            inPlay.markGone(child.venue(), own.side(), own.price(), venueMicros);
        }
    }

    private boolean inContact(Book book) {
        return availability(book) != Availability.AWAY;
    }

    private static Claims.Own own(Order order, Child child) {
        Intent intent = child.intent();
        int price = order.terms().outcome().price(intent.price(), Outcome.YES);
        return new Claims.Own(child.id(), order.terms().yesSide(), price, intent.resting());
    }
}
