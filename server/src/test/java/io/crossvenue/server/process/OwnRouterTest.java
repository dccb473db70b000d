package io.crossvenue.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.config.Keys;
import io.crossvenue.config.RouterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnRouterTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theNamedVouchTrustsTheClustersAuthorityOnlyIfThatIssuedTheCertificate(boolean desksOwn, @TempDir Path folder)
            throws IOException {
        Files.createDirectory(folder.resolve("data"));
        Path file = Files.writeString(
                folder.resolve("cluster.yaml"), """
                routers: [{peer: "127.0.0.1:1", http: "127.0.0.1:2", fix: "127.0.0.1:3", dataDir: data%s}]
                venues: {alder: {orders: "127.0.0.1:4", feed: "127.0.0.1:5", finality: ordered, fee: {}}}
                tls: true
                """.formatted(desksOwn ? ", certificate: own.pem, key: own.key" : ""));

        String options = new OwnRouter(RouterConfig.read(file), 0, null, null, List.of()).rescueOptions();

        assertThat(options).contains("--url https://", "--key-file");
        assertThat(options.contains("--ca ")).isNotEqualTo(desksOwn);
    }

    @Test
    void theRescueKeyIsSavedAtTheStartOrElseAsSoonAsItCanBe(@TempDir Path folder) throws IOException {
        RouterConfig config = RouterConfig.read(Files.writeString(folder.resolve("cluster.yaml"), """
                routers: [{peer: "127.0.0.1:1", http: "127.0.0.1:2", fix: "127.0.0.1:3", dataDir: data}]
                venues: {alder: {orders: "127.0.0.1:4", feed: "127.0.0.1:5", finality: ordered, fee: {}}}
                """));
        Path saved = folder.resolve("data/rescue.key");
        OwnRouter unlucky = new OwnRouter(config, 0, null, null, List.of());
        assertThat(unlucky.rescueKeyTrouble()).contains("rescue.key");

        Files.createDirectory(folder.resolve("data"));
        assertThat(unlucky.rescueKeyTrouble()).isEmpty();
        assertThat(unlucky.isRescueKey(Keys.hash(Files.readString(saved).strip())))
                .isTrue();
        Files.delete(saved);

        new OwnRouter(config, 0, null, null, List.of());
        assertThat(saved).isNotEmptyFile();
    }
}
