package io.crossvenue.router.archive;

import com.sun.management.ThreadMXBean;
import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.core.order.Side;
import io.crossvenue.router.ArchiveOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the RocksDB store.
 *
 * <pre>{@code
 * mvn -q -DskipTests package
 * bench="java -Xmx256m -cp server/target/lib/*:router/target/test-classes io.crossvenue.router.archive.OrderStoreBenchmark"
 * $bench fill runs/archive 3000000
 * $bench sum runs/archive
 * $bench read runs/archive
 * $bench remove runs/archive
 * }</pre>
 */
public final class OrderStoreBenchmark {
    private static final int TRADERS = 1_800;
    private static final int CONTRACTS = 1_000;

    /** What one of three shards gathers at 20,000 orders a second. */
    static final int BATCH = 333;

    private static final int BATCHES_FOR_EACH_SYNC = 10;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private OrderStoreBenchmark() {}

    public static void main(String[] args) throws IOException {
        long start = System.nanoTime();
        OrderStore store = OrderStore.ROCKSDB.open(Path.of(args[1]));
        System.out.printf("opened in %d ms; %s%n", (System.nanoTime() - start) / 1_000_000, memory());
        switch (args[0]) {
            case "fill" -> fill(store, Long.parseLong(args[2]));
            case "sum" -> sum(store);
            case "read" -> read(store, store.through() / Finished.version(1));
            case "remove" -> remove(store);
            default -> throw new IllegalArgumentException("use fill, sum, read or remove");
        }
        System.out.println(memory());
        Runtime.getRuntime().halt(0); // As a kill would, so that the next start has a log to replay.
    }

    static List<PackedOrder> nextBatch(OrderStore store) {
        long first = store.through() / Finished.version(1) + 1;
        return Finished.packed(LongStream.range(first, first + BATCH)
                .mapToObj(n -> Finished.order(n, Finished.version(n), key(n), Side.BUY, 1 + n % 900))
                .toList());
    }

    /** As {@link ShardArchive} does it. */
    static void write(OrderStore store, List<PackedOrder> batch) {
        store.append(batch);
        if (store.unindexed() >= ArchiveOptions.DEFAULT.unindexedMax()) {
            store.index();
        }
        if (batch.get(0).number() / BATCH % BATCHES_FOR_EACH_SYNC == 0) {
            store.sync();
        }
    }

    private static void fill(OrderStore store, long orders) throws IOException {
        Cost checking = new Cost();
        Cost writing = new Cost();
        long[] needless = {0};
        for (long n = 0; n < orders; n += BATCH) {
            List<PackedOrder> batch = nextBatch(store);
            checking.of(() -> batch.forEach(each -> needless[0] += store.mayHold(each.key()) ? 1 : 0));
            writing.of(() -> write(store, batch));
        }
        store.sync();
        System.out.printf("checking: %s; %.2f%% false positives%n", checking.each(orders), 1e2 * needless[0] / orders);
        System.out.println("writing:  " + writing.each(orders));
        background(orders);
    }

    private static void remove(OrderStore store) throws IOException {
        long half = store.through() / Finished.version(2);
        Cost removing = new Cost();
        long[] removed = {0};
        while (removed[0] < half) {
            removing.of(() -> removed[0] += Finished.age(store, 1, 0));
        }
        System.out.println("removing half: " + removing.each(half));
        background(half);
    }

    private static void read(OrderStore store, long orders) {
        List<OrderKey> absent =
                LongStream.range(1, 500_001).mapToObj(i -> key(orders + i)).toList();
        System.out.println(
                "false positives: " + absent.stream().filter(store::mayHold).count() + " of 500,000");
        time("mayHold, new key", 500_000, absent.size(), i -> store.mayHold(absent.get((int) i - 1)));
        time("byKey", 20_000, orders, i -> Objects.requireNonNull(store.byKey(key(i))));
        time("byNumber", 20_000, orders, i -> Objects.requireNonNull(store.byNumber(i)));
        time("holding", 20_000, orders, i -> store.holding(key(i).trader(), key(i).contract()));
        time("100 of a trader", 500, orders, i -> store.ofTrader(key(i).trader(), i, 100));
        time("100 for a stream", 500, orders, i -> store.ofTraderAfter(key(i).trader(), Finished.version(i), 100));
        time("100 of a contract", 50, orders, i -> search(store, "", key(i).contract(), ""));
        time("100 of a pair", 50, orders, i -> search(store, key(i).trader(), key(i).contract(), ""));
        time("all with an id", 50, orders, i -> search(store, "", "", key(i).clientOrderId()));
        for (ExecutionQuery.By by : ExecutionQuery.By.values()) {
            time("all by " + by, 5, orders, i -> report(store, ExecutionQuery.ofAll(by)));
            time(
                    "half by " + by,
                    5,
                    orders / 2,
                    i -> report(store, new ExecutionQuery(by, entered(store, i), entered(store, i + orders / 2))));
        }
        time("export of 1,000", 500, orders, i -> store.after(Finished.version(i), 1_000));
        time("a page for a peer", 500, orders, i -> store.ordersPage(Finished.version(i), Long.MAX_VALUE));
    }

