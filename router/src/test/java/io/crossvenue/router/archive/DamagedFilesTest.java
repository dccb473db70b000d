package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.packed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Edited copies of real files, as they are just after RocksDB has switched logs: orders 1 to 100 are in sorted files, 101
 * to 200 in the old log and 201 to 300 in the new. Each copy must open as a prefix of the orders, or be called damaged.
 */
@Tag("slow")
class DamagedFilesTest {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int HEADER_BYTES = 7;
    private static final int DAMAGED = -1;

    @TempDir
    static Path root;

    private static Path original;
    private static String oldLog;
    private static String newLog;
    private static int copies;

    @BeforeAll
    static void writeTheOriginal() throws IOException, RocksDBException {
        Path live = root.resolve("live");
        try (OrderStore store = OrderStore.ROCKSDB.open(live)) {
            store.append(packed(Finished.range(1, 100)));
        }
        RocksTables tables = new RocksTables(live);
        try (OrderStore store = new OrderStore(tables);
                FlushOptions noWait = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
            Finished.range(101, 200).forEach(order -> store.append(packed(List.of(order))));
            RocksDB db = tables.db();
            db.pauseBackgroundWork();
            db.flush(noWait, tables.families());
            Finished.range(201, 300).forEach(order -> store.append(packed(List.of(order))));
            original = copyOf(live);
            db.continueBackgroundWork();
        }
        List<String> logs = names(".log");
        assertThat(logs).hasSize(2);
        oldLog = logs.get(0);
        newLog = logs.get(1);
    }

    @Test
    void theFilesAsTheyAreHoldEveryOrder() throws IOException {
        assertThat(ordersIn(copyOf(original))).isEqualTo(300);
    }

    /** A power cut does this, and a lone router has no peer to copy from, so it must not count as damage. */
    @Test
    void anOldLogThatLostItsTailEndsTheStoreThere() throws IOException {
        List<Integer> starts = writeStarts(Files.readAllBytes(original.resolve(oldLog)));
        for (int lost : List.of(1, 2, 50, 100)) {
            int end = starts.get(starts.size() - lost);
            assertThat(ordersIn(edited(oldLog, bytes -> Arrays.copyOf(bytes, end))))
                    .isEqualTo(200 - lost);
            assertThat(ordersIn(edited(oldLog, bytes -> zeroed(bytes, end, bytes.length))))
                    .isEqualTo(200 - lost);
            assertThat(ordersIn(edited(oldLog, bytes -> Arrays.copyOf(bytes, end + 20))))
                    .isEqualTo(200 - lost);
        }
        assertThat(ordersIn(edited(oldLog, bytes -> new byte[0]))).isEqualTo(100);
    }

    /** RocksDB passes over zeros to the end of their block, and sees nothing wrong if a write starts the next one. */
    @Test
    void aWriteMissingFromTheMiddleOfALogIsDamage() throws IOException {
        Path copy = edited(newLog, bytes -> {
            List<Integer> starts = writeStarts(bytes);
            int resume = starts.get(6);
            byte[] holed =
                    zeroed(Arrays.copyOf(bytes, BLOCK_BYTES + starts.get(9) - resume), starts.get(5), BLOCK_BYTES);
            System.arraycopy(bytes, resume, holed, BLOCK_BYTES, holed.length - BLOCK_BYTES);
            return holed;
        });

        for (int start = 0; start < 2; start++) {
            assertThatThrownBy(() -> OrderStore.ROCKSDB.open(copy))
                    .isInstanceOf(Tables.Damaged.class)
                    .hasMessageContaining("is missing");
        }
    }

    /** RocksDB takes a manifest that was cut short for an older one, and replays today's logs on top of it. */
    @Test
    void aManifestThatHasForgottenTheSortedFilesLeavesNoHole() throws IOException {
        String manifest = names("MANIFEST").get(0);
        for (int end : writeStarts(Files.readAllBytes(original.resolve(manifest)))) {
            assertThat(ordersIn(edited(manifest, bytes -> Arrays.copyOf(bytes, end))))
                    .isIn((long) DAMAGED, 300L);
        }
    }

