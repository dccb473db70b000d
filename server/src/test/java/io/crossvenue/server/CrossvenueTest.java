package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What every command does with bad input. */
class CrossvenueTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            buy C0 1 0.5 --id \uFFFD\uFFFD                      | --id is not text in this locale
            admin contract C0 --on alder=A --on alder=B         | --on has 'alder' twice
            admin fee alder --taker flat=0.1,flat=0.2           | --taker has 'flat' twice
            admin reconcile alder=monday alder=tuesday          | VENUE=FILE has 'alder' twice
            list --url http://localhost:1 --key k --as T1       | only one of --key, --key-file and --as
            """)
    void anArgumentThatWouldBeChangedOrIgnoredIsRefused(String line, String complaint) {
        CommandRun run = CommandRun.of(line);

        assertThat(run.err()).contains(complaint);
        assertThat(run.exit()).isEqualTo(2);
    }

    @Test
    void aMistakenOptionIsNamedAboveItsOwnCommandsUsage() {
        CommandRun run = CommandRun.of("init --config cluster.yaml --force");

        assertThat(run.exit()).isEqualTo(2);
        assertThat(run.err())
                .startsWith("crossvenue: Unknown option: '--force'")
                .contains("Usage: crossvenue init");
        assertThat(run.out()).isEmpty();
    }

    @Test
    void aMistakeInAFileGetsOneLineAndNoStackTrace() throws IOException {
        Path file = Files.writeString(folder.resolve("cluster.yaml"), "routres: []\n");
        CommandRun run = CommandRun.of("init --config", file.toString());

        assertThat(run.exit()).isEqualTo(2);
        assertThat(run.err()).hasLineCount(1).startsWith("crossvenue: ").contains("routres");
    }

    @Test
    void anArgumentThatBeginsWithAnAtSignIsNotAFileOfArguments() throws IOException {
        Path file = Files.writeString(folder.resolve("arguments"), "--help");
        CommandRun run = CommandRun.of("init --config cluster.yaml", "@" + file);

        assertThat(run.exit()).isEqualTo(2);
        assertThat(run.err()).contains("@" + file);
    }

    @Test
    void theProductHasNoneOfTheLabsCommands() {
        assertThat(Crossvenue.commandLine().getSubcommands())
                .containsKeys("init", "router", "buy", "admin")
                .doesNotContainKeys("up", "run", "sim", "venue");
    }
}
