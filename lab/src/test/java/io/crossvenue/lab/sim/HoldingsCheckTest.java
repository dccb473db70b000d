package io.crossvenue.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.lab.audit.Report;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Tables;
import io.crossvenue.router.archive.OrderStore;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoldingsCheckTest {
    private static final Path FOLDER = Path.of("/archive");

    private final World world = new World(1);

    @ParameterizedTest
    @CsvSource({"0, 0, false", "5, 5, true", "5, 0, true", "0, 5, true", "5, 6, true"})
    void aHoldingThatNobodyTradedIsFoundOnEitherReplica(long first, long second, boolean diverged) {
        Violations violations = new Violations();

        HoldingsCheck.inspect("r0", storeWithStray("r0", first), violations);
        HoldingsCheck.inspect("r1", storeWithStray("r1", second), violations);

        assertThat(violations.list())
                .extracting(Report.Violation::kind)
                .isEqualTo(diverged ? List.of("diverged") : List.of());
    }

    private OrderStore storeWithStray(String router, long held) {
        Disk disk = world.machine(router).start().disk();
        Tables tables = new DiskTables(disk, FOLDER);
        OrderStore store = new OrderStore(tables);
        if (held != 0) {
            tables.write(List.of(Tables.Change.adding("hnobody\0nothing\0".getBytes(UTF_8), held)));
        }
        assertThat(store.holding("nobody", "nothing").netYes()).isEqualTo(Sizes.of(held));
        return store;
    }
}
