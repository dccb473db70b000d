package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One shard's finished orders on one replica's disk, always a prefix of the shard's history. Calls block. One thread
 * writes, and any may read.
 */
public final class OrderStore implements FinishedOrders, AutoCloseable {
    public static final int FORMAT_VERSION = 1;

    /** What real routers use. */
    public static final Factory ROCKSDB = folder -> new OrderStore(RocksTables.openOrCreate(folder));

    private static final int PAGE_BYTES = 1 << 20;
    static final int PAGE_ROWS = 2_000;
    private static final byte[] END = Rows.version(Long.MAX_VALUE);

    private final Tables tables;
    private volatile ArchivePosition position;

    /** Opens the store in a folder, or a new one if it is empty. */
    public interface Factory {
        OrderStore open(Path folder);
    }

    public OrderStore(Tables tables) {
        this.tables = tables;
        try {
            checkFormat(tables);
            byte[] saved = tables.get(Table.GENERAL, Rows.MARKS);
            position = saved == null ? ArchivePosition.NEW : Codec.decode(saved, ArchivePosition.class);
            Landmark.checkAndMove(tables, position);
            TradeTimes.begin(tables, position);
            tables.sync(); // A process that was killed leaves writes that can be read, and could still be lost.
        } catch (RuntimeException e) {
            tables.close();
            throw e;
        }
    }

    /** Every order through this version has been written. */
    public long through() {
        return position.through();
    }

    /** Writes the shard's next finished orders, in version order. Those that it already has are passed over. */
    public void append(List<Order> finished) {
        ArchiveBatch batch = new ArchiveBatch(tables);
        ArchivePosition next = position;
        for (Order order : finished) {
            if (order.version() > next.through()) {
                batch.add(order, OrderRow.row(next.clockMillis(), Codec.encode(order)));
                next = next.storedThrough(order.version());
            }
        }
        write(batch, next);
    }

    public void sync() {
        tables.sync();
    }

    /** False only if no stored order has this key. It never touches the disk. */
    public boolean mayHold(OrderKey key) {
        return tables.mayHold(Rows.byKey(key));
    }

    @Override
    public @Nullable Order byNumber(long number) {
        return at(tables.get(Table.GENERAL, Rows.byNumber(number)));
    }

    /** Waits for a write under way, whose removals can already be seen. */
    @Override
    public synchronized long highestRemoved() {
        return position.highestRemoved();
    }

    @Override
    public @Nullable Order byKey(OrderKey key) {
        return at(tables.get(Table.FILTERED, Rows.byKey(key)));
    }

    @Override
    public List<Order> ofTrader(String trader, long beforeNumber, int limit) {
        byte[] from = Rows.above(Rows.byTraderAndNumber(trader, Math.max(beforeNumber, 0)));
        return list(Table.GENERAL, from, Rows.byTraderAndNumber(trader, 0), limit, this::at);
    }

    @Override
    public List<Order> ofTraderAfter(String trader, long afterVersion, int limit) {
        byte[] from = Rows.above(Rows.byTraderAndVersion(trader, Math.max(afterVersion, 0)));
        return list(Table.GENERAL, from, Rows.byTraderAndVersion(trader, Long.MAX_VALUE), limit, this::at);
    }

    @Override
    public List<Order> after(long afterVersion, int limit) {
        byte[] from = Rows.above(Rows.version(Math.max(afterVersion, position.removedThrough())));
        return list(Table.SERIES, from, END, limit, OrderRow::order);
    }

    @Override
    public long skipTradedBefore(long afterVersion, long micros) {
        return TradeTimes.skip(tables, position, afterVersion, micros);
    }

    @Override
    public Holding holding(String trader, String contract) {
        return ArchiveBatch.stored(tables, Rows.holding(trader, contract));
    }

    @Override
    public void close() {
        tables.close();
    }

    ArchivePosition position() {
        return position;
    }

    /** Moves the store's clock on, and removes one page of the orders that are then too old. Returns how many. */
    int age(long elapsedMillis, long retentionMillis) {
        ArchivePosition now = position.later(elapsedMillis);
        List<Order> old = new ArrayList<>();
        tables.scan(Table.SERIES, Rows.above(Rows.version(now.removedThrough())), END, (version, row) -> {
            boolean expired = now.clockMillis() - OrderRow.stampMillis(row) > retentionMillis;
            return expired && old.add(OrderRow.order(row)) && old.size() < PAGE_ROWS;
        });
        ArchiveBatch batch = new ArchiveBatch(tables);
        old.forEach(batch::remove);
        long highest = old.stream().mapToLong(Order::number).max().orElse(0);
        write(
                batch,
                old.isEmpty() ? now : now.withoutThrough(old.get(old.size() - 1).version(), highest));
        if (!old.isEmpty()) {
            tables.sync(); // Else a power cut could bring back a position that promises the discarded rows.
            tables.discardBelow(Rows.version(position.removedThrough()));
        }
        Landmark.renew(tables, position);
        return old.size();
    }

