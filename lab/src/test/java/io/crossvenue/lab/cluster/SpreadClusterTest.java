package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.config.RouterConfig;
import io.crossvenue.config.YamlFile;
import io.crossvenue.lab.load.LoadConfig;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadClusterTest {
    private static final List<String> ROUTERS = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
    private static final List<String> VENUES = List.of("127.0.0.5", "127.0.0.6");

    private final Scenario scenario =
            ScenarioFile.read(Path.of("../scenarios/small.yaml"), List.of("cluster.tls=true"));

    @TempDir
    Path temp;

    @Test
    void everyFileNamesTheGivenHosts() throws IOException {
        Path root = temp.resolve("desk");

        List<SpreadCluster.Start> starts = new SpreadCluster(scenario, ROUTERS, VENUES, 8100).writeTo(root);

        assertThat(starts)
                .extracting(SpreadCluster.Start::host)
                .containsAll(ROUTERS)
                .containsAll(VENUES);
        RouterConfig routers = RouterConfig.read(root.resolve("config/routers.yaml"));
        assertThat(routers.routers()).extracting(router -> router.peer().host()).isEqualTo(ROUTERS);
        LoadConfig load = YamlFile.read(root.resolve("config/load.yaml"), LoadConfig.class);
        assertThat(load.routers().get(1).http()).hasToString("https://127.0.0.3:8103");
        assertThat(load.venues().values()).extracting(uri -> uri.getHost()).hasSameElementsAs(VENUES);
        assertThat(Path.of(load.authority())).exists();
    }

    @Test
    void theCommandsCanBePastedWhateverTheFoldersName() throws IOException {
        Path root = temp.resolve("my desk");

        assertThat(new SpreadCluster(scenario, ROUTERS, VENUES, 8100).writeTo(root))
                .allSatisfy(start -> assertThat(start.arguments()).containsPattern("--config '[^']+/my desk/[^']+'"));
    }

    @Test
    void anIpv6AddressNeedsNoBrackets() throws IOException {
        Path root = temp.resolve("desk");

        new SpreadCluster(scenario, List.of("::1", "::1", "[::1]"), List.of("::1"), 8100).writeTo(root);

        assertThat(YamlFile.read(root.resolve("config/load.yaml"), LoadConfig.class)
                        .routers())
                .extracting(router -> router.http().getHost())
                .containsOnly("[::1]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "http://v", "v:80", "v/w", "v w"})
    void whatIsNoHostIsRefusedByName(String host) {
        assertThatThrownBy(() -> new SpreadCluster(scenario, ROUTERS, List.of(host), 8100))
                .hasMessageStartingWith("'" + host + "' is no host");
    }

    @Test
    void badInputChangesNothing() throws IOException {
        Path own = Files.createFile(temp.resolve("own"));

        assertThatThrownBy(() -> new SpreadCluster(scenario, VENUES, VENUES, 8100))
                .hasMessageContaining("3 routers, and 2 hosts");
        assertThatThrownBy(() -> new SpreadCluster(scenario, ROUTERS, VENUES, 65_530))
                .hasMessageContaining("first port");
        assertThatThrownBy(() -> new SpreadCluster(scenario, ROUTERS, VENUES, 8100).writeTo(temp))
                .hasMessageContaining("choose a new folder");
        assertThatThrownBy(() -> new SpreadCluster(scenario, List.of("0.0.0.0", "0.0.0.0", "0.0.0.0"), VENUES, 8100)
                        .writeTo(temp.resolve("desk")))
                .hasMessageContaining("can dial");
        assertThat(temp.toFile().listFiles()).containsExactly(own.toFile());
    }
}
