package io.crossvenue.router.archive;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.RemovedTrades;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Blocking reads of one shard's stored orders. A list holds one {@link OrderPage} at most. */
public interface FinishedOrders {
    @Nullable
    Order byNumber(long number);

    /** An order with a higher number is missing only if it was never stored. Ask after looking for the order. */
    long highestRemoved();

    /** By any of {@link Order#keys}. */
    @Nullable
    Order byKey(OrderKey key);

    /** A trader's orders with numbers below {@code beforeNumber}, highest first. */
    List<Order> ofTrader(String trader, long beforeNumber, int limit);

    /** A trader's orders whose newest versions are above {@code afterVersion}, lowest first. An empty name stands for everyone. */
    List<Order> ofTraderAfter(String trader, long afterVersion, int limit);

    /** Everyone's orders with versions above {@code afterVersion}, lowest first. A corrected one comes again. */
    List<Order> after(long afterVersion, int limit);

    /**
     * Searches the numbers below {@code beforeNumber} and from {@code lowestNumber} up, for a few milliseconds. It is empty while the orders of an
     * earlier release are being indexed.
     *
     * @param shards how many share the router's memory for searches
     */
    Optional<Found> find(OrderFilter filter, long beforeNumber, long lowestNumber, int limit, int shards);

    /** Every match from the number {@code restBelow} up, highest first. */
    record Found(List<Order> orders, long restBelow) {}

    /** The order as it was stored with this version. Null if it has been removed or lost. */
    @Nullable
    Order inVersion(long version);

    /** Adds up the orders after the first version for a few milliseconds, and goes no further than the second. */
    Tallied tally(ExecutionQuery query, long afterVersion, long lastVersion);

    /** Packed tallies, whose sum counts the orders through this version. */
    record Tallied(List<byte[]> parts, long through) {}

    /** No order with a version above this one has been removed or lost. Ask after reading the orders. */
    long wholeAfter();

    /** Ask after reading the orders. Those that are untimed have no bound unless a later order is stored. */
    RemovedTrades removedTrades();

    /** This version or a later one, such that no order in between has a fill or a correction at or since the time. */
    long skipTradedBefore(long afterVersion, long micros);

    /** Outlives the orders that made it. */
    Holding holding(String trader, String contract);

    /** The next page of all holdings, by trader and then contract. It is empty after the last. */
    List<Holding.Named> holdingsAfter(String trader, String contract);
}
