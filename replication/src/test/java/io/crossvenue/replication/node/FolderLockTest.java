package io.crossvenue.replication.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.replication.Membership;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    private static final Membership FIRST = new Membership(0, List.of(new Address("n0", 1)), 1, 1);

    @Test
    void aFolderThatIsOpenIsRefusedUntilItIsClosed(@TempDir Path folder) {
        try (RealHost real = new RealHost()) {
            DataFolder first = new DataFolder(real.disk(), folder, FIRST);
            assertThatThrownBy(() -> new DataFolder(real.disk(), folder, FIRST))
                    .hasMessageContaining("in use by another router");
            first.close();
            new DataFolder(real.disk(), folder, FIRST).close();
        }
    }

    /** A process loses its lock when it closes any descriptor of the file, which only another process can see. */
    @Test
    void theLockOutlastsASyncOfTheFolderAndASecondTryInThisProcess(@TempDir Path folder) throws Exception {
        try (RealHost real = new RealHost()) {
            DataFolder held = new DataFolder(real.disk(), folder, FIRST);
            real.disk().syncTree(folder);
            assertThatThrownBy(() -> new DataFolder(real.disk(), folder, FIRST)).hasMessageContaining("in use");
            assertThat(saidByAnotherProcess(folder)).contains("in use by another router");

            held.close();
            assertThat(saidByAnotherProcess(folder)).endsWith("taken");
        }
    }

    private static String saidByAnotherProcess(Path folder) throws IOException {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Rival.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .start();
        return new String(other.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    static final class Rival {
        private Rival() {}

        public static void main(String[] args) {
            try (RealHost real = new RealHost()) {
                new DataFolder(real.disk(), Path.of(args[0]), FIRST).close();
                System.out.print("taken");
            }
        }
    }
}