    private static long entered(OrderStore store, long number) {
        return store.byNumber(number).createdAtMicros();
    }

    private static void report(OrderStore store, ExecutionQuery query) {
        ExecutionTally tally = new ExecutionTally(query);
        for (long through = 0; through < store.through(); ) {
            FinishedOrders.Tallied slice = store.tally(query, through, store.through());
            slice.parts().forEach(tally::add);
            through = slice.through();
        }
    }

    private static void sum(OrderStore store) {
        time("all, with no sums", 1, 1, i -> report(store, ExecutionQuery.ofAll(ExecutionQuery.By.VENUE)));
        Cost summing = new Cost();
        while (store.sumsAreBehind()) {
            summing.of(() -> store.sumMore(ExecutionSums.RUN_ORDERS));
        }
        store.sync();
        System.out.println("summing: " + summing.each(store.through() / Finished.version(1)));
    }

    private static void search(OrderStore store, String trader, String contract, String id) {
        OrderFilter filter = new OrderFilter(trader, contract, id, "", List.of(), 0, Long.MAX_VALUE);
        int wanted = 100;
        for (long before = Long.MAX_VALUE; before > 0 && wanted > 0; ) {
            FinishedOrders.Found found =
                    store.find(filter, before, 0, wanted, 1).orElseThrow();
            wanted -= found.orders().size();
            before = found.restBelow();
        }
    }

    private static void time(String what, int calls, long range, LongConsumer call) {
        SplittableRandom random = new SplittableRandom();
        long[] ns = new long[calls];
        for (int i = 0; i < calls; i++) {
            long argument = random.nextLong(range) + 1;
            long before = System.nanoTime();
            call.accept(argument);
            ns[i] = System.nanoTime() - before;
        }
        Arrays.sort(ns);
        System.out.printf("%-18s p50 %9.1f us, p99 %9.1f us%n", what, ns[calls / 2] / 1e3, ns[calls * 99 / 100] / 1e3);
    }

    /** Traders and contracts have a skew of 0.5, and client ids are random, which is the worst case for the index. */
    private static OrderKey key(long n) {
        SplittableRandom random = new SplittableRandom(~n);
        return new OrderKey(
                "T" + (int) (Math.pow(random.nextDouble(), 2) * TRADERS),
                "C" + (int) (Math.pow(random.nextDouble(), 2) * CONTRACTS),
                Long.toHexString(random.nextLong()));
    }

    /** RocksDB flushes on its "high" threads, and compacts on its "low" ones. */
    private static void background(long orders) throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            for (Path task : tasks.toList()) {
                String name = Files.readString(task.resolve("comm")).strip();
                if (name.startsWith("rocksdb")) {
                    long ns = Long.parseLong(
                            Files.readString(task.resolve("schedstat")).split(" ", 2)[0]);
                    System.out.printf("%s: %.2f us of CPU for each%n", name, ns / 1e3 / orders);
                }
            }
        }
        System.out.println(line("/proc/self/io", "write_bytes"));
    }

    private static String memory() throws IOException {
        return line("/proc/self/status", "VmRSS");
    }

    private static String line(String file, String start) throws IOException {
        return Files.readAllLines(Path.of(file)).stream()
                .filter(line -> line.startsWith(start))
                .collect(Collectors.joining())
                .replaceAll("\\s+", " ");
    }

    /** The CPU and heap that this thread spends on some work. */
    private static final class Cost {
        private long ns;
        private long bytes;

        void of(Runnable work) {
            ns -= THREADS.getCurrentThreadCpuTime();
            bytes -= THREADS.getCurrentThreadAllocatedBytes();
            work.run();
            ns += THREADS.getCurrentThreadCpuTime();
            bytes += THREADS.getCurrentThreadAllocatedBytes();
        }

        String each(long orders) {
            return "%.2f us of CPU and %d bytes for each".formatted(ns / 1e3 / orders, bytes / orders);
        }
    }
}
