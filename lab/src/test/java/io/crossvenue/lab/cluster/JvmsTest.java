package io.crossvenue.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmsTest {
    private static final String SPREAD = "-XX:G1MixedGCCountTarget=32";

    @Test
    void onlyALargeHeapSpreadsItsMixedCollections() {
        assertThat(router()).doesNotContain(SPREAD);
        assertThat(router("-Xmx3g")).doesNotContain(SPREAD);
        assertThat(router("-Xmx6g")).contains(SPREAD);
    }

    private static List<String> router(String... options) {
        return new Jvms("Main", List.of(options), List.of(), 0).router(0, 3, Path.of("tmp"), Path.of("cluster.yaml"));
    }
}
