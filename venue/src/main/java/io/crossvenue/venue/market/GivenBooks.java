package io.crossvenue.venue.market;

import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.book.Listings;
import io.crossvenue.venue.book.Matcher;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.Trading;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Books that are set from outside. The market leaves such a contract alone from then on. */
public final class GivenBooks {
    private final Context context;
    private final Books books;
    private final Makers makers;
    private final Matcher matcher;
    private final Map<Integer, OtherOrders> givenDuringHalt = new TreeMap<>();

    public GivenBooks(Context context, Books books, Makers makers, Matcher matcher) {
        this.context = context;
        this.books = books;
        this.makers = makers;
        this.matcher = matcher;
    }

    /** Replaces other firms' orders. During a halt, those that would trade wait for its end. */
    public void set(int contract, OtherOrders orders) {
        if (books.trading(contract) != Trading.OPEN) {
            throw new IllegalArgumentException(
                    context.config().contractName(contract) + " does not trade on this venue");
        }
        Listings.Terms terms = books.listings().of(contract);
        Stream.concat(orders.bids().stream(), orders.asks().stream()).forEach(order -> {
            terms.requireValid(order.tenThousandths());
            if (order.hundredths() % books.step() != 0) {
                throw new IllegalArgumentException("size " + order.size() + " is not whole, and sizeStep is 1");
            }
        });
        makers.leave(contract);
        orders.bids().forEach(order -> add(contract, true, order));
        orders.asks().forEach(order -> add(contract, false, order));
        if (context.inForce().halted(contract)) {
            givenDuringHalt.put(contract, orders);
        }
    }

    public void resumeUnlessHalted() {
        givenDuringHalt.keySet().removeIf(contract -> books.trading(contract) != Trading.OPEN);
        for (int contract : List.copyOf(givenDuringHalt.keySet())) {
            if (!context.inForce().halted(contract)) {
                set(contract, Objects.requireNonNull(givenDuringHalt.remove(contract)));
            }
        }
    }

    private void add(int contract, boolean bid, OtherOrders.Order order) {
        int price = order.tenThousandths();
        if (!context.inForce().halted(contract) || !books.side(contract, !bid).reachedBy(price)) {
            books.side(contract, bid).add(price, null, matcher.take(contract, bid, price, order.hundredths()));
        }
    }
}
