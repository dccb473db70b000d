package io.crossvenue.api.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFolderTest {
    private static final LocalDateTime NOON = LocalDateTime.parse("2027-01-08T12:00:00");

    @TempDir
    Path home;

    @Test
    void aFullFileIsCompressedWhole() throws IOException {
        String lines = "a line\n".repeat((int) AuditFolder.PART_BYTES / 7 + 1);
        Path today = Files.writeString(home.resolve("2027-01-08.jsonl"), lines);

        assertThat(fileWith(Long.MAX_VALUE)).isEqualTo(today).isEmptyFile();

        assertThat(home.toFile().list()).containsOnly("2027-01-08.jsonl", "2027-01-08.120000000.jsonl.gz");
        assertThat(unpacked("2027-01-08.120000000.jsonl.gz").equals(lines)).isTrue();
    }

    @Test
    void aPartThatACrashLeftIsCompressedAtTheNextStart() throws IOException {
        Files.writeString(home.resolve("2027-01-07.090000000.jsonl"), "a line\n");
        Files.writeString(home.resolve(".compressing"), "cut short".repeat(100));

        fileWith(Long.MAX_VALUE);

        assertThat(home.toFile().list()).containsOnly("2027-01-07.090000000.jsonl.gz");
        assertThat(unpacked("2027-01-07.090000000.jsonl.gz")).isEqualTo("a line\n");
    }

    @Test
    void itTakesAQuarterOfTheRoomOnTheDatasDiskAndDeletesNothing() throws IOException {
        Path old = Files.write(home.resolve("2027-01-01.jsonl"), new byte[1_000]);

        assertThat(fileWith(AuditFolder.FREE_BYTES_MIN + 3_000)).hasFileName("2027-01-08.jsonl");
        assertThatIOException()
                .isThrownBy(() -> fileWith(AuditFolder.FREE_BYTES_MIN + 2_999))
                .withMessageContaining("move old files away");
        assertThat(old).hasSize(1_000);
    }

    private Path fileWith(long freeBytes) throws IOException {
        return new AuditFolder(home, () -> freeBytes, Runnable::run).fileAt(NOON);
    }

    private String unpacked(String name) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(home.resolve(name)))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
