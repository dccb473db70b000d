package io.crossvenue.core.lead;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The limit on how far an order may reach past the market. The desk's own orders are no market. */
final class DistanceCheck {
    private final Liquidity liquidity;
    private final String contract;
    private final Terms terms;
    private final Side side;

    DistanceCheck(Liquidity liquidity, String contract, Terms terms) {
        this.liquidity = liquidity;
        this.contract = contract;
        this.terms = terms;
        side = terms.side();
    }

    /** Throws a {@link Refusal}. Only a market that has never shown a price takes any limit. */
    void require(int allowed) {
        List<Book> books = liquidity.books(contract).stream()
                .filter(book -> book.state() == Book.State.OPEN || book.state() == Book.State.AWAITED)
                .toList();
        // A halted venue's frozen prices are the market only while no other venue has one.
        Optional<Long> best = market(
                        books.stream().filter(book -> !book.feed().halted()).toList())
                .or(() -> market(books));
        if (best.isPresent() && side.cost(terms.limit()) - best.get() > allowed) {
            throw new Refusal(
                    Refusal.Kind.NOT_ALLOWED,
                    "limit is further than " + Dollars.priceText(allowed) + " from the market at "
                            + Dollars.priceText(side.cost(best.get())));
        }
        for (Book book : books) {
            if (best.isEmpty() && !book.seen() && terms.options().allows(book.venue())) {
                throw new Refusal(
                        Refusal.Kind.UNAVAILABLE,
                        "the limit on distance needs a price, and " + book.venue() + " has yet to send its book of "
                                + contract);
            }
        }
    }

    /** The cost of the best offer. With none, the best price on the order's own side stands in, and then the last of each. */
    private Optional<Long> market(List<Book> books) {
        Optional<Long> ownSide = shown(books, side.opposite()).max(Long::compare);
        // The offer of a silent feed still counts, unless the market has since moved past it.
        Stream<Long> silent = last(books.stream().filter(Book::stale).toList(), side)
                .filter(cost -> ownSide.isEmpty() || cost > ownSide.get());
        return Stream.concat(shown(books, side), silent)
                .min(Long::compare)
                .or(() -> ownSide)
                .or(() -> last(books, side).min(Long::compare))
                .or(() -> last(books, side.opposite()).max(Long::compare));
    }

    private Stream<Long> shown(List<Book> books, Side taker) {
        return books.stream()
                .map(book -> liquidity.othersBest(book, terms.outcome(), taker, price -> true))
                .filter(Objects::nonNull)
                .map(level -> side.cost(level.price()));
    }

    private Stream<Long> last(List<Book> books, Side taker) {
        Side maker = terms.outcome().side(taker, Outcome.YES).opposite();
        return books.stream()
                .map(book -> book.lastPrice(maker))
                .filter(price -> price != 0)
                .map(price -> side.cost(Outcome.YES.price(price, terms.outcome())));
    }
}
