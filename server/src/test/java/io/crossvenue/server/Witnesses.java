package io.crossvenue.server;

import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.node.Replication;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A router's witnesses are in memory, outside a test's own folder. */
final class Witnesses {
    private Witnesses() {}

    static void deleteOf(Path dataDir) throws IOException {
        Path identity = dataDir.resolve("identity");
        if (Files.exists(identity)) {
            String cluster = Files.readAllLines(identity).get(1).substring("cluster ".length());
            try (RealHost host = new RealHost()) {
                Replication.deleteWitnesses(host.memory(), Path.of("/dev/shm"), cluster);
            }
        }
    }
}
