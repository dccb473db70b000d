package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.packed;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Tables;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class VirtualOrderStoreTest extends OrderStoreContract {
    private final Disk disk = new World(1).machine("m").start().disk();

    @Override
    Tables tables(Path folder) {
        return new DiskTables(disk, folder);
    }

    @Test
    void aPowerCutLeavesAPrefixThatHoldsAllThatWasSynced() {
        Set<Long> survivors = new TreeSet<>();
        for (int seed = 0; seed < 30; seed++) {
            Machine machine = new World(seed).machine("m");
            OrderStore before = new OrderStore(new DiskTables(machine.start().disk(), folder));
            before.append(packed(Finished.range(1, 5)));
            before.sync();
            Finished.range(6, 20).forEach(order -> before.append(packed(List.of(order))));
            machine.powerOff();

            OrderStore after = new OrderStore(new DiskTables(machine.start().disk(), folder));
            long kept = after.through() / Finished.version(1);
            assertThat(kept).isBetween(5L, 20L);
            assertThat(after.after(0, 99)).isEqualTo(Finished.range(1, kept));
            assertThat(after.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(Finished.heldByT0(kept)));
            survivors.add(kept);
        }
        assertThat(survivors).as("some cuts lose orders").contains(5L);
    }

    @Test
    void aPowerCutAfterAnyWriteOfAnUpgradeOrAnIndexingLosesNothing() {
        for (int seed = 0; seed < 60; seed++) {
            Machine machine = new World(seed).machine("m");
            Tables old = new DiskTables(machine.start().disk(), folder);
            FormatOne.write(old, Finished.range(1, 10));
            old.sync();
            try {
                OrderStore upgraded = new OrderStore(new Doomed(old, seed % 10));
                upgraded.append(packed(Finished.range(11, 15)));
                upgraded.index();
                upgraded.append(packed(Finished.range(16, 20)));
                upgraded.index();
            } catch (CancellationException cut) {
                assertThat(seed % 10).as("the last runs reach the end").isLessThan(9);
            }
            machine.powerOff();

            OrderStore after = new OrderStore(new DiskTables(machine.start().disk(), folder));
            assertThat(after.through()).isGreaterThanOrEqualTo(Finished.version(10));
            after.append(packed(Finished.range(11, 20)));
            assertThat(Finished.range(1, 20))
                    .allMatch(order ->
                            order.equals(after.byKey(order.key())) && order.equals(after.byNumber(order.number())));
            assertThat(after.ofTraderAfter("T0", 0, 99)).hasSize(6);
            assertThat(after.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(Finished.heldByT0(20)));
        }
    }

    /** Tables that take only so many writes. */
    private static final class Doomed implements Tables {
        private final Tables tables;
        private int writesLeft;

        Doomed(Tables tables, int writes) {
            this.tables = tables;
            writesLeft = writes;
        }

        @Override
        public void write(List<Change> changes) {
            if (writesLeft-- == 0) {
                throw new CancellationException();
            }
            tables.write(changes);
        }

        @Override
        public byte[] get(Table table, byte[] key) {
            return tables.get(table, key);
        }

        @Override
        public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
            tables.scan(table, from, to, visitor);
        }

        @Override
        public boolean mayHold(byte[] key) {
            return tables.mayHold(key);
        }

        @Override
        public void sync() {
            tables.sync();
        }

        @Override
        public void discardBelow(byte[] key) {
            tables.discardBelow(key);
        }

        @Override
        public void close() {}
    }
}
