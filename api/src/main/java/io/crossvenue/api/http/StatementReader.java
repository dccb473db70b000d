package io.crossvenue.api.http;

import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.core.position.Statement;
import io.crossvenue.router.call.SpanStart;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the orders for one holder's statement, and its customers': the open ones, and then those that have finished since the span's first trade.
 *
 * <p>Call {@link #page} on the front's thread and pass its orders to {@link #add} on any thread, until a page has no successor.
 */
public final class StatementReader {
    private static final int PAGE = 250;

    /** A broker has many more orders, and small ones. */
    private static final int BROKERS_PAGE = 1_000;

    private final Front front;
    private final String holder;

    /** Null unless it has customers. */
    private final @Nullable CustomerRows customers;

    /** The shards whose customers' stakes have yet to be read, the first from after {@link #lastAccount}. */
    private final Deque<Integer> unreadStakes = new ArrayDeque<>();

    private String lastAccount = "";

    /** They are added on another thread, while the next page is fetched. */
    private final Queue<CustomerStakes> fetchedStakes = new ConcurrentLinkedQueue<>();

    /** A broker has thousands of pages, so each is fetched while the last is added. */
    private @Nullable CompletableFuture<Front.Page> ahead;

    private boolean ownRowsTaken;

    private final ToIntFunction<Order> shardOf;
    private final SpanStart start;
    private final Statement statement;
    private final OrdersMet met = new OrdersMet();
    private final OrderList allOrders;
    private boolean readsAll;
    private RemovedTrades removed = RemovedTrades.NONE;

    /** Null once the planned lists have been read. */
    private @Nullable OrderList list;

    /** A list of orders, the place in it of the next page, and the list that follows. */
    private record OrderList(
            Function<Cursor, CompletableFuture<Front.Page>> page,
            Cursor at,
            @Nullable OrderList then) {}

    /**
     * The span of a statement, and where its trades begin among the finished orders.
     *
     * @param firsts of each shard that has one, an order before which no finished order has a trade that is in the span or later
     * @param upgraded some orders of an earlier release are kept. That release did not index the times of booking.
     */
    public record Span(long fromMicros, long toMicros, List<Order> firsts, boolean upgraded) {
        /** It closes the span, and fails if the archive no longer has all of its trades. */
        public static CompletableFuture<Span> find(Front front, long fromMicros, long toMicros) {
            return front.closeSpan(toMicros)
                    .thenCompose(closed -> front.allFinishedOrders(0, Cursor.START, 1))
                    .thenCompose(oldest -> front.allFinishedOrders(fromMicros, Cursor.START, 1)
                            .thenApply(firsts -> {
                                new SpanStart(fromMicros).requireAfterBookings(firsts.removed());
                                return new Span(
                                        fromMicros,
                                        toMicros,
                                        firsts.orders(),
                                        !oldest.orders().stream().allMatch(Order::inPositions));
                            }));
        }
    }

    private StatementReader(Front front, String holder, Span span, List<Stakes> stakes) {
        this.front = front;
        this.holder = holder;
        String trader = Holders.trader(holder);
        IntStream.range(0, stakes.size())
                .filter(shard -> stakes.get(shard).anyCustomers())
                .forEach(unreadStakes::add);
        customers = unreadStakes.isEmpty() ? null : new CustomerRows(span);
        int page = customers == null ? PAGE : BROKERS_PAGE;
        shardOf = front::shardOf;
        start = new SpanStart(span.fromMicros);
        statement = new Statement(span.fromMicros, span.toMicros, stakes, shardOf);
        allOrders = new OrderList(
                Holders.isCustomer(holder)
                        ? new OrdersOfAccount(front, trader, Holders.account(holder))::page
                        : at -> front.orders(trader, false, at, page),
                Cursor.START,
                null);
        if (span.upgraded || Holders.isCustomer(holder)) {
            readAll();
        } else if (customers != null
                || stakes.stream().anyMatch(shard -> !shard.all().isEmpty())) {
            List<Long> after = new ArrayList<>(Collections.nCopies(stakes.size(), 0L));
            span.firsts.forEach(first -> after.set(shardOf.applyAsInt(first), first.version() - 1));
            // An open order that finishes meanwhile is then still ahead, among the finished.
            list = new OrderList(
                    at -> front.orders(trader, true, at, page),
                    Cursor.START,
                    new OrderList(at -> front.finishedOrders(trader, at, page, false), new Cursor(after), null));
        }
    }

    public static CompletableFuture<StatementReader> open(Front front, String holder, Span span) {
        return front.stakes(holder, span.fromMicros)
                .thenApply(stakes -> new StatementReader(front, holder, span, stakes));
    }

    boolean hasCustomers() {
        return customers != null;
    }

    /** The next orders. After a failure it asks for the same ones again. */
    public CompletableFuture<Front.Page> page() {
        CompletableFuture<Front.Page> due = ahead == null ? fetch() : ahead;
        ahead = null;
        return due.thenApply(page -> {
            ahead = customers != null && list != null ? fetch() : null;
            return page;
        });
    }

    private CompletableFuture<Front.Page> fetch() {

        if (!unreadStakes.isEmpty()) {
            return front.customerStakes(unreadStakes.getFirst(), holder, lastAccount, start.fromMicros())
                    .thenApply(page -> {
                        fetchedStakes.add(page);
                        lastAccount = page.more()
                                ? page.accounts()
                                        .get(page.accounts().size() - 1)
                                        .account()
                                : "";
                        if (!page.more()) {
                            unreadStakes.removeFirst();
                        }
                        return new Front.Page(List.of(), Cursor.START);
                    });
        }
        if (list == null && !readsAll && statement.needsOlderOrders()) {
            readAll();
        }
        OrderList read = list;
        if (read == null) {
            return CompletableFuture.completedFuture(new Front.Page(List.of(), null));
        }
        return read.page.apply(read.at).thenApply(page -> {
            start.requireAfterBookings(page.removed());
            removed = removed.and(page.removed());
            Cursor next = page.next();
            list = next == null ? read.then : new OrderList(read.page, next, read.then);
            return new Front.Page(page.orders(), Cursor.START);
        });
    }

    public void add(List<Order> orders) throws IOException {
        while (customers != null && !fetchedStakes.isEmpty()) {
            customers.add(fetchedStakes.remove());
        }
        for (Order order : orders) {
            boolean isNew = met.add(shardOf.applyAsInt(order), order.number());
            boolean own = order.holder().equals(holder);
            if (own && isNew) {
                statement.add(order);
            } else if (own) {
                statement.addAgain(order);
            } else if (customers != null) {
                customers.add(order, isNew);
            }
        }
    }

    /** After the last page: gives the next rows, each with its account. Returns false once it has given the last. */
    public boolean takeRows(BiConsumer<String, List<String>> into) throws IOException {
        if (!ownRowsTaken) {
            rows().forEach(cells -> into.accept(Holders.account(holder), cells));
            ownRowsTaken = true;
        }
        return customers != null && customers.take(into);
    }

    public void close() throws IOException {
        if (customers != null) {
            customers.close();
        }
    }

    private List<List<String>> rows() {
        if (readsAll) {
            statement.hasHeardAllAfter(Math.max(removed.bookedMicros(), removed.untimedMicros()));
        }
        return statement.rows();
    }

    private void readAll() {
        readsAll = true;
        list = allOrders;
    }
}
