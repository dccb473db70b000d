package io.crossvenue.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Loop;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RealHostTest {
    private enum Rare {
        BRANCH
    }

    static final class Failing {
        public static void main(String[] args) {
            RealHost host = new RealHost();
            (args[0].equals("loop") ? host.newLoop("loop") : host.newWorker("worker")).execute(() -> {
                throw new IllegalStateException("broken");
            });
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"loop", "worker"})
    void aTaskThatThrowsHaltsTheProcess(String thread) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process process = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Failing.class.getName(), thread)
                .start();
        try {
            assertThat(process.waitFor()).isEqualTo(RealHost.HALTED);
        } finally {
            process.destroyForcibly();
        }
    }

    @Test
    void countsAreKeptByName() {
        try (RealHost host = new RealHost()) {
            host.count(Rare.BRANCH);
            host.count(Rare.BRANCH);

            assertThat(host.counts()).isEqualTo(Map.of("Rare.BRANCH", 2L));
        }
    }

    @Test
    void aSkewMovesTheWallClockOfEveryLoop() {
        try (RealHost host = new RealHost()) {
            Loop loop = host.newLoop("loop");
            long before = loop.wallMicros();

            host.skewClock(Duration.ofDays(1).toMillis());

            assertThat(loop.wallMicros() - before).isGreaterThan(TimeUnit.HOURS.toMicros(23));
        }
    }

    @Test
    void filesAreWrittenRenamedListedAndDeleted(@TempDir Path root) {
        Disk disk = new FileDisk();
        Path folder = root.resolve("a/b");
        try (Disk.File file = disk.open(folder.resolve("new"))) {
            file.write(ByteBuffer.wrap(new byte[] {1, 2, 3}), 2);
            file.truncate(4);
            file.sync();
        }
        disk.rename(folder.resolve("new"), folder.resolve("kept"));
        disk.syncFolder(folder);

        assertThat(disk.list(folder)).containsExactly("kept");
        ByteBuffer read = ByteBuffer.allocate(5);
        try (Disk.File file = disk.open(folder.resolve("kept"))) {
            assertThat(file.read(read, 0)).isEqualTo(4);
        }
        assertThat(read.array()).containsExactly(0, 0, 1, 2, 0);
        disk.delete(root.resolve("a"));
        assertThat(disk.list(folder)).isEmpty();
        assertThatThrownBy(() -> disk.syncFolder(folder))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(folder.toString());
    }
}
