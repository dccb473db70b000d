package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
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

/** Times the RocksDB store: {@code fill FOLDER ORDERS}, then {@code read FOLDER}. See docs/storage.md. */
public final class OrderStoreBenchmark {
    private static final int TRADERS = 1_800;
    private static final int CONTRACTS = 3_000;
    private static final int BATCH = 1_000;

    private OrderStoreBenchmark() {}

    public static void main(String[] args) throws IOException {
        long start = System.nanoTime();
        OrderStore store = OrderStore.ROCKSDB.open(Path.of(args[1]));
        System.out.printf("opened in %d ms; %s%n", (System.nanoTime() - start) / 1_000_000, memory());
        if (args[0].equals("fill")) {
            fill(store, Long.parseLong(args[2]));
        } else {
            read(store, store.through() / Finished.version(1));
        }
        System.out.println(memory());
        Runtime.getRuntime().halt(0); // As a kill would, so that the next start has a log to replay.
    }

    private static void fill(OrderStore store, long orders) throws IOException {
        long spentNs = 0;
        long first = store.through() / Finished.version(1) + 1;
        for (long n = first; n <= orders; n += BATCH) {
            List<Order> batch = java.util.stream.LongStream.range(n, n + BATCH)
                    .mapToObj(i -> Finished.order(i, Finished.version(i), key(i), Side.BUY, 1 + i % 900))
                    .toList();
            long before = System.nanoTime();
            store.append(batch);
            spentNs += System.nanoTime() - before;
            if ((n + BATCH - 1) % 2_000_000 == 0) {
                System.out.printf("%,d orders: %.1f us each; %s%n", n + BATCH - 1, spentNs / 2e9, memory());
                spentNs = 0;
            }
        }
        store.sync();
        long cpuNs = ((com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
                .getProcessCpuTime();
        System.out.printf(
                "%.1f us of CPU for each, compaction included; %s%n",
                cpuNs / 1e3 / (orders - first + 1), line("/proc/self/io", "write_bytes"));
    }

    private static void read(OrderStore store, long orders) {
        List<OrderKey> absent = java.util.stream.LongStream.range(1, 500_001)
                .mapToObj(i -> key(orders + i))
                .toList();
        System.out.println(
                "false positives: " + absent.stream().filter(store::mayHold).count() + " of 500,000");
        time("mayHold, new key", 500_000, absent.size(), i -> store.mayHold(absent.get((int) i - 1)));
        time("byKey", 20_000, orders, i -> Objects.requireNonNull(store.byKey(key(i))));
        time("byNumber", 20_000, orders, i -> Objects.requireNonNull(store.byNumber(i)));
        time("100 of a trader", 500, orders, i -> store.ofTrader(key(i).trader(), i, 100));
        time("export of 1,000", 500, orders, i -> store.after(Finished.version(i), 1_000));
        time("a page for a peer", 500, orders, i -> store.ordersPage(Finished.version(i)));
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

    /** Busy traders and contracts come up most, and client ids are random, which is the worst case for the index. */
    private static OrderKey key(long n) {
        SplittableRandom random = new SplittableRandom(~n);
        return new OrderKey(
                "T" + (int) (Math.pow(random.nextDouble(), 4) * TRADERS),
                "C" + ((int) Math.pow(CONTRACTS, random.nextDouble()) - 1),
                Long.toHexString(random.nextLong()));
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
}
