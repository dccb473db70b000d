package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.packed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Tables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RocksOrderStoreTest extends OrderStoreContract {
    @Override
    Tables tables(Path folder) {
        return new RocksTables(folder);
    }

    @Test
    void theFilterHasEveryKeyOnDiskAndTurnsAwayNearlyAllOthers() {
        storeInSortedFiles(5_000);

        assertThat(Finished.range(1, 5_000)).allMatch(order -> store.mayHold(order.key()));
        assertThat(Finished.range(5_001, 10_000).stream().filter(order -> store.mayHold(order.key())))
                .hasSizeLessThan(25);
    }

    @Test
    void damageInTheWriteAheadLogCutsTheStoreBackAndLeavesNoHole() throws IOException {
        Finished.range(1, 500).forEach(order -> store.append(packed(List.of(order))));
        close();
        flipAByteIn(largest(".log"));
        open();

        long kept = store.through() / Finished.version(1);
        assertThat(kept).isBetween(1L, 499L);
        assertThat(store.after(0, 999)).isEqualTo(Finished.range(1, kept));
        assertThat(store.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(Finished.heldByT0(kept)));
    }

    @Test
    void aDamagedBlockIsNeverTakenForTheEndOfAList() throws IOException {
        storeInSortedFiles(2_000);
        close();
        flipAByteIn(largest(".sst"));
        open();

        assertThatThrownBy(() -> store.after(0, 9_999)).isInstanceOf(Tables.Damaged.class);
    }

    @Test
    void aReaderBesideTheWriterSeesEachOrderOnceInItsHolding() {
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> {
            for (int n = 1; n <= 3_000; n += 3) {
                store.append(packed(Finished.range(n, n + 2)));
                store.index();
            }
        });
        try {
            do {
                Holding held = store.holding("T0", "C0");
                long counted = held.throughVersion() / Finished.version(1);
                assertThat(held.netYes()).isEqualTo(Sizes.of(Finished.heldByT0(counted)));
                assertThat(counted == 0 || store.byNumber(counted) != null).isTrue();
            } while (!writing.isDone());
        } finally {
            writing.join();
        }
    }

    @Test
    void aMissingFileIsDamage() throws IOException {
        storeInSortedFiles(10);
        close();
        Files.delete(largest(".sst"));

        assertThatThrownBy(this::open).isInstanceOf(Tables.Damaged.class);
    }

    @Test
    void aDeletedWriteAheadLogIsDamageOnceOneTableHasBegunToMovePastIt() throws IOException {
        // A long name fills the table that holds the store's position well before those that hold keys and orders.
        String trader = "T".repeat(64);
        for (long next = 1; files(".sst").isEmpty(); next += 1_000) {
            store.append(packed(LongStream.range(next, next + 1_000)
                    .mapToObj(n -> Finished.order(n, n, new OrderKey(trader, "C0", "o" + n), Side.BUY, 1))
                    .toList()));
        }
        store.sync();
        close();
        for (Path log : files(".log")) {
            Files.delete(log);
        }

        assertThatThrownBy(this::open).isInstanceOf(Tables.Damaged.class);
    }

    @Test
    void aStoreThatIsInUseIsNotTakenForDamaged() {
        assertThatThrownBy(() -> tables(folder.resolve("archive")))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("LOCK");
    }

    /** Without its log RocksDB calls it damaged, so a kill at that moment would stop a lone router for good. */
    @RepeatedTest(3)
    void aNewStoreHasItsLogFromTheMomentThatItCanBeSeen() {
        Path fresh = folder.resolve("fresh");
        CompletableFuture<OrderStore> opening = CompletableFuture.supplyAsync(() -> OrderStore.ROCKSDB.open(fresh));
        while (Files.notExists(fresh.resolve("CURRENT")) && !opening.isDone()) {
            Thread.onSpinWait();
        }
        String[] firstSeen = fresh.toFile().list();
        opening.join().close();

        assertThat(firstSeen).anyMatch(name -> name.endsWith(".log"));
    }

    @Test
    void aStoreThatWasKilledWhileItWasBeingCreatedIsCreatedAgain() throws IOException {
        close();
        for (Path log : files(".log")) {
            Files.delete(log);
        }
        Files.move(folder.resolve("archive"), folder.resolve("archive.new"));

        store = OrderStore.ROCKSDB.open(folder.resolve("archive"));

        assertThat(store.through()).isZero();
        assertThat(folder.resolve("archive.new")).doesNotExist();
    }

    /** Opening moves the write-ahead log into sorted files. */
    private void storeInSortedFiles(int orders) {
        store.append(packed(Finished.range(1, orders)));
        store.index();
        close();
        open();
    }

    private Path largest(String suffix) throws IOException {
        return files(suffix).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private List<Path> files(String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("archive"))) {
            return files.filter(file -> file.toString().endsWith(suffix)).toList();
        }
    }

    private static void flipAByteIn(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
    }
}
