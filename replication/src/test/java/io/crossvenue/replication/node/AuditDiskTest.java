package io.crossvenue.replication.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditDiskTest {
    @Test
    void aTrailThatCannotBeSyncedKeepsNoRouterFromStarting(@TempDir Path folder) throws IOException {
        Path refusesSyncs = Path.of("/proc/self/status");
        assumeThat(refusesSyncs).exists();
        Path data = folder.resolve("data");
        Files.createSymbolicLink(Files.createDirectories(data.resolve("audit")).resolve("day.jsonl"), refusesSyncs);
        Membership alone = new Membership(0, List.of(new Address("127.0.0.1", 0)), 1, 1);
        List<Replication> started = new ArrayList<>();

        try (RealHost host = new RealHost()) {
            assertThatCode(() -> started.add(new Replication(
                            host, host.network(null), alone, data, folder.resolve("witness"), Options.DEFAULT)))
                    .doesNotThrowAnyException();
        }
        started.forEach(Replication::close);
    }
}
