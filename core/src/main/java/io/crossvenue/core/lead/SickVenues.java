package io.crossvenue.core.lead;

import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides which sick venues an immediate order does without. Orders that can wait go on using them, and their children
 * show when a venue is well again.
 */
final class SickVenues {
    private final Proposals proposals;
    private final Liquidity liquidity;
    private final ChildPlanner planner;

    SickVenues(Proposals proposals, Liquidity liquidity, ChildPlanner planner) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.planner = planner;
    }

    /** The sick venues' books whose size is worth less to the order than the wait for it would cost. */
    List<Book> avoided(Order order, OrderWork work, long wanted, Predicate<Book> usable) {
        List<Book> books = liquidity.books(order);
        if (OrderWork.patient(order.terms()) || !anySick(books)) {
            return List.of();
        }
        Predicate<Book> sick = book -> liquidity.gateway(book).sick();
        Predicate<Book> well = usable.and(sick.negate());
        if (books.stream().noneMatch(well)) {
            return List.of();
        }
        long withoutMicros = worthMicros(order, wanted, well);
        if (withoutMicros == 0 && order.free() == order.terms().size()) {
            // A slow fill is better than none at all.
            return List.of();
        }
        List<Book> avoided = new ArrayList<>();
        for (Book book : books.stream().filter(sick).toList()) {
            long gainMicros = worthMicros(order, wanted, well.or(book::equals)) - withoutMicros;
            if (gainMicros < planner.troubleMicros(book, wanted) * wanted) {
                avoided.add(book);
                explain(order, work, book.venue(), gainMicros);
            }
        }
        return avoided;
    }

    private boolean anySick(List<Book> books) {
        for (Book book : books) {
            if (liquidity.gateway(book).sick()) {
                return true;
            }
        }
        return false;
    }

    private long worthMicros(Order order, long wanted, Predicate<Book> usable) {
        Terms terms = order.terms();
        List<Offer> offers = liquidity.offers(order.key().contract(), terms, wanted, usable);
        return SteppingAside.worthMicros(Planner.split(offers, terms.side(), wanted), terms);
    }

    private void explain(Order order, OrderWork work, String venue, long gainMicros) {
        if (gainMicros > 0 && !work.passedOverAsSick.contains(venue)) {
            work.passedOverAsSick.add(venue);
            proposals.propose(new Command.Annotate(
                    order.number(),
                    "passed over %s, which was slow or refusing messages; its size was worth %s more"
                            .formatted(venue, Dollars.moneyText(gainMicros))));
        }
    }
}
