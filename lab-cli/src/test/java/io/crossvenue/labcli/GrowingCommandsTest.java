package io.crossvenue.labcli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class GrowingCommandsTest {

    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster();

    private final Terminal terminal = new Terminal(CLUSTER);

    @TempDir
    Path folder;

    @Test
    void contractsAreListedOnAddedShardsAndTradeThere() throws Exception {
        assertThat(terminal.refused("admin contract FINAL --shard 1")).contains("the last shard is 0");
        assertThat(terminal.json("admin add-shard --reserved").path("shards").findValuesAsText("reserved"))
                .containsExactly("false", "true");
        terminal.ok("admin add-shard --to 3");
        assertThat(terminal.json("admin add-shard --to 3").path("shards").findValuesAsText("open"))
                .containsExactly("true", "true", "true");

        terminal.ok("admin retire C19");
        Path sheet =
                Files.writeString(folder.resolve("contracts.csv"), "name,alder,shard\nFINAL,C19,1\nOTHER,nowhere,\n");
        terminal.ok("admin upload contracts " + sheet);
        assertThat(terminal.json("admin contract OTHER --title later")
                        .path("shard")
                        .asInt())
                .isEqualTo(2);
        assertThat(terminal.refused("admin contract FINAL --shard 0")).contains("trades on shard 1");

        CLUSTER.setBook("alder", "C19", "", "0.50 100");
        terminal.await("book FINAL", "alder 0.50");
        assertThat(terminal.ok("buy FINAL 40 0.60")).contains("filled 40 of 40");
        assertThat(terminal.ok("positions")).contains("FINAL");
    }

    @Test
    void aVenueRetiresOnceItsSwitchIsOn() {
        assertThat(terminal.refused("admin retire-venue cedar")).contains("its kill switch is off");
        terminal.ok("admin kill venue cedar");

        terminal.ok("admin retire-venue cedar");
        terminal.ok("admin retire-venue cedar");

        assertThat(terminal.ok("admin health")).doesNotContain("cedar");
        assertThat(terminal.refused("admin unkill venue cedar")).contains("has retired");
    }
}
