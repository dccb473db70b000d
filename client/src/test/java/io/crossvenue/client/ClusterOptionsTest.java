package io.crossvenue.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ClusterOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "--key=k, http://inherited",
        "--cluster=DIR, http://described",
        "--url=http://given, http://given",
        "--url=http://given --cluster=DIR, http://given"
    })
    void anOptionBeatsTheEnvironment(String options, String router, @TempDir Path folder) throws IOException {
        Files.writeString(folder.resolve("cluster.json"), "{\"routers\":[{\"http\":\"http://described\"}]}");
        ClusterOptions target = CommandLine.populateCommand(
                new ClusterOptions(
                        Map.of("CROSSVENUE_URL", "http://inherited", "CROSSVENUE_CLUSTER", folder.toString())),
                options.replace("DIR", folder.toString()).split(" "));

        assertThat(target.routers(target.described())).containsExactly(router);
    }
}
