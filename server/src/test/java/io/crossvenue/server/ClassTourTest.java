package io.crossvenue.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ClassTourTest {
    /** The launcher carries on without an archive if the tour fails, so nothing else would show it. */
    @Test
    void itPlacesAnOrderThroughARouterOfItsOwn(@TempDir Path folder) throws Exception {
        JsonNode order = ClassTour.run(folder);

        assertThat(order.path("clientOrderId").asText()).isEqualTo("tour");
        assertThat(folder.resolve("data")).isNotEmptyDirectory();
    }
}
