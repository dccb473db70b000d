package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.lab.cluster.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A real router's two shards are restored, and one of them is then restored again, to the copy of the desk that was left behind. */
@Timeout(300)
@Tag("slow")
class ForkedDeskCallsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster("cluster.routers=1", "cluster.shards=2");

    private final Terminal terminal = new Terminal(CLUSTER);
    private final String operator = CLUSTER.info().operatorKey();
    private final Path data = Path.of(CLUSTER.info().routers().get(0).dataDir());

    @Test
    void theCopiesAndThePickAnswerAsTheyAreDescribed(@TempDir Path backups) throws Exception {
        fork(backups);
        ApiDescription api = new ApiDescription(CLUSTER.info().routers().get(0).http());
        terminal.await("admin health", "admin pick");

        JsonNode forked = api.call(200, operator, "listDeskCopies", "");
        assertThat(forked.path("forked").asBoolean()).isTrue();
        assertThat(forked.at("/copies/0/rows").toString()).contains("newer");
        assertThat(forked.at("/copies/1/rows").toString()).contains("older");
        assertThat(terminal.refused("buy C0 1 0.40")).contains("admin pick");

        String pick = "{'copy':'%s'}".formatted(forked.at("/copies/1/id").asText());
        api.call(403, CLUSTER.key(0), "pickDeskCopy", pick);
        JsonNode picked = api.call(200, operator, "pickDeskCopy", pick);

        assertThat(picked.path("forked").asBoolean()).isFalse();
        assertThat(picked.path("copies").findValues("id")).contains(forked.at("/copies/0/id"));
        assertThat(api.call(200, operator, "listAdjustments", "").toString())
                .contains("older")
                .doesNotContain("newer");
        terminal.ok("admin unkill desk");
        terminal.ok("buy C0 1 0.40 --tif gtc");
    }

    private void fork(Path backups) throws IOException {
        Path shard1 = data.resolve("shard-1");
        CLUSTER.kill(0);
        copy(data, backups.resolve("first"));
        CLUSTER.restart(0);
        terminal.ok("admin adjust T0 C0 alder 1 0.40 --id older");
        CLUSTER.kill(0);
        copy(shard1, backups.resolve("second"));

        restore(backups.resolve("first"), data);
        terminal.ok("admin adjust T0 C0 alder 2 0.40 --id newer");
        CLUSTER.kill(0);
        restore(backups.resolve("second"), shard1);
    }

    private static void restore(Path backup, Path folder) throws IOException {
        Folders.delete(folder);
        copy(backup, folder);
        CLUSTER.reboot(0);
        CLUSTER.restart(0);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
