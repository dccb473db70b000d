package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoredFormatTest {
    private static final Path VERSION_1 = Path.of("src/test/resources/data-v1");

    @Test
    void aFolderOfVersion1StillOpensWithItsSnapshotAndEntries() throws IOException {
        Cluster cluster = new Cluster(1, 1, 1, 1, Cluster.SMALL);
        cluster.machine(0).powerOff();
        cluster.machine(0).disk().erase();
        Disk disk = cluster.machine(0).start().disk();
        try (Stream<Path> files = Files.walk(VERSION_1)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                disk.open(Cluster.DATA.resolve(VERSION_1.relativize(file)))
                        .write(ByteBuffer.wrap(Files.readAllBytes(file)), 0);
            }
        }

        cluster.startOnItsOwnHistory(0);
        cluster.await(() -> cluster.status(0).ready());

        assertThat(cluster.ledger(0).restores).isEqualTo(1);
        assertThat(cluster.ledger(0).count).isEqualTo(35);
        assertThat(cluster.ledger(0).hash).isEqualTo(-6772599405112992302L);
        assertThat(StandardCharsets.UTF_8
                        .decode(WholeFiles.read(cluster.host(0).disk(), Cluster.DATA.resolve("identity")))
                        .toString())
                .as("so that the release that wrote it now refuses it")
                .startsWith("crossvenue data folder, version 8\n");
    }
}
