package io.crossvenue.core.ledger;

import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The indexes of one trader's orders in memory, for repeats, lists, streams and limits. Its streams are lazy. */
public final class TraderOrders {
    private static final long FINISHED = 0;
    private static final long OPEN = 1;

    /** So few orders are sorted afresh for each catch-up, which spares every change an index. */
    private static final int SORTED_AFRESH_MAX = 64;

    /** The trader's number in the table. */
    final int trader;

    private final OrderTable table;

    /** Whether each order is open. */
    private SortedLongs byNumber;

    private KeyHashes byKey;

    /** Cancels may share an id, which then finds the latest of their orders. */
    private Map<OrderKey, Long> byCancel;

    /** Whether another table may have those three too. Copying every trader's would hold up a takeover. */
    private boolean shared;

    /** Orders' numbers. Null until a stream first catches up with many orders. */
    private @Nullable SortedLongs byVersion;

    /** Null unless a position has been asked for while the ledger's own were incomplete. */
    private @Nullable Exposures exposures;

    /** Null until a reduce-only order first needs them. */
    private @Nullable UnsettledChildren unsettled;

    /** Null unless the trader has had an order as a broker. */
    private @Nullable OpenOrdersOfCustomers customers;

    /** The open orders that name each lease. Null until one does. */
    private @Nullable NumbersByKey<String> byLease;

    TraderOrders(OrderTable table, int trader) {
        this.trader = trader;
        this.table = table;
        byNumber = new SortedLongs();
        byKey = new KeyHashes();
        byCancel = new HashMap<>();
    }

    TraderOrders(OrderTable table, TraderOrders other) {
        trader = other.trader;
        this.table = table;
        byNumber = other.byNumber;
        byKey = other.byKey;
        byCancel = other.byCancel;
        shared = true;
        other.shared = true;
        customers = other.customers == null ? null : new OpenOrdersOfCustomers(table, other.customers);
        byLease = other.byLease == null ? null : new NumbersByKey<>(other.byLease);
        exposures = other.exposures == null ? null : other.exposures.copy();
    }

    /** With numbers below this one, highest first. */
    public Stream<Order> below(long number, boolean openOnly) {
        LongPredicate wanted = openOnly ? state -> state == OPEN : state -> true;
        return table.walk(number, from -> byNumber.keyBelow(from, wanted));
    }

    /** Those whose newest version is above this one, in version order. */
    public Stream<Order> changedAfter(long version) {
        SortedLongs index = byVersion();
        return SortedLongs.walk(version, from -> index.keyAbove(from, number -> true))
                .mapToObj(each -> table.get(index.get(each)));
    }

    /** Totals that cover this position. */
    UnsettledChildren unsettled(PositionKey position) {
        if (Holders.isCustomer(position.holder())) {
            return customers == null ? new UnsettledChildren() : customers.unsettled(position);
        } else if (unsettled == null) {
            UnsettledChildren built = new UnsettledChildren();
            below(Long.MAX_VALUE, true).forEach(order -> built.put(null, order));
            unsettled = built;
        }
        return unsettled;
    }

    /** Oldest first. */
    Stream<Order> all() {
        return table.walk(0, from -> byNumber.keyAbove(from, state -> true));
    }

    /** The number of the open order that follows this number, or {@link SortedLongs#NONE}. */
    long openAbove(long number) {
        return byNumber.keyAbove(number, state -> state == OPEN);
    }

    /** The same among the orders that name this lease, or among all if it is empty. */
    long openAbove(long number, String lease) {
        if (lease.isEmpty()) {
            return openAbove(number);
        }
        return byLease == null ? SortedLongs.NONE : byLease.above(lease, number);
    }

    private void indexLease(Order order) {
        String lease = order.terms().options().lease();
        if (lease.isEmpty()) {
            return;
        }
        byLease = byLease == null ? new NumbersByKey<>() : byLease;
        if (order.isFinal()) {
            byLease.remove(lease, order.number());
        } else {
            byLease.add(lease, order.number());
        }
    }

