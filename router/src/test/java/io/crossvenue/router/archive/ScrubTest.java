package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.packed;
import static io.crossvenue.router.archive.Finished.range;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import io.crossvenue.router.Codec;
import io.crossvenue.virtual.Halt;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damage in the middle of an archive's files, where opening does not look. */
class ScrubTest {
    private static final int ORDERS = 3_000;
    private static final int FLIPS_PER_FILE = 8;
    private final List<Halt> halts = new ArrayList<>();

    @Test
    void aFlippedBitIsNeverServedOrCopied(@TempDir Path root) throws IOException {
        Path folder = filled(root);
        List<Order> orders = range(1, ORDERS);
        int found = 0;
        for (Path file : sortedFiles(folder)) {
            for (int place = 0; place < FLIPS_PER_FILE; place++) {
                Path copy = Files.createTempDirectory(root, "copy");
                try (Stream<Path> files = Files.list(folder)) {
                    for (Path each : files.toList()) {
                        Files.copy(each, copy.resolve(each.getFileName()));
                    }
                }
                flip(copy.resolve(file.getFileName()), (Files.size(file) - 1) * place / (FLIPS_PER_FILE - 1));
                try (OrderStore store = OrderStore.ROCKSDB.open(copy)) {
                    assertThat(orders).allMatch(order -> store.mayHold(order.key()));
                    found += isDamaged(() -> copiedFrom(store).equals(orders));
                    found += isDamaged(() -> orders.stream().allMatch(order -> order.equals(store.byKey(order.key()))));
                    found += isDamaged(() -> store.holding("T0", "C0").netYes() == Sizes.of(Finished.heldByT0(ORDERS)));
                } catch (Tables.Damaged atOpening) {
                    found++;
                }
            }
        }
        assertThat(found).isGreaterThan(FLIPS_PER_FILE);
    }

    @Test
    void oneRoundOfChecksFindsAFlippedBitInAnyFileEvenIfItsBlockIsCached(@TempDir Path root) throws IOException {
        Path folder = filled(root);
        try (OrderStore store = OrderStore.ROCKSDB.open(folder)) {
            copiedFrom(store);
            List<Path> files = sortedFiles(folder);
            assertThat(files).hasSizeGreaterThan(2);
            Runnable round = () -> files.forEach(any -> store.verifyNextFile());
            for (Path file : files) {
                round.run();
                flip(file, Files.size(file) / 4);
                assertThatThrownBy(round::run).isInstanceOf(Tables.Damaged.class);
                flip(file, Files.size(file) / 4);
            }
        }
    }

    @Test
    void aReplicaFindsDamageThatNobodyReadsAndCopiesItsArchiveOnceAllOthersHaveIt() {
        Archives cluster = new Archives(1, 3);
        Archives.Node sick = damage(cluster, 0);
        Archives.Node late = cluster.nodes.get(2);
        cluster.nodes.subList(0, 2).forEach(node -> node.add(range(1, 30)));
        cluster.runFor(60);
        assertThat(halts).isEmpty();

        late.add(range(1, 30));
        cluster.runFor(11);
        assertThat(halts).extracting(Halt::why).containsExactly("a flipped bit. Next: start this router again");

        sick.wrap = tables -> tables;
        sick.restart();
        sick.replayed(30, List.of());
        sick.assertHas(1, 30);
        assertThat(cluster.count(ArchiveEvent.DAMAGED_STORE_SET_ASIDE)).isOne();
    }

    @Test
    void aLoneReplicaIsNotStoppedForDamageThatNobodyReads() {
        Archives alone = new Archives(1, 1);
        damage(alone, 0).add(range(1, 30));
        alone.runFor(60);
        assertThat(halts).isEmpty();
    }

    private Archives.Node damage(Archives cluster, int replica) {
        cluster.world.onHalt(halts::add);
        Archives.Node node = cluster.nodes.get(replica);
        node.wrap = tables -> (Tables) Proxy.newProxyInstance(
                Tables.class.getClassLoader(), new Class<?>[] {Tables.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("verifyNextFile")) {
                        throw new Tables.Damaged("a flipped bit", null);
                    }
                    return method.invoke(tables, arguments);
                });
        node.restart();
        return node;
    }

    /** The second opening moves every row into a sorted file. */
    private static Path filled(Path root) {
        Path folder = root.resolve("archive");
        try (OrderStore store = OrderStore.ROCKSDB.open(folder)) {
            store.append(packed(range(1, ORDERS)));
            store.index();
        }
        OrderStore.ROCKSDB.open(folder).close();
        return folder;
    }

    /** The read must give the right answer, or else fail as damage. */
    private static int isDamaged(BooleanSupplier readsRight) {
        try {
            assertThat(readsRight.getAsBoolean()).isTrue();
            return 0;
        } catch (Tables.Damaged e) {
            return 1;
        }
    }

    private static List<Order> copiedFrom(OrderStore store) {
        List<Order> orders = new ArrayList<>();
        for (long after = 0; after < store.through(); ) {
            ArchiveMessage.Orders page = store.ordersPage(after, Long.MAX_VALUE);
            page.orders().forEach(aged -> orders.add(Codec.decode(aged.order(), Order.class)));
            assertThat(page.through()).isGreaterThan(after);
            after = page.through();
        }
        return orders;
    }

    private static List<Path> sortedFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted()
                    .toList();
        }
    }

    private static void flip(Path path, long at) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int before = file.read();
            file.seek(at);
            file.write(before ^ 4);
        }
    }
}
