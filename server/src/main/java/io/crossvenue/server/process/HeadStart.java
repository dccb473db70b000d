package io.crossvenue.server.process;

import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.router.archive.RocksLibrary;
import io.crossvenue.router.format.Cbor;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads on idle cores, while the router reads its file, the libraries that its start would otherwise wait for one by one. */
final class HeadStart {
    private static final Logger LOG = LoggerFactory.getLogger(HeadStart.class);

    private final List<CompletableFuture<Void>> loads = Stream.<Loading>of(
                    RocksLibrary::loadInTemporaryFolder, TlsProvider::preload, () -> Cbor.prepare(LedgerState.class))
            .map(load ->
                    CompletableFuture.runAsync(() -> attempt(load), task -> new Thread(task, "head-start").start()))
            .toList();

    private interface Loading {
        void run() throws IOException;
    }

    /** A process that ended sooner would leave half a library in the temporary folder. */
    void await() {
        loads.forEach(CompletableFuture::join);
    }

    private static void attempt(Loading load) {
        try {
            load.run();
        } catch (IOException | RuntimeException | LinkageError e) {
            LOG.debug("A library could not be loaded ahead, so its first use will try again", e);
        }
    }
}
