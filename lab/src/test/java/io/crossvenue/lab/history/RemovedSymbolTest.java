package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Release 0.5.0 wrote this test's folder. An upload of six rows gave C0 the symbol C8 on alder, and ann bought 100 there. Alder was
 * then taken off C0, and 64 more edits abridged the upload.
 */
class RemovedSymbolTest extends ReleasedFolders {
    private static final Path FOLDER = Path.of("src/test/resources/removed-symbol-0.5.0.zip");
    private static final String CONFIG = """
            routers: [{peer: r0:1, http: r0:2, fix: r0:3, dataDir: data}]
            venues:
              alder: {orders: alder:1, feed: alder:2, finality: ordered, fee: {}}
              birch: {orders: birch:1, feed: birch:2, finality: ordered, fee: {}}
            contracts: [C0]
            traders: [{name: ann}]
            tls: false
            """;

    @Test
    void onlyTheSymbolUnderWhichSizeIsHeldCanReturn(@TempDir Path home) throws IOException {
        Routers routers = open(FOLDER, home, CONFIG);
        routers.runFor(10_000);

        for (String wrong : List.of("C0", "C9")) {
            assertThat(routers.refused(check(routers, wrong)).detail()).contains("ann holds 100 on alder");
        }
        assertThat(routers.result(check(routers, "C8"))).isTrue();
    }

    private static CompletableFuture<Boolean> check(Routers routers, String symbol) {
        Contract listed = new Contract(
                "C0", "", List.of(new Listing("alder", symbol, Outcome.YES), new Listing("birch", "C0", Outcome.YES)));
        return routers.send(front -> front.checkListings(List.of(listed)).thenApply(fit -> true));
    }
}