    /** The number of the order that has this key, or 0. */
    long numberOf(OrderKey key) {
        if (key.isOfCancel()) {
            return byCancel.getOrDefault(key, 0L);
        }
        long hash = KeyHashes.of(key);
        long number = byKey.find(hash, Long.MAX_VALUE);
        while (number != 0 && !table.get(number).answersTo(key)) {
            number = byKey.find(hash, number);
        }
        return number;
    }

    /** See {@link Exposure#most(Side, long)}. */
    long exposure(String contract, Side side, long throughVersion) {
        if (exposures == null) {
            Exposures built = new Exposures();
            all().forEach(order -> built.put(null, order));
            exposures = built;
        }
        return exposures.most(contract, side, throughVersion);
    }

    void forgetExposures() {
        exposures = null;
    }

    private void stopSharing() {
        if (shared) {
            shared = false;
            byNumber = new SortedLongs(byNumber);
            byKey = new KeyHashes(byKey);
            byCancel = new HashMap<>(byCancel);
        }
    }

    void put(@Nullable Order old, Order order) {
        stopSharing();
        long number = order.number();
        if (old == null || old.isFinal() != order.isFinal()) {
            byNumber.put(number, order.isFinal() ? FINISHED : OPEN);
            indexLease(order);
        }
        if (order.forCustomer()) {
            customers = customers == null ? new OpenOrdersOfCustomers(table) : customers;
            customers.put(old, order);
        }
        if (unsettled != null) {
            unsettled.put(old, order);
        }
        if (old == null) {
            byKey.add(KeyHashes.of(order.key()), number);
        }
        if (!order.amendments().isEmpty()) {
            indexAmendments(old, order);
        }
        if (!order.timeline().cancelId().isEmpty()) {
            byCancel.merge(order.key().ofCancel(order.timeline().cancelId()), number, Math::max);
        }
        if (byVersion != null) {
            byVersion.remove(old == null ? SortedLongs.NONE : old.version());
            byVersion.put(order.version(), number);
        }
        if (exposures != null) {
            exposures.put(old, order);
        }
    }

    void evict(EndedOrders ended, long place) {
        stopSharing();
        long number = ended.number(place);
        byNumber.remove(number);
        byKey.remove(ended.keyHash(place), number);
        if (ended.hasOtherKeys(place)) {
            Order order = ended.unpack(place);
            order.amendments().forEach(each -> byKey.remove(KeyHashes.of(order.keyOf(each)), number));
            byCancel.remove(order.key().ofCancel(order.timeline().cancelId()), number);
        }
        if (byVersion != null) {
            byVersion.remove(ended.version(place));
        }
        if (exposures != null) {
            exposures.evict(OrderFormat.keyOf(ended.bytes(place)).contract(), ended.version(place));
        }
    }

    private void indexAmendments(@Nullable Order old, Order order) {
        for (Amendment added : order.amendmentsFrom(old == null ? 0 : old.amendmentCount())) {
            byKey.add(KeyHashes.of(order.keyOf(added)), order.number());
        }
        for (Amendment dropped : old == null ? List.<Amendment>of() : old.amendmentsTrimmedIn(order)) {
            byKey.remove(KeyHashes.of(order.keyOf(dropped)), order.number());
        }
    }

    private SortedLongs byVersion() {
        if (byVersion != null) {
            return byVersion;
        }
        long[] numbers = SortedLongs.walk(0, from -> byNumber.keyAbove(from, state -> true))
                .toArray();
        SortedLongs index = new SortedLongs();
        LongStream.of(numbers).map(table::versionOf).sorted().forEachOrdered(version -> index.put(version, 0));
        LongStream.of(numbers).forEach(number -> index.put(table.versionOf(number), number));
        byVersion = numbers.length > SORTED_AFRESH_MAX ? index : null;
        return index;
    }
}
