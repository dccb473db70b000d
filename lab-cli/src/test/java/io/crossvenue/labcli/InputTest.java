package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.YamlFile;
import io.crossvenue.lab.load.TraderKeys;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.venue.config.Latency;
import io.crossvenue.venue.config.VenueConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The files of the lab's commands are read as written or refused. */
class InputTest {
    private static final String TOKEN = "21742633143463906290569050155826241533067272736897614950488156847949938836455";

    @TempDir
    Path folder;

    @Test
    void aVenuesSymbolsStayTextAndItsNumbersAreDecimal() throws IOException {
        VenueConfig config =
                YamlFile.read(Files.writeString(folder.resolve("venue.yaml"), """
                name: &n alder
                fix: localhost:1
                feed: localhost:2
                record: *n
                seed: 010
                contractNames: [%s, 0042, 1.10, no, A/B]
                venue: {latencyMs: 2.5}
                """.formatted(TOKEN)), VenueConfig.class);

        assertThat(config.contractNames()).containsExactly(TOKEN, "0042", "1.10", "no", "A/B");
        assertThat(config.record()).isEqualTo(Path.of("alder"));
        assertThat(config.seed()).isEqualTo(10);
        assertThat(config.venue().latencyMs()).isEqualTo(Latency.fixed(2.5));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            venues: {alder: {fee: }}    | s:1: venues.alder.fee has no value
            faults: {lostAck: ""}       | s:1: faults.lostAck must be a number
            faults: {<<: 0.5}           | s:1: '<<' takes a map
            """)
    void aScenarioLosesNoValue(String text, String complaint) {
        assertThatThrownBy(() -> ScenarioFile.parse(text, "s", List.of())).hasMessageContaining(complaint);
    }

    @Test
    void anEmptyScenarioIsNotTheDefaultOne() throws IOException {
        Path empty = Files.createFile(folder.resolve("empty.yaml"));

        assertThatThrownBy(() -> ScenarioFile.read(empty, List.of())).hasMessageContaining("is empty");
    }

    @Test
    void aLoadReadsItsTradersAsInitDoes() throws IOException {
        Path file = Files.writeString(folder.resolve("traders.csv"), "\uFEFFName;Key\r\nT1;second \r\nT0;first\r\n");
        assertThat(TraderKeys.read(file, 2)).containsExactly("first", "second");

        Files.writeString(file, "name,key\nT0,first\nT0,second\n");
        assertThatThrownBy(() -> TraderKeys.read(file, 1)).hasMessageContaining("line 3: T0 is also on line 2");
    }
}
