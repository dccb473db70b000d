package io.crossvenue.router.shard.reads;

import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.TraderOrders;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.archive.OrderPage;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.shard.leader.ArchiveLookup;
import io.crossvenue.router.shard.leader.Caller;
import io.crossvenue.router.shard.leader.LeaderTerm;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** A leader's pages and streams of orders, each drawn from the committed ledger and the archive together. */
public final class OrderLists {
    private static final int CATCH_UP_PAGE = 500;
    private static final Comparator<Order> BY_VERSION = Comparator.comparingLong(Order::version);
    private static final Comparator<Order> NEWEST_FIRST =
            Comparator.comparingLong(Order::number).reversed();

    private final Host host;
    private final LeaderTerm term;
    private final Ledger committed;
    private final ArchiveLookup lookup;
    private final Map<String, List<Caller>> followers = new LinkedHashMap<>();

    public OrderLists(Host host, LeaderTerm term, Ledger committed, ArchiveLookup lookup) {
        this.host = host;
        this.term = term;
        this.committed = committed;
        this.lookup = lookup;
    }

    public void newest(Caller caller, Call.Newest call) {
        Consumer<List<Order>> answer = stored -> {
            Collection<Order> held = byNumber(call)
                    .headMap(call.beforeNumber(), false)
                    .descendingMap()
                    .values();
            caller.tell(new Notice.Many(
                    caller.id(),
                    merge(held.iterator(), stored, NEWEST_FIRST, call.limit()).orders()));
        };
        term.whenCommitted(
                call.openOnly()
                        ? () -> answer.accept(List.of())
                        : () -> lookup.read(
                                caller,
                                orders -> orders.ofTrader(call.owner(), call.beforeNumber(), call.limit()),
                                (stored, through) -> answer.accept(stored)));
    }

    public void finished(Caller caller, Call.Finished call) {
        long since = call.tradedSinceMicros();
        Function<FinishedOrders, List<Order>> read = orders -> orders.after(
                since == 0 ? call.afterVersion() : orders.skipTradedBefore(call.afterVersion(), since), call.limit());
        term.whenCommitted(() -> lookup.read(caller, read, (stored, through) -> {
            Stream<Order> held =
                    committed.orders().finished().stream().filter(order -> order.version() > call.afterVersion());
            caller.tell(new Notice.Many(
                    caller.id(),
                    merge(held.iterator(), stored, BY_VERSION, call.limit()).orders()));
        }));
    }

    public void follow(Caller caller, Call.Follow call) {
        term.whenCommitted(() -> {
            // A version from the future is not this cluster's.
            long after = call.afterVersion() > committed.version() ? Call.Follow.FROM_NOW : call.afterVersion();
            long storedAfter = Call.Follow.storedAfter(after);
            if (storedAfter >= committed.evictedThrough()) {
                catchUp(caller, call.trader(), after, List.of());
            } else {
                host.count(RouterEvent.STREAM_RESUMED_FROM_ARCHIVE);
                lookup.read(
                        caller,
                        orders -> orders.ofTraderAfter(call.trader(), storedAfter, CATCH_UP_PAGE),
                        (stored, through) -> catchUp(caller, call.trader(), after, stored));
            }
        });
    }

    public void unfollow(Caller caller, Call.Unfollow call) {
        followers
                .getOrDefault(call.trader(), new ArrayList<>())
                .removeIf(other -> other.id() == caller.id() && other.link().equals(caller.link()));
    }

    public void linkClosed(Link link) {
        followers
                .values()
                .forEach(callers -> callers.removeIf(caller -> caller.link().equals(link)));
    }

    /** Tells followers of one committed entry's changes, which are in version order. */
    public void publish(Collection<Order> changed) {
        Map<String, List<Order>> byTrader = new LinkedHashMap<>();
        changed.forEach(order -> byTrader.computeIfAbsent(order.key().trader(), trader -> new ArrayList<>(1))
                .add(order));
        byTrader.forEach((trader, orders) -> {
            List<Caller> callers = followers.get(trader);
            if (callers != null) {
                OrderPage page = OrderPage.of(orders, Integer.MAX_VALUE);
                callers.removeIf(caller -> !tell(caller, page));
            }
        });
    }

    private NavigableMap<Long, Order> byNumber(Call.Newest call) {
        if (call.owner().isEmpty()) {
            return committed.orders().openByNumber();
        }
        TraderOrders orders = committed.orders().indexesOf(call.owner());
        return call.openOnly() ? orders.openByNumber() : orders.byNumber();
    }

    private void catchUp(Caller caller, String trader, long after, List<Order> stored) {
        OrderPage page = merge(
                committed
                        .orders()
                        .indexesOf(trader)
                        .byVersion()
                        .tailMap(after, false)
                        .values()
                        .iterator(),
                stored,
                BY_VERSION,
                CATCH_UP_PAGE);
        if (tell(caller, page)) {
            followers.computeIfAbsent(trader, name -> new ArrayList<>(1)).add(caller);
        }
    }

    /** Returns whether the caller has now heard everything. If not, it follows again from the end of the page. */
    private boolean tell(Caller caller, OrderPage page) {
        List<Order> orders = page.orders();
        long through = page.full() ? orders.get(orders.size() - 1).version() : committed.version();
        caller.tell(new Notice.Changes(caller.id(), orders, through, page.full()));
        return !page.full();
    }

    /** The held orders come sorted. Where the sorting takes two orders for one, the held one counts: it may have been corrected since it was stored. */
    private static OrderPage merge(Iterator<Order> held, List<Order> stored, Comparator<Order> sorting, int limit) {
        Set<Order> all = new TreeSet<>(sorting);
        while (all.size() < limit && held.hasNext()) {
            all.add(held.next());
        }
        all.addAll(stored);
        return OrderPage.of(all, limit);
    }
}