    /** The next orders for a peer that has those through {@code after}. */
    ArchiveMessage.Orders ordersPage(long after) {
        while (true) {
            ArchivePosition before = position;
            long from = Math.max(after, before.wholeAfter());
            List<ArchiveMessage.Aged> orders = new ArrayList<>();
            long[] through = {Math.max(from, before.through())};
            int[] bytes = {0};
            tables.scan(Table.SERIES, Rows.version(from + 1), Rows.version(through[0] + 1), (version, row) -> {
                orders.add(new ArchiveMessage.Aged(
                        before.clockMillis() - OrderRow.stampMillis(row), OrderRow.encoded(row)));
                bytes[0] += row.length;
                if (bytes[0] >= PAGE_BYTES) {
                    through[0] = Rows.longAt(version);
                }
                return bytes[0] < PAGE_BYTES;
            });
            if (position.removedThrough() <= from) { // Otherwise rows may have been discarded just before the scan.
                return new ArchiveMessage.Orders(from, through[0], orders, before.highestRemoved());
            }
        }
    }

    /** If the page starts beyond this store's end, the holdings must already count the orders in between. */
    void accept(ArchiveMessage.Orders page) {
        ArchiveBatch batch = new ArchiveBatch(tables);
        for (ArchiveMessage.Aged aged : page.orders()) {
            Order order = Codec.decode(aged.order(), Order.class);
            if (order.version() > position.through()) {
                batch.add(order, OrderRow.row(position.clockMillis() - aged.millis(), aged.order()));
            }
        }
        write(
                batch,
                position.skippedThrough(page.after(), page.highestRemoved()).storedThrough(page.through()));
    }

    /** Goes on without the orders from this store's end through the version, and without their part of the holdings. */
    void acceptLoss(long through) {
        write(new ArchiveBatch(tables), position.withLossThrough(through));
    }

    ArchiveMessage.Holdings holdingsPage(byte[] from) {
        long through = position.through();
        List<ArchiveMessage.Held> page = new ArrayList<>();
        tables.scan(Table.GENERAL, from, Rows.HOLDINGS_END, (key, holding) -> {
            page.add(new ArchiveMessage.Held(key, Codec.decode(holding, Holding.class)));
            return page.size() < PAGE_ROWS;
        });
        byte[] next = page.size() < PAGE_ROWS
                ? null
                : Rows.above(page.get(PAGE_ROWS - 1).key());
        return new ArchiveMessage.Holdings(through, page, next);
    }

    void accept(ArchiveMessage.Holdings page) {
        ArchiveBatch batch = new ArchiveBatch(tables);
        page.holdings().forEach(held -> batch.merge(held.key(), old -> held.holding()));
        write(batch, position);
    }

    private synchronized void write(ArchiveBatch batch, ArchivePosition next) {
        batch.write(position, next);
        position = next;
    }

    private List<Order> list(Table table, byte[] from, byte[] to, int limit, Function<byte[], @Nullable Order> read) {
        OrderPage page = new OrderPage(limit);
        if (limit > 0 && Arrays.compareUnsigned(from, to) < 0) {
            tables.scan(table, from, to, (key, value) -> {
                Order order = read.apply(value);
                if (order != null) {
                    page.add(order);
                }
                return !page.full();
            });
        }
        return page.orders();
    }

    /** Null also for an order that was removed after the row that points to it was read. */
    private @Nullable Order at(byte @Nullable [] version) {
        byte[] row = version == null ? null : tables.get(Table.SERIES, version);
        if (version != null && row == null && Rows.longAt(version) > position.removedThrough()) {
            throw new Tables.Damaged("the finished order with version " + Rows.longAt(version) + " is missing", null);
        }
        return row == null ? null : OrderRow.order(row);
    }

    private static void checkFormat(Tables tables) {
        byte[] format = tables.get(Table.GENERAL, Rows.FORMAT);
        if (format == null && tables.get(Table.GENERAL, Rows.MARKS) != null) {
            throw new Tables.Damaged("the finished orders have lost their first write, and kept later ones", null);
        } else if (format == null) {
            tables.write(List.of(new Change(Table.GENERAL, Rows.FORMAT, new byte[] {FORMAT_VERSION})));
        } else if (format[0] != FORMAT_VERSION) {
            throw new IllegalStateException("the finished orders are in format " + format[0]
                    + ", and this release reads format " + FORMAT_VERSION + "; run the release that wrote them");
        }
    }
}
