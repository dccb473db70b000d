package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What keeps a warm-up's cluster out of the real one's way. */
class ThrowawayTest {
    @TempDir
    Path parent;

    @Test
    void thePortOfARealVenueThatIsDownIsNotTaken() throws IOException {
        int firstChoice;
        try (Ports ports = new Ports(parent)) {
            firstChoice = ports.take().port();
        }

        try (Ports ports = new Ports(parent, Set.of(firstChoice))) {
            assertThat(ports.take().port()).isNotEqualTo(firstChoice);
        }
    }

    @Test
    void noPortIsOneThatAnOutgoingConnectionCouldTakeFirst() throws IOException {
        for (int hint = 0; hint < 400; hint += 25) {
            try (Ports ports = new Ports(hint)) {
                assertThat(ports.take().port()).isLessThan(16_384);
            }
        }
    }

    @Test
    void onlyTheFoldersOfDeadRehearsalsAreDeleted() throws IOException {
        new ClusterFolder(parent.resolve("rehearsal-dead"), true).close();
        new ClusterFolder(parent.resolve("kept"), true).close();
        Files.createDirectory(parent.resolve("rehearsal-new"));

        ClusterFolder.deleteAbandoned(parent, "rehearsal", Files.getOwner(parent));

        assertThat(parent.toFile().list()).containsExactlyInAnyOrder("kept", "rehearsal-new");
    }
}
