package io.crossvenue.router.archive;

import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * What the indexes and holdings lack of the newest stored orders. It is kept in arrays, which cost the collector little,
 * until it is written in one go and replaced. Opening rebuilds it from the series. The writer adds, and any thread reads.
 */
final class Unindexed {
    private static final long NO_NUMBER = -1;
    private static final int FIRST_ROOM = 16;

    /** The indexes and holdings on disk cover the orders through this version. */
    final long after;

    /** No {@link NumberRun} on disk has a higher number. */
    final long highestInRuns;

    private final Names traders;
    private final Names contracts;
    private long[] versions;
    private long[] numbers;
    private long[] changes;
    private int[] traderIds;
    private int[] contractIds;
    private int size;
    private long through;

    /** Hears an order's number and version. */
    interface Pointer {
        void accept(long number, long version);
    }

    /** Hears what a pair's orders add to its holding. */
    interface HoldingChange {
        void accept(String trader, String contract, long netYes);
    }

    Unindexed(long after, long highestInRuns, int room) {
        this(after, highestInRuns, room, new Names(), new Names());
    }

    private Unindexed(long after, long highestInRuns, int room, Names traders, Names contracts) {
        this.traders = traders;
        this.contracts = contracts;
        this.after = after;
        this.highestInRuns = highestInRuns;
        through = after;
        versions = new long[Math.max(FIRST_ROOM, room)];
        numbers = new long[versions.length];
        changes = new long[versions.length];
        traderIds = new int[versions.length];
        contractIds = new int[versions.length];
    }

    /** An empty one that starts where the tables say that the indexes end. */
    static Unindexed stored(Tables tables) {
        ByteBuffer mark = ByteBuffer.wrap(Objects.requireNonNull(tables.get(Table.GENERAL, Rows.INDEXED)));
        return new Unindexed(mark.getLong(), mark.getLong(), 0);
    }

    /** The change that says that the indexes end where this starts. */
    Change mark() {
        return new Change(
                Table.GENERAL,
                Rows.INDEXED,
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(after)
                        .putLong(highestInRuns)
                        .array());
    }

    /** Runs never overlap, so an order that stayed open for long, or was corrected, needs rows of its own. */
    boolean fitsARun(PackedOrder order) {
        return order.number() > highestInRuns && !order.corrected();
    }

    synchronized void add(PackedOrder order, long netYesChange) {
        if (size == versions.length) {
            versions = Arrays.copyOf(versions, 2 * size);
            numbers = Arrays.copyOf(numbers, 2 * size);
            changes = Arrays.copyOf(changes, 2 * size);
            traderIds = Arrays.copyOf(traderIds, 2 * size);
            contractIds = Arrays.copyOf(contractIds, 2 * size);
        }
        versions[size] = order.version();
        numbers[size] = fitsARun(order) ? order.number() : NO_NUMBER;
        changes[size] = netYesChange;
        traderIds[size] = traders.idOf(order.key().trader());
        contractIds[size] = contracts.idOf(order.key().contract());
        size++;
        through = order.version();
    }

    synchronized void reached(long version) {
        through = version;
    }

    synchronized long through() {
        return through;
    }

    synchronized int size() {
        return size;
    }

    /** The empty one that takes over once this has been written. */
    synchronized Unindexed next() {
        return new Unindexed(
                through,
                Arrays.stream(numbers, 0, size).reduce(highestInRuns, Math::max),
                size + size / 8,
                traders.carriedOn(),
                contracts.carriedOn());
    }

    /** 0 if there is none. */
    synchronized long versionOf(long number) {
        for (int i = size - 1; i >= 0; i--) {
            if (numbers[i] == number) {
                return versions[i];
            }
        }
        return 0;
    }

    synchronized void numbersOf(String trader, Pointer visitor) {
        int id = traders.find(trader);
        for (int i = size - 1; i >= 0; i--) {
            if (traderIds[i] == id && numbers[i] != NO_NUMBER) {
                visitor.accept(numbers[i], versions[i]);
            }
        }
    }

    synchronized void versionsOf(String trader, LongConsumer visitor) {
        int id = traders.find(trader);
        for (int i = 0; i < size; i++) {
            if (traderIds[i] == id) {
                visitor.accept(versions[i]);
            }
        }
    }

