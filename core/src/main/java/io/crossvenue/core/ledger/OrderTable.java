package io.crossvenue.core.ledger;

import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.core.order.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The orders that a ledger holds in memory: all open ones, and finished ones, as bytes, until they are evicted. A corrected
 * final order is among the finished once for each of its versions, since every archive must get them all. Its streams are
 * lazy, and good until the table next changes.
 */
public final class OrderTable {
    private static final int UNPACKED = 256;

    private final OrderSlots slots;

    /** Each order's slot, with {@link #mark}. */
    private final SortedLongs byNumber;

    private final Map<String, TraderOrders> byTrader = new HashMap<>();

    /** In version order. */
    private final ArrayDeque<EndedOrder> finished;

    /** The orders that finished or were unpacked last, which are the ones asked for next. */
    private final @Nullable Order[] unpacked = new Order[UNPACKED];

    private final ByteWriter scratch = new ByteWriter(0);

    private int open;
    private int paused;

    OrderTable(Collection<Order> orders) {
        slots = new OrderSlots();
        byNumber = new SortedLongs();
        List<EndedOrder> ended = new ArrayList<>();
        for (Order order : sorted(orders.stream())) {
            EndedOrder packed = pack(order);
            if (packed != null) {
                ended.add(packed);
            }
            index(order, packed);
        }
        ended.sort(Comparator.comparingLong(order -> order.version));
        finished = new ArrayDeque<>(ended);
    }

    /** It copies arrays, and visits no order. */
    OrderTable(OrderTable other) {
        slots = new OrderSlots(other.slots);
        byNumber = new SortedLongs(other.byNumber);
        other.byTrader.forEach((trader, orders) -> byTrader.put(trader, new TraderOrders(this, orders)));
        finished = other.finished.clone();
        open = other.open;
        paused = other.paused;
    }

    public @Nullable Order byNumber(long number) {
        long marked = byNumber.get(number);
        return marked == SortedLongs.NONE ? null : at(marked);
    }

    /** Whether no later version of the order has been put here. */
    public boolean isNewest(Order order) {
        long marked = byNumber.get(order.number());
        Object held = marked == SortedLongs.NONE ? order : slots.get((int) unmark(marked));
        return order.version() == (held instanceof Order open ? open.version() : ((EndedOrder) held).version);
    }

    public @Nullable Order byKey(OrderKey key) {
        TraderOrders orders = byTrader.get(key.trader());
        long number = orders == null ? 0 : orders.numberOf(key);
        return number == 0 ? null : byNumber(number);
    }

    /** Each order's newest version, oldest order first. */
    public List<Order> all() {
        return LongStream.of(byNumber.values()).mapToObj(this::at).toList();
    }

    /** Oldest first. */
    public Stream<Order> open() {
        return LongStream.of(byNumber.values()).filter(OrderTable::markedOpen).mapToObj(this::at);
    }

    /** The open order with the next higher number. */
    public @Nullable Order openAfter(long number) {
        return byNumber(byNumber.keyAbove(number, OrderTable::markedOpen));
    }

    /** Highest first. */
    public Stream<Order> openBelow(long number) {
        return walk(number, from -> byNumber.keyBelow(from, OrderTable::markedOpen));
    }

    /** Oldest first. */
    public Stream<Order> of(String trader) {
        return indexesOf(trader).all();
    }

    /** It is good until the table next changes. */
    public TraderOrders indexesOf(String trader) {
        TraderOrders orders = byTrader.get(trader);
        return orders == null ? new TraderOrders(this) : orders;
    }

    /** In version order. */
    public Stream<PackedOrder> finishedAfter(long version) {
        return finished.stream()
                .filter(order -> order.version > version)
                .map(order -> new PackedOrder(unpack(order), order.bytes));
    }

