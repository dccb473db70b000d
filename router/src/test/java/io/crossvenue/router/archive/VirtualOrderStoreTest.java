package io.crossvenue.router.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Tables;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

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
            before.append(Finished.range(1, 5));
            before.sync();
            Finished.range(6, 20).forEach(order -> before.append(List.of(order)));
            machine.powerOff();

            OrderStore after = new OrderStore(new DiskTables(machine.start().disk(), folder));
            long kept = after.through() / Finished.version(1);
            assertThat(kept).isBetween(5L, 20L);
            assertThat(after.after(0, 99)).isEqualTo(Finished.range(1, kept));
            assertThat(after.holding("T0", "C0").netYes()).isEqualTo(Finished.heldByT0(kept));
            survivors.add(kept);
        }
        assertThat(survivors).as("some cuts lose orders").contains(5L);
    }
}
