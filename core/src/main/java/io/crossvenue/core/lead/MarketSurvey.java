package io.crossvenue.core.lead;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PassedOver;
import io.crossvenue.core.order.PassedOver.Why;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.ListingState;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.core.plan.Quote;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Describes the market that an order meets, for its quote and its explanation. It changes nothing. */
final class MarketSurvey {
    private final Proposals proposals;
    private final Liquidity liquidity;
    private final SteppingAside aside;
    private final ChildPlanner planner;

    MarketSurvey(Proposals proposals, Liquidity liquidity, SteppingAside aside, ChildPlanner planner) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.aside = aside;
        this.planner = planner;
    }

    Quote quote(String contract, Terms terms) {
        SteppingAside.Choice choice = choose(contract, terms);
        List<Quote.Leg> legs = planner.split(choice.offers(), terms, terms.size()).stream()
                .map(leg -> leg.priced(terms))
                .toList();
        return new Quote(legs, arrival(contract, terms, choice));
    }

    /** Why an immediate order gets no more, when its choice among the usable books has no offer. */
    Stop shortfall(Order order, SteppingAside.Choice choice, Predicate<Book> usable) {
        List<Book> chosen = liquidity.books(order);
        if (chosen.stream().noneMatch(liquidity::ready)) {
            return chosen.stream().anyMatch(book -> book.state() == Book.State.OPEN && liquidity.halted(book))
                    ? Stop.VENUES_HALTED
                    : Stop.NO_VENUE;
        }
        Terms terms = order.terms();
        return PassedOver.shortfall(liquidity.books(order.key().contract()).stream()
                .map(book -> passedOver(book, best(book, terms), terms, choice, usable))
                .filter(Objects::nonNull)
                .toList());
    }

    ListingState state(Book book) {
        Contract contract = proposals.ledger().desk().contract(book.contract());
        return ListingState.of(book, liquidity.books(book.contract()), contract, liquidity.rules(book));
    }

    /** What a new order with these terms could take, among the books that are {@link #inReach in reach}. */
    SteppingAside.Choice choose(String contract, Terms terms) {
        long waitNs = OrderWork.waitForNs(terms, proposals.atMicros());
        return aside.choose(contract, terms, terms.size(), book -> inReach(book, terms), book -> waitNs, null);
    }

    Arrival arrival(String contract, Terms terms, SteppingAside.Choice choice) {
        List<Level> seen = new ArrayList<>();
        List<PassedOver> passedOver = new ArrayList<>(0);
        for (Book book : liquidity.books(contract)) {
            Level top = best(book, terms);
            if (top != null) {
                seen.add(top);
            }
            PassedOver passed = passedOver(book, top, terms, choice, each -> inReach(each, terms));
            if (passed != null) {
                passedOver.add(passed);
            }
        }
        seen.sort(Comparator.comparingLong(level -> terms.side().cost(level.netMicros())));
        Offer best = Planner.bestSingle(choice.offers(), terms);
        return best == null
                ? new Arrival(seen, "", 0, 0, passedOver, 0)
                : new Arrival(
                        seen,
                        best.venue(),
                        best.size(),
                        best.priced(terms).surplusMicros(),
                        passedOver,
                        choice.savingMicros());
    }

    boolean inReach(Book book, Terms terms) {
        return liquidity.counts(book, OrderWork.waitForNs(terms, proposals.atMicros()));
    }

    private @Nullable Level best(Book book, Terms terms) {
        return liquidity.othersBest(book, terms.outcome(), terms.side(), price -> true);
    }

    /** @param top other firms' best level on the book */
    private @Nullable PassedOver passedOver(
            Book book, @Nullable Level top, Terms terms, SteppingAside.Choice choice, Predicate<Book> usable) {
        boolean hidden = choice.hidden().contains(book);
        if (!liquidity.showsWithinLimit(book, terms) || (!hidden && Offer.on(book, choice.offers()) != null)) {
            return null;
        }
        Level passed = hidden
                ? liquidity.othersBest(
                        book, terms.outcome(), terms.side(), price -> behindOwn(book, terms.yesSide(), price))
                : top;
        if (passed != null && withinLimit(passed, terms)) {
            return new PassedOver(book.venue(), passed.price(), passed.size(), why(book, terms, passed, usable));
        }
        Ladder ladder = book.side(terms.yesSide().opposite());
        Level front = ladder.depth() == 0 || !behindOwn(book, terms.yesSide(), ladder.price(0))
                ? null
                : Offer.level(
                        book, liquidity.rules(book), terms.outcome(), terms.side(), ladder.price(0), ladder.size(0));
        return front != null && withinLimit(front, terms)
                ? new PassedOver(book.venue(), front.price(), front.size(), Why.OWN_ORDER)
                : null;
    }

    private boolean claimed(Book book, Terms terms, int yesPrice, long size) {
        liquidity.own(book).expireClaims(book.feed());
        return liquidity.own(book).unclaimed(terms.yesSide(), yesPrice, size) == 0;
    }

    private boolean behindOwn(Book book, Side taker, int yesPrice) {
        return taker.cost(yesPrice) > taker.cost(liquidity.own(book).takingReach(taker));
    }

    private static boolean withinLimit(Level level, Terms terms) {
        return terms.side().cost(level.netMicros() - terms.limit() * Dollars.MICROS_PER_PRICE_UNIT) <= 0;
    }

    private Why why(Book book, Terms terms, Level level, Predicate<Book> usable) {
        int yesPrice = terms.outcome().price(level.price(), Outcome.YES);
        if (!terms.options().allows(book.venue())) {
            return Why.NOT_CHOSEN;
        } else if (terms.options().postOnly()) {
            return Why.POST_ONLY;
        } else if (!proposals.ledger().mayRouteTo(book.venue())) {
            return Why.SWITCHED_OFF;
        } else if (book.feed().halted() || (!usable.test(book) && liquidity.halted(book))) {
            return Why.HALTED;
        } else if (!inReach(book, terms)) {
            return Why.NO_CONTACT;
        } else if (claimed(book, terms, yesPrice, level.size())) {
            return Why.CLAIMED;
        } else if (!usable.test(book)) {
            return Why.NO_CONTACT;
        }
        return behindOwn(book, terms.yesSide(), yesPrice) ? Why.OWN_ORDER_AHEAD : Why.TERMS;
    }
}