    /** Names the trader and contract of each order that changes a holding. */
    synchronized void holders(BiConsumer<String, String> visitor) {
        for (int i = 0; i < size; i++) {
            if (changes[i] != 0) {
                visitor.accept(traders.names.get(traderIds[i]), contracts.names.get(contractIds[i]));
            }
        }
    }

    /** What the pair's orders through the version add to its holding. */
    synchronized long netYes(String trader, String contract, long throughVersion) {
        int traderId = traders.find(trader);
        int contractId = contracts.find(contract);
        long sum = 0;
        for (int i = 0; i < size; i++) {
            if (contractIds[i] == contractId && traderIds[i] == traderId && versions[i] <= throughVersion) {
                sum += changes[i];
            }
        }
        return sum;
    }

    /** Only for the writer, which needs no lock to read. Rows come nearly in key order, which makes them cheap to add. */
    void writeTo(OrderIndexes.Writer indexes, HoldingChange holdings) {
        indexes.everyones(run(IntStream.range(0, size).toArray()));
        int[] contractRanks = contracts.ranks();
        int[][] byTrader = byTrader();
        for (int id : traders.sorted()) {
            int[] own = byTrader[id];
            if (own.length == 0) {
                continue;
            }
            String trader = traders.names.get(id);
            long[] sorted = new long[own.length];
            Arrays.setAll(sorted, i -> versions[own[i]]);
            indexes.traders(trader, sorted, run(own));

            Arrays.setAll(sorted, i -> (long) contractRanks[contractIds[own[i]]] << Integer.SIZE | own[i]);
            Arrays.sort(sorted);
            sumByContract(trader, sorted, holdings);
        }
    }

    /** Changes that cancel out still make a row: a peer that has only some of them must be told the sum. */
    private void sumByContract(String trader, long[] places, HoldingChange holdings) {
        for (int i = 0; i < places.length; ) {
            int contract = contractIds[(int) places[i]];
            long sum = 0;
            boolean changed = false;
            for (; i < places.length && contractIds[(int) places[i]] == contract; i++) {
                sum += changes[(int) places[i]];
                changed |= changes[(int) places[i]] != 0;
            }
            if (changed) {
                holdings.accept(trader, contracts.names.get(contract), sum);
            }
        }
    }

    private int[][] byTrader() {
        int[] counts = new int[traders.names.size()];
        for (int i = 0; i < size; i++) {
            counts[traderIds[i]]++;
        }
        int[][] places = new int[counts.length][];
        Arrays.setAll(places, id -> new int[counts[id]]);
        for (int i = size - 1; i >= 0; i--) {
            places[traderIds[i]][--counts[traderIds[i]]] = i;
        }
        return places;
    }

    private NumberRun run(int[] places) {
        long[] sorted = new long[places.length];
        int count = 0;
        for (int place : places) {
            if (numbers[place] != NO_NUMBER) {
                sorted[count++] = numbers[place];
            }
        }
        Arrays.sort(sorted, 0, count);
        long[] theirVersions = new long[count];
        for (int place : places) {
            if (numbers[place] != NO_NUMBER) {
                theirVersions[Arrays.binarySearch(sorted, 0, count, numbers[place])] = versions[place];
            }
        }
        return new NumberRun(sorted, theirVersions);
    }

    /** Small numbers for names. Only the writer adds, and any thread may {@link #find}. */
    private static final class Names {
        private static final int CARRIED_MAX = 10_000;

        private final Map<String, Integer> ids = new ConcurrentHashMap<>();
        private final List<String> names = new ArrayList<>();

        /** Much the same names come again, and the collector would move each new copy of them twice. */
        Names carriedOn() {
            return names.size() > CARRIED_MAX ? new Names() : this;
        }

        int idOf(String name) {
            int id = find(name);
            if (id < 0) {
                id = names.size();
                ids.put(name, id);
                names.add(name);
            }
            return id;
        }

        int find(String name) {
            return ids.getOrDefault(name, -1);
        }

        int[] sorted() {
            return names.stream().sorted().mapToInt(this::find).toArray();
        }

        int[] ranks() {
            int[] sorted = sorted();
            int[] ranks = new int[sorted.length];
            for (int rank = 0; rank < sorted.length; rank++) {
                ranks[sorted[rank]] = rank;
            }
            return ranks;
        }
    }
}
