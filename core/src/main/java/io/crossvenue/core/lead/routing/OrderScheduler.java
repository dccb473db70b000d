package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.Proposals;
import io.crossvenue.core.lead.Tactics;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's {@link OrderWork} for each open order: which venues it may use now, and when it is next looked at. */
public final class OrderScheduler {
    private final Proposals proposals;
    private final Liquidity liquidity;
    private final Tactics tactics;
    private final Time time;
    private final LongConsumer attend;
    private final Map<Long, OrderWork> works = new HashMap<>();

    OrderScheduler(Proposals proposals, Liquidity liquidity, Tactics tactics, Time time, LongConsumer attend) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.tactics = tactics;
        this.time = time;
        this.attend = attend;
    }

    public OrderWork workOf(Order open) {
        return works.computeIfAbsent(open.number(), number -> {
            long nowMicros = proposals.atMicros();
            return new OrderWork(open, nowMicros, nowMicros, time.nowNs());
        });
    }

    /** While the clocks disagree, the faster one gives the age of an earlier leader's order, as it does its expiry. */
    public void inherit(Order immediate) {
        works.put(immediate.number(), new OrderWork(immediate, time.wallMicros(), time.latestMicros(), time.nowNs()));
    }

    @Nullable
    OrderWork remove(long order) {
        return works.remove(order);
    }

    /** Whether the order may send a child to this book now. */
    public boolean usable(Order order, OrderWork work, Book book) {
        return liquidity.ready(book) && welcome(order, work, book) && !work.waitsAt(book.venue());
    }

    /** Whether the book's size counts in the order's split: it is usable, or the order has time to wait until it is. */
    public boolean counts(Order order, OrderWork work, Book book) {
        return liquidity.counts(book, order.terms(), order.number(), work.waitLeftNs(order, time))
                && mayTake(order, work, book);
    }

    /**
     * Whether a venue that should soon take children again has size for the order, however many others wait for it, or
     * another order holds size that it may yet give up, or a feed that had size has just broken.
     */
    boolean hasSizeToAwait(Order order, OrderWork work) {
        Predicate<Book> awaited = book -> liquidity.expected(book)
                && mayTake(order, work, book)
                && liquidity.offerBehindOwn(book, order.terms(), order.free(), null) != null;
        Predicate<Book> held = book -> liquidity.heldByOthers(book, order)
                && (liquidity.ready(book) || liquidity.expected(book))
                && mayTake(order, work, book);
        return liquidity.books(order).stream().anyMatch(awaited.or(held))
                || !liquidity.staleOffers(order, order.free(), Long.MAX_VALUE).isEmpty();
    }

    private boolean mayTake(Order order, OrderWork work, Book book) {
        Terms terms = order.terms();
        return welcome(order, work, book)
                && !pausesTaking(order, work)
                && liquidity.gateway(book).expiry().mayTake(terms, work.sendForNs(terms, time.nowNs()));
    }

    /** An order that does not wait for size is soon over in any case. */
    public boolean pausesTaking(Order order, OrderWork work) {
        return OrderWork.patient(order.terms()) && work.backoff.pausesTaking(time.nowNs());
    }

    private boolean welcome(Order order, OrderWork work, Book book) {
        String venue = book.venue();
        return tactics.mayUse(order, venue)
                && (OrderWork.patient(order.terms())
                        ? work.backoff.allows(venue, time.nowNs())
                        : !work.backoff.givenUp(venue));
    }

    public void now(long order) {
        attend.accept(order);
    }

    /** Only the earliest time is kept, so each decision must ask again for all that it still needs. */
    public void later(Order order, OrderWork work, long delayNs) {
        long dueNs = time.nowNs() + delayNs;
        long number = order.number();
        if (work.dueNs == OrderWork.NEVER || dueNs - work.dueNs < 0) {
            work.dueNs = dueNs;
            work.alarm.cancel();
            work.alarm = time.after(delayNs, () -> {
                work.dueNs = OrderWork.NEVER;
                attend.accept(number);
            });
        }
    }
}
