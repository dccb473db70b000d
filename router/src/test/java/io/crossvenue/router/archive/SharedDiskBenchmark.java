package io.crossvenue.router.archive;

import static java.nio.file.StandardOpenOption.WRITE;

import io.crossvenue.core.order.PackedOrder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Times a log's syncs beside archives on the same disk: {@code FOLDER STORES SECONDS}. Each store takes 6,667 orders a
 * second. They work and rest by turns, so that whatever else uses the disk falls on both sides.
 */
public final class SharedDiskBenchmark {
    private static final long MILLI_NS = 1_000_000;
    private static final long TURN_NS = 4_000 * MILLI_NS;
    private static final int LOG_BYTES = 16 << 20;
    private static final int ENTRY_BYTES = 4 << 10;

    private SharedDiskBenchmark() {}

    public static void main(String[] args) throws IOException {
        Path folder = Files.createDirectories(Path.of(args[0]));
        for (int n = 0; n < Integer.parseInt(args[1]); n++) {
            OrderStore store = OrderStore.ROCKSDB.open(folder.resolve("archive-" + n));
            new Thread(() -> feed(store)).start();
        }
        LongStream.Builder beside = LongStream.builder();
        LongStream.Builder alone = LongStream.builder();
        try (FileChannel log = FileChannel.open(Files.write(folder.resolve("log"), new byte[LOG_BYTES]), WRITE)) {
            log.force(true);
            long end = System.nanoTime() + Long.parseLong(args[2]) * 1_000 * MILLI_NS;
            for (long at = 0; System.nanoTime() < end; at += ENTRY_BYTES) {
                long start = System.nanoTime();
                log.write(ByteBuffer.allocate(ENTRY_BYTES), at % LOG_BYTES);
                log.force(false);
                // An entry is due each millisecond, so a stall holds up many.
                for (long ns = System.nanoTime() - start; ns > 0; ns -= MILLI_NS) {
                    (working(start) ? beside : alone).add(ns);
                }
                LockSupport.parkNanos(start + MILLI_NS - System.nanoTime());
            }
        }
        print("alone", alone);
        print("beside", beside);
        Runtime.getRuntime().halt(0);
    }

    private static void feed(OrderStore store) {
        while (true) {
            long start = System.nanoTime();
            if (working(start)) {
                List<PackedOrder> batch = OrderStoreBenchmark.nextBatch(store);
                OrderStoreBenchmark.write(store, batch);
            }
            LockSupport.parkNanos(start + 50 * MILLI_NS - System.nanoTime());
        }
    }

    private static boolean working(long nowNs) {
        return Math.floorDiv(nowNs, TURN_NS) % 2 == 0;
    }

    private static void print(String what, LongStream.Builder waits) {
        long[] ns = waits.build().sorted().toArray();
        System.out.printf(
                "%-6s p50 %.2f, p90 %.2f, p99 %.2f, p99.9 %.2f, max %.2f ms%n",
                what,
                ns[(int) (ns.length * 0.5)] / 1e6,
                ns[(int) (ns.length * 0.9)] / 1e6,
                ns[(int) (ns.length * 0.99)] / 1e6,
                ns[(int) (ns.length * 0.999)] / 1e6,
                ns[ns.length - 1] / 1e6);
    }
}