    @Test
    void noFileThatIsDeletedEmptiedCutZeroedOrFlippedLeavesAHole() throws IOException {
        SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
        List<Long> outcomes = new ArrayList<>();
        for (String name : names(".log", ".sst", "MANIFEST", "CURRENT")) {
            Path without = copyOf(original);
            Files.delete(without.resolve(name));
            outcomes.add(ordersIn(without));
            outcomes.add(ordersIn(edited(name, bytes -> new byte[0])));
            for (int round = 0; round < Integer.getInteger("rounds", 2); round++) {
                int size = (int) Files.size(original.resolve(name));
                int at = random.nextInt(size);
                outcomes.add(ordersIn(edited(name, bytes -> Arrays.copyOf(bytes, at))));
                outcomes.add(ordersIn(edited(name, bytes -> zeroed(bytes, at, Math.min(size, at + 4096)))));
                outcomes.add(ordersIn(edited(name, bytes -> {
                    bytes[at] ^= (byte) (1 << random.nextInt(8));
                    return bytes;
                })));
            }
        }
        assertThat(outcomes).contains((long) DAMAGED).anyMatch(orders -> orders > 100 && orders < 300);
    }

    /** How many orders the store opens with, once it has shown that it has them all, and takes the rest and keeps them. */
    private static long ordersIn(Path folder) {
        try {
            long orders;
            try (OrderStore store = OrderStore.ROCKSDB.open(folder)) {
                orders = store.through() / Finished.version(1);
                assertHolds(store, orders);
                store.append(packed(Finished.range(1, 301)));
            }
            try (OrderStore store = OrderStore.ROCKSDB.open(folder)) {
                assertHolds(store, 301);
            }
            return orders;
        } catch (Tables.Damaged e) {
            return DAMAGED;
        }
    }

    private static void assertHolds(OrderStore store, long count) {
        List<Order> expected = Finished.range(1, count);
        assertThat(store.after(0, 999).stream().map(Order::number))
                .isEqualTo(expected.stream().map(Order::number).toList());
        for (Order order : expected) {
            assertThat(store.mayHold(order.key())).isTrue();
            assertThat(store.byKey(order.key())).isEqualTo(order);
            assertThat(store.byNumber(order.number())).isEqualTo(order);
        }
        assertThat(store.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(Finished.heldByT0(count)));
    }

    /** A log is blocks of fragments, each with a checksum, a length and a type. Types 1 and 2 start a write. */
    private static List<Integer> writeStarts(byte[] log) {
        ByteBuffer bytes = ByteBuffer.wrap(log).order(ByteOrder.LITTLE_ENDIAN);
        List<Integer> starts = new ArrayList<>();
        for (int at = 0; at < log.length; ) {
            if (log[at + 6] == 1 || log[at + 6] == 2) {
                starts.add(at);
            }
            at += HEADER_BYTES + Short.toUnsignedInt(bytes.getShort(at + 4));
            int leftInBlock = Math.floorMod(-at, BLOCK_BYTES);
            at += leftInBlock < HEADER_BYTES ? leftInBlock : 0;
        }
        return starts;
    }

    private static byte[] zeroed(byte[] bytes, int from, int to) {
        Arrays.fill(bytes, from, to, (byte) 0);
        return bytes;
    }

    private static Path edited(String name, UnaryOperator<byte[]> edit) throws IOException {
        Path copy = copyOf(original);
        Files.write(copy.resolve(name), edit.apply(Files.readAllBytes(copy.resolve(name))));
        return copy;
    }

    private static Path copyOf(Path folder) throws IOException {
        Path copy = Files.createDirectory(root.resolve("copy-" + copies++));
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(file.getFileName()));
            }
        }
        return copy;
    }

    private static List<String> names(String... parts) throws IOException {
        try (Stream<Path> files = Files.list(original)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> Stream.of(parts).anyMatch(name::contains))
                    .sorted()
                    .toList();
        }
    }
}