    /**
     * The version through which finished orders are all at most this one, were not changed near this time, and are no more
     * than {@code ordersMax}; or 0.
     */
    public long evictableThrough(long versionMax, long nowMicros, long keptMicros, int ordersMax) {
        long through = 0;
        int orders = 0;
        for (EndedOrder order : finished) {
            if (++orders > ordersMax
                    || order.version > versionMax
                    || Math.abs(nowMicros - order.updatedAtMicros) < keptMicros) {
                break;
            }
            through = order.version;
        }
        return through;
    }

    public int openCount() {
        return open;
    }

    public int pausedCount() {
        return paused;
    }

    public int finishedCount() {
        return finished.size();
    }

    public OrderImage image() {
        return slots.image();
    }

    /** All that the constructor needs, as it is now. The work of listing it is left to whichever thread asks. */
    Supplier<List<Order>> frozen() {
        OrderImage image = image();
        Collection<EndedOrder> ended = finished.clone();
        return () -> sorted(Stream.concat(image.open(), ended.stream().map(EndedOrder::unpack)));
    }

    /** Returns the order's stored form if it is final. */
    byte @Nullable [] put(Order order) {
        EndedOrder packed = pack(order);
        index(order, packed);
        if (packed == null) {
            return null;
        }
        finished.add(packed);
        return packed.bytes;
    }

    void evict(long through) {
        while (!finished.isEmpty() && finished.getFirst().version <= through) {
            EndedOrder order = finished.removeFirst();
            int slot = (int) unmark(byNumber.get(order.number));
            if (slots.get(slot) instanceof EndedOrder newest && newest.version == order.version) {
                slots.release(slot);
                byNumber.remove(order.number);
                indexesOf(order.trader).evict(order);
            }
        }
    }

    Order get(long number) {
        return Objects.requireNonNull(byNumber(number));
    }

    /** The orders with the numbers that follow this one, each from the last. */
    Stream<Order> walk(long from, LongUnaryOperator next) {
        return SortedLongs.walk(from, next).mapToObj(this::get);
    }

    /** The value, and in its lowest bit whether the order is open, so that a walk need not look at the others. */
    static long mark(long value, Order order) {
        return value << 1 | (order.isFinal() ? 0 : 1);
    }

    static boolean markedOpen(long marked) {
        return (marked & 1) != 0;
    }

    static long unmark(long marked) {
        return marked >> 1;
    }

    private static List<Order> sorted(Stream<Order> orders) {
        return orders.sorted(Comparator.comparingLong(Order::number).thenComparingLong(Order::version))
                .toList();
    }

    private @Nullable EndedOrder pack(Order order) {
        return order.isFinal() ? new EndedOrder(order, OrderFormat.pack(order, scratch)) : null;
    }

    private Order at(long marked) {
        Object held = slots.get((int) unmark(marked));
        return held instanceof Order order ? order : unpack((EndedOrder) held);
    }

    private Order unpack(EndedOrder ended) {
        int place = (int) (ended.number % UNPACKED);
        Order order = unpacked[place];
        if (order == null || order.version() != ended.version) {
            order = ended.unpack();
            unpacked[place] = order;
        }
        return order;
    }

    private void index(Order order, @Nullable EndedOrder packed) {
        long marked = byNumber.get(order.number());
        Order old = marked == SortedLongs.NONE ? null : at(marked);
        int slot = old == null ? slots.take() : (int) unmark(marked);
        slots.set(slot, packed == null ? order : packed);
        if (mark(slot, order) != marked) {
            byNumber.put(order.number(), mark(slot, order));
        }
        if (packed != null) {
            unpacked[(int) (order.number() % UNPACKED)] = order;
        }
        open += (order.isFinal() ? 0 : 1) - (old == null || old.isFinal() ? 0 : 1);
        paused += (order.status() == Status.PAUSED ? 1 : 0) - (old != null && old.status() == Status.PAUSED ? 1 : 0);
        TraderOrders theirs = byTrader.get(order.key().trader());
        if (theirs == null) {
            theirs = new TraderOrders(this);
            byTrader.put(order.key().trader(), theirs);
        }
        theirs.put(old, order);
    }
}
