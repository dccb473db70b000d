package io.crossvenue.router.archive;

import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.core.order.RemovedTrades;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's finished orders on one replica's disk, always a prefix of the shard's history. Calls block. One thread
 * writes, and any may read.
 *
 * <p>An order and its keys are written at once. All else follows from the orders, and is gathered in memory until
 * {@link #index} writes it for many of them together.
 */
public final class OrderStore implements FinishedOrders, AutoCloseable {
    /** What real routers use. */
    public static final Factory ROCKSDB = folder -> new OrderStore(RocksTables.openOrCreate(folder));

    static final int PAGE_ROWS = 2_000;
    private static final int PAGE_BYTES = 1 << 20;
    private static final int CANDIDATES_MAX = 250;

    /** At this pace, about a fifth of the rows that point to orders are waiting to be swept. */
    private static final int SWEPT_FOR_EACH_REMOVED = 4;

    private final Tables tables;
    private final OrderSeries series;
    private final OrderIndexes indexes;
    private final OrderSieve sieve;
    private final ExecutionSums sums;
    private final HoldingRows holdings;
    private volatile ArchivePosition position;
    private volatile Unindexed recent;
    private boolean closed;

    /** Opens the store in a folder, or a new one if it is empty. */
    public interface Factory {
        OrderStore open(Path folder);
    }

    public OrderStore(Tables tables) {
        this.tables = tables;
        series = new OrderSeries(tables);
        indexes = new OrderIndexes(tables);
        try {
            byte[] saved = tables.get(Table.GENERAL, Rows.MARKS);
            position = saved == null ? ArchivePosition.NEW : Codec.decode(saved, ArchivePosition.class);
            StoreFormat.adopt(tables, position);
            Landmark.checkAndMove(tables, position);
            TradeTimes.begin(tables, position);
            holdings = new HoldingRows(tables);

            recent = Unindexed.stored(tables);
            sieve = new OrderSieve(tables, recent.after);
            sums = new ExecutionSums(tables, series, position.removedThrough());
            rebuildRecent();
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
    public void append(List<PackedOrder> finished) {
        ArchiveBatch batch = newBatch();
        long through = position.through();
        for (PackedOrder packed : finished) {
            if (packed.version() > through) {
                batch.add(packed, position.clockMillis());
                through = packed.version();
            }
        }
        write(batch, position.storedThrough(through));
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
        return at(indexes.versionOf(recent, number));
    }

    @Override
    public long highestRemoved() {
        return position.highestRemoved();
    }

    @Override
    public @Nullable Order byKey(OrderKey key) {
        byte[] version = tables.get(Table.FILTERED, Rows.byKey(key));
        return version == null ? null : at(Rows.longAt(version));
    }

    @Override
    public List<Order> ofTrader(String trader, long beforeNumber, int limit) {
        OrderPage page = new OrderPage(limit);
        int most = Math.min(limit, OrderPage.ROWS_MAX);
        for (long version : indexes.newest(recent, trader, beforeNumber, most, position.removedThrough())) {
            Order order = at(version);
            if (order == null) { // It has just been removed, and a short page would look like the last.
                return ofTrader(trader, beforeNumber, limit);
            }
            if (!page.add(order)) {
                break;
            }
        }
        return page.orders();
    }

    @Override
    public List<Order> ofTraderAfter(String trader, long afterVersion, int limit) {
        OrderPage page = new OrderPage(limit);
        if (!page.full() && trader.isEmpty()) {
            LongPredicate superseded = indexes.superseded();
            series.ordersAfter(
                    Math.max(afterVersion, position.removedThrough()),
                    (row, i) -> superseded.test(row.version(i)) || page.add(row.order(i)));
        } else if (!page.full()) {
            indexes.versionsAfter(recent, trader, Math.max(afterVersion, position.removedThrough()), version -> {
                Order order = at(version);
                return order == null || page.add(order);
            });
        }
        return page.orders();
    }

    @Override
    public List<Order> after(long afterVersion, int limit) {
        OrderPage page = new OrderPage(limit);
        if (!page.full()) {
            series.ordersAfter(Math.max(afterVersion, position.removedThrough()), (row, i) -> page.add(row.order(i)));
        }
        return page.orders();
    }

    @Override
    public Optional<Found> find(OrderFilter filter, long beforeNumber, long lowestNumber, int limit, int shards) {
        if (sieve.isBehind()) {
            return Optional.empty();
        }
        OrderSieve.Candidates candidates =
                sieve.search(filter, beforeNumber, lowestNumber, Math.min(limit, CANDIDATES_MAX), shards);
        OrderPage page = new OrderPage(limit);
        int read = 0;
        for (long number : candidates.numbers()) {
            Order order = byNumber(number);
            if ((order != null && filter.matches(order) && !page.add(order)) || ++read == CANDIDATES_MAX) {
                return Optional.of(new Found(page.orders(), number));
            }
        }
        return Optional.of(new Found(page.orders(), candidates.restBelow()));
    }

    @Override
    public @Nullable Order inVersion(long version) {
        return version > position.removedThrough() ? series.at(version) : null;
    }

    @Override
    public Tallied tally(ExecutionQuery query, long afterVersion, long lastVersion) {
        return new ExecutionSlice(tables, this, query, lastVersion).after(afterVersion);
    }

    boolean sumsAreBehind() {
        return sums.isBehind();
    }

    void sumMore(int runOrders) {
        sums.step(position.removedThrough(), runOrders);
    }

    /** This version or a later one, such that no order in between entered at or after the first time and before the second. */
    long skipEnteredOutside(long afterVersion, long fromMicros, long toMicros) {
        return sieve.skipEnteredOutside(afterVersion, position.through(), fromMicros, toMicros);
    }

    /** Whether an earlier release stored orders that cannot be searched yet. */
    boolean sieveIsBehind() {
        return sieve.isBehind();
    }

    void catchSieveUp() {
        sieve.catchUp(series, position.removedThrough());
    }

    @Override
    public long wholeAfter() {
        return position.wholeAfter();
    }

    @Override
    public RemovedTrades removedTrades() {
        Removals removals = position.removals();
        long untimedMicros = removals.untimedThrough() == 0
                ? 0
                : after(removals.untimedThrough(), 1).stream()
                        .mapToLong(Order::updatedAtMicros)
                        .findFirst()
                        .orElse(Long.MAX_VALUE);
        return new RemovedTrades(removals.bookedMicros(), removals.tradedMicros(), untimedMicros);
    }

    @Override
    public long skipTradedBefore(long afterVersion, long micros) {
        return TradeTimes.skip(tables, position, afterVersion, micros);
    }

    @Override
    public Holding holding(String trader, String contract) {
        Holding holding = holdings.read(recent, trader, contract);
        if (holding != null) {
            return holding;
        }
        synchronized (this) { // A write came in between. It has all but ended, so the wait is short.
            return Objects.requireNonNull(holdings.read(recent, trader, contract));
        }
    }

    /** Names each trader and contract that may have a holding here, some of them twice. All others hold nothing. */
    public synchronized void holders(BiConsumer<String, String> visitor) {
        holdings.holders(visitor);
        recent.holders(visitor);
    }

    @Override
    public synchronized List<Holding.Named> holdingsAfter(String trader, String contract) {
        NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
        byte[] from = HoldingRows.after(trader, contract);
        ArchiveMessage.Holdings indexed = holdings.page(from);
        indexed.holdings().forEach(held -> keys.add(held.key()));
        recent.holders((who, what) -> keys.add(Rows.holding(who, what)));
        List<Holding.Named> page = new ArrayList<>();
        keys.tailSet(from).stream()
                .limit(PAGE_ROWS)
                .forEach(key ->
                        Rows.holder(key, (who, what) -> page.add(new Holding.Named(who, what, holding(who, what)))));
        return page;
    }

    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            tables.close();
        }
    }

    /** Call it from one thread only. */
    void verifyNextFile() {
        tables.verifyNextFile();
    }

    ArchivePosition position() {
        return position;
    }

    OrderSeries series() {
        return series;
    }

    /** The holdings count no order after this version. It is beyond {@link #through} only while a copy is under way. */
    long countedThrough() {
        return Math.max(position.through(), holdings.copiedThrough());
    }

    /** How many orders {@link #index} would cover, and an opening would have to read again. */
    int unindexed() {
        return recent.size();
    }

    /** Writes the indexes and holdings of the orders since the last time. */
    synchronized void index() {
        if (recent.through() > recent.after) {
            List<Change> changes = new ArrayList<>();
            List<Change> counters = new ArrayList<>(recent.size());
            recent.writeTo(
                    new OrderIndexes.Writer(changes),
                    (trader, contract, netYes) -> counters.add(HoldingRows.adding(trader, contract, netYes)));
            Unindexed next = recent.next();
            changes.add(next.mark());
            sieve.writeTo(changes);
            counters.addAll(changes);
            tables.write(counters);
            recent = next;
            sieve.written();
        }
    }

    /** Moves the store's clock on. The next write keeps that. */
    void pass(long elapsedMillis, long wallMicros) {
        position = position.later(elapsedMillis, wallMicros);
    }

    /**
     * Removes one page of the orders that are too old, and returns how many. An order stays for as long as a repeat of its
     * submit could enter, even if the retention has been lowered since.
     */
    int removeOld(long retentionMillis) {
        ArchivePosition[] next = {position};
        int[] removed = {0};
        series.rowsAfter(position.removedThrough(), row -> {
            long ageMillis = next[0].clockMillis() - row.stampMillis();
            if (ageMillis <= retentionMillis) {
                return false;
            }
            long latestMicros = 0;
            Removals removals = next[0].removals();
            for (int i = 0; i < row.count(); i++) {
                Order order = row.order(i);
                long deadlineMicros = order.submitted().options().deadlineMicros();
                if ((deadlineMicros - order.createdAtMicros()) / 1_000 >= ageMillis) {
                    return false;
                }
                latestMicros = Math.max(latestMicros, deadlineMicros);
                removals = removals.and(order);
            }
            next[0] = next[0].withoutThrough(row.lastVersion(), row.highestNumber(), latestMicros, removals);
            removed[0] += row.count();
            return removed[0] < PAGE_ROWS;
        });
        ArchiveBatch batch = newBatch();
        // Only what readers already take for removed, so that none misses an order that it would call kept.
        if (position.removedThrough() > 0) {
            int rows = PAGE_ROWS + SWEPT_FOR_EACH_REMOVED * removed[0];
            PointerSweep.step(tables, position.removedThrough(), rows, batch.changes);
        }
        sieve.sweep(position, removed[0], batch.changes);
        write(batch, next[0]);
        if (removed[0] > 0) {
            tables.sync(); // Else a power cut could bring back a position that promises the discarded rows.
            tables.discardBelow(Rows.version(position.removedThrough()));
        }
        Landmark.renew(tables, position);
        return removed[0];
    }

    /** The next orders for a peer that has those through {@code after}, and wants none beyond {@code last}. */
    ArchiveMessage.Orders ordersPage(long after, long last) {
        while (true) {
            ArchivePosition before = position;
            long from = Math.max(after, before.removedThrough());
            List<ArchiveMessage.Aged> orders = new ArrayList<>();
            long end = Math.min(last, before.through());
            long[] through = {from};
            int[] bytes = {0};
            boolean cut = false;
            try {
                series.ordersAfter(from, (row, i) -> {
                    if (row.version(i) <= end) {
                        byte[] order = row.encoded(i);
                        orders.add(new ArchiveMessage.Aged(before.clockMillis() - row.stampMillis(), order));
                        bytes[0] += order.length;
                        through[0] = row.version(i);
                    }
                    return row.version(i) < end && bytes[0] < PAGE_BYTES;
                });
            } catch (Tables.Damaged e) {
                if (orders.isEmpty()) {
                    throw e;
                }
                cut = true; // These may be the only copy. The next page meets the damage again.
            }
            if (position.removedThrough() <= from) { // Otherwise rows may have been discarded just before the scan.
                long gapEnd = !cut && bytes[0] < PAGE_BYTES ? Math.min(end, before.wholeAfter()) : 0;
                return new ArchiveMessage.Orders(
                        from,
                        Math.max(through[0], gapEnd),
                        orders,
                        before.highestRemoved(),
                        before.removedDeadlineMicros(),
                        before.wholeAfter(),
                        before.lostThrough(),
                        before.removals());
            }
        }
    }

    /** If the page starts beyond this store's end, or before a gap, the holdings must already count the orders that it leaves out. */
    void accept(ArchiveMessage.Orders page) {
        ArchiveBatch batch = newBatch();
        for (ArchiveMessage.Aged aged : page.orders()) {
            Order order = Codec.decode(aged.order(), Order.class);
            if (order.version() > position.through()) {
                batch.add(new PackedOrder(order, aged.order()), position.clockMillis() - aged.millis());
            }
        }
        boolean entersGap = position.through() < page.lostThrough();
        write(
                batch,
                position.skippedThrough(
                                Math.min(page.through(), page.wholeAfter()),
                                page.highestRemoved(),
                                page.removedDeadlineMicros(),
                                page.removals())
                        .knowingOfLoss(entersGap ? Math.min(page.through(), page.lostThrough()) : 0)
                        .storedThrough(page.through()));
    }

    /** Goes on without the orders from this store's end through the version, and without their part of the holdings. */
    void acceptLoss(long through) {
        write(newBatch(), position.withLossThrough(through));
    }

    ArchiveMessage.Holdings holdingsPage(byte[] from) {
        return holdings.page(from);
    }

    synchronized void accept(ArchiveMessage.Holdings page) {
        index();
        ArchiveBatch batch = newBatch();
        holdings.accept(page, position.through(), batch.changes);
        write(batch, position);
    }

    ArchiveBatch newBatch() {
        return new ArchiveBatch(tables, position, recent);
    }

    void write(ArchiveBatch batch, ArchivePosition next) {
        holdings.survey(batch.changes);
        batch.write(next);
        batch.orders.forEach(sieve::add);
        sums.stored(batch.orders.size());
        batch.orders.forEach(order -> recent.add(order, holdings.changeBy(order)));
        reach(next);
    }

    private void rebuildRecent() {
        long[] last = {recent.after};
        series.ordersAfter(recent.after, (row, i) -> {
            PackedOrder order = row.packed(i);
            recent.add(order, holdings.changeBy(order));
            sieve.add(order);
            last[0] = order.version();
            return true;
        });
        if (Math.max(last[0], position.wholeAfter()) < position.through()) {
            throw missing(position.through());
        }
        reach(position);
    }

    /** The holdings on disk must count every order that is gone, both for a peer and because none can be read again. */
    private void reach(ArchivePosition next) {
        recent.reached(next.through());
        if (next.wholeAfter() > recent.after) {
            index();
        }
        position = next;
    }

    /** Null for version 0, and for an order that was removed before or after the row that points to it was read. */
    private @Nullable Order at(long version) {
        Order order = version > position.removedThrough() ? series.at(version) : null;
        if (order == null && version > position.removedThrough()) {
            throw missing(version);
        }
        return order;
    }

    private static Tables.Damaged missing(long version) {
        return new Tables.Damaged("the finished order with version " + version + " is missing", null);
    }
}
