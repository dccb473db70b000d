package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.history.History;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.core.session.StreamPosition;
import io.crossvenue.platform.Host;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.archive.FinishedOrders;
import io.crossvenue.router.archive.OrderPage;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Caller;
import io.crossvenue.router.call.Notice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Orders, pages of them and streams' catch-ups, each drawn from the committed ledger and the archive together. */
final class OrderLists {
    private static final int CATCH_UP_PAGE = 500;
    private static final Comparator<Order> BY_VERSION = Comparator.comparingLong(Order::version);
    private static final Comparator<Order> NEWEST_FIRST =
            Comparator.comparingLong(Order::number).reversed();

    private final Host host;
    private final CommittedLedger committed;
    private final StreamFollowers followers;
    private final Stored archive;
    private final LongSupplier keptSinceMicros;

    /** Reads the archive for a caller. What follows may throw a {@link Refusal}. */
    interface Stored {
        <T> void read(Caller caller, Function<FinishedOrders, T> read, Consumer<T> then);
    }

    OrderLists(
            Host host,
            CommittedLedger committed,
            StreamFollowers followers,
            Stored archive,
            LongSupplier keptSinceMicros) {
        this.host = host;
        this.committed = committed;
        this.followers = followers;
        this.archive = archive;
        this.keptSinceMicros = keptSinceMicros;
    }

    void get(Caller caller, Call.Get call) {
        OrderSearch search = new OrderSearch(committed.ids(), call.owner(), call.order());
        Consumer<OrderSearch.Archived> answer = stored -> caller.tell(new Notice.One(
                caller.id(),
                search.result(committed.find(search), stored, committed.history(), keptSinceMicros.getAsLong()),
                false));
        if (committed.find(search) != null) {
            answer.accept(new OrderSearch.Archived(Optional.empty(), false));
        } else {
            archive.read(caller, search::archived, answer);
        }
    }

    void newest(Caller caller, Call.Newest call) {
        Consumer<Kept> answer = stored -> tell(
                caller,
                stored.removed,
                merge(
                        committed.newest(call.owner(), call.openOnly(), call.beforeNumber()),
                        stored.orders,
                        NEWEST_FIRST,
                        call.limit()));
        if (call.openOnly()) {
            answer.accept(Kept.NONE);
        } else {
            archive.read(
                    caller,
                    orders -> new Kept(orders.ofTrader(call.owner(), call.beforeNumber(), call.limit()), orders),
                    answer);
        }
    }

    void finished(Caller caller, Call.Finished call) {
        long after = call.afterVersion();
        archive.read(caller, orders -> new Kept(stored(orders, call), orders), kept -> {
            if (call.whole() && committed.skipped(after)) {
                throw new Refusal(
                        RefusalCode.CURSOR_TOO_OLD,
                        "this cursor is from before a restore, or another cluster's, so rows that you have could come again;"
                                + " start again with an empty one, and reconcile");
            } else if (call.whole() && after < kept.wholeAfter) {
                throw new Refusal(
                        RefusalCode.CURSOR_TOO_OLD,
                        "orders that ended after this cursor are no longer kept, so rows would be missing;"
                                + " start again with an empty one, and reconcile");
            }
            tell(
                    caller,
                    after < kept.wholeAfter ? kept.removed : RemovedTrades.NONE,
                    merge(
                            committed.finishedAfter(call.owner(), after),
                            applied(kept.orders),
                            BY_VERSION,
                            call.limit()));
        });
    }

    private record Kept(List<Order> orders, long wholeAfter, RemovedTrades removed) {
        static final Kept NONE = new Kept(List.of(), 0, RemovedTrades.NONE);

        Kept(List<Order> read, FinishedOrders from) {
            this(read, from.wholeAfter(), from.removedTrades());
        }
    }

    private static List<Order> stored(FinishedOrders orders, Call.Finished call) {
        long since = call.tradedSinceMicros();
        long after = since == 0 ? call.afterVersion() : orders.skipTradedBefore(call.afterVersion(), since);
        return call.owner().isEmpty()
                ? orders.after(after, call.limit())
                : orders.ofTraderAfter(call.owner(), after, call.limit());
    }

    void follow(Caller caller, Call.Follow call) {
        // A version from the future is not this cluster's.
        long after = call.afterVersion() > committed.version() ? StreamPosition.FROM_NOW : call.afterVersion();
        long storedAfter = Math.max(call.openedAt(), StreamPosition.storedAfter(after));
        boolean foreign = call.afterVersion() > committed.version() || committed.surelySkipped(storedAfter);
        boolean mayHaveMissedALoss = call.doubtsStartsAfter() < committed.mayHaveLostThrough()
                || storedAfter < committed.history().outages().gapThrough();
        Consumer<Kept> catchUp = kept -> followers.caughtUp(
                caller,
                call,
                merge(
                        committed.changedAfter(call.trader(), after, CATCH_UP_PAGE),
                        applied(kept.orders),
                        BY_VERSION,
                        CATCH_UP_PAGE),
                committed.version(),
                foreign
                        || mayHaveMissedALoss
                        || storedAfter
                                < Math.max(kept.wholeAfter, committed.history().lostThrough()));
        if (storedAfter >= committed.evictedThrough()) {
            catchUp.accept(Kept.NONE);
        } else {
            host.count(RouterEvent.STREAM_RESUMED_FROM_ARCHIVE);
            archive.read(
                    caller,
                    orders -> new Kept(orders.ofTraderAfter(call.trader(), storedAfter, CATCH_UP_PAGE), orders),
                    catchUp);
        }
    }

    /** A follower's archive can be ahead of its ledger, which would later tell of those orders' older states. */
    private List<Order> applied(List<Order> stored) {
        long version = committed.version();
        return stored.stream().takeWhile(order -> order.version() <= version).toList();
    }

    private void tell(Caller caller, RemovedTrades removed, OrderPage page) {
        caller.tell(new Notice.Many(caller.id(), page.orders(), removed.untimedAtMost(lastUntimedMicros())));
    }

    /** Orders leave the archive with no record of their times only before the upgrade to 0.6.0, or by an accepted loss. */
    private long lastUntimedMicros() {
        long upgradeMicros = committed.positionMarks().recordsSinceMicros();
        History history = committed.history();
        return upgradeMicros == 0
                ? Long.MAX_VALUE
                : Math.max(upgradeMicros, history.archiveLostThrough() > 0 ? history.lastLossMicros() : 0);
    }

    /** The held orders come sorted. Where the sorting takes two orders for one, the held one counts: it may have been corrected since it was stored. */
    private static OrderPage merge(Iterator<Order> held, List<Order> stored, Comparator<Order> sorting, int limit) {
        Collection<Order> all = stored.isEmpty() ? new ArrayList<>() : new TreeSet<>(sorting);
        while (all.size() < limit && held.hasNext()) {
            all.add(held.next());
        }
        all.addAll(stored);
        return OrderPage.of(all, limit);
    }
}
