package io.crossvenue.lab.cluster;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.scenario.Scenario;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The load processes of a run. Each prints a line once its traders are connected, reads the time at which to start, and
 * then prints its progress.
 *
 * <p>There is one for every 3,000 traders, and more if a thread would send over 7,000 orders a second, with a read
 * counted as half an order. Over TLS, no HTTP connection resumes an earlier session.
 */
final class Loads {
    private static final int TRADERS_PER_PROCESS = 3_000;
    private static final int ORDERS_PER_SEC_PER_THREAD = 7_000;

    private final ClusterFolder folder;
    private final List<ClusterProcess> parts = new ArrayList<>();

    /** Returns once every trader is connected, and the standing orders are placed. */
    Loads(LocalCluster cluster) throws IOException {
        folder = cluster.folder();
        cluster.writeLoadConfig();
        int count = processesFor(cluster.scenario());
        for (int part = 0; part < count; part++) {
            parts.add(cluster.startLoad(
                    "load-" + part,
                    List.of(
                            "--config=" + folder.loadConfig(),
                            "--part=" + part,
                            "--parts=" + count,
                            "--record=" + record(part),
                            "--led")));
        }
        for (ClusterProcess part : parts) {
            if (output(part).readLine() == null) {
                throw part.crash();
            }
        }
    }

    /** Completes when all have ended and their records are one. */
    CompletableFuture<Void> trade(long startMicros, Consumer<String> progress) throws IOException {
        List<CompletableFuture<Void>> ends = new ArrayList<>();
        for (ClusterProcess part : parts) {
            try (OutputStream input = part.process().getOutputStream()) {
                input.write((startMicros + "\n").getBytes(StandardCharsets.US_ASCII));
            }
            String which = parts.size() == 1 ? "" : "  [load " + ends.size() + " of " + parts.size() + "]";
            ends.add(CompletableFuture.runAsync(
                    () -> relay(part, line -> progress.accept(line + which)), task -> new Thread(task).start()));
        }
        return CompletableFuture.allOf(ends.toArray(CompletableFuture<?>[]::new))
                .thenRun(this::joinRecords);
    }

    private static void relay(ClusterProcess part, Consumer<String> progress) {
        output(part).lines().forEach(progress);
        if (part.process().onExit().join().exitValue() != 0) {
            throw part.crash();
        }
    }

    private void joinRecords() {
        try (OutputStream whole = Files.newOutputStream(record(0), StandardOpenOption.APPEND)) {
            for (int part = 1; part < parts.size(); part++) {
                Files.copy(record(part), whole);
                Files.delete(record(part));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path record(int part) {
        return part == 0
                ? folder.root().resolve(Audit.CLIENT_RECORD)
                : folder.scratch().resolve("client-" + part + ".jsonl");
    }

    private static BufferedReader output(ClusterProcess part) {
        return part.process().inputReader(StandardCharsets.UTF_8);
    }

    static int processesFor(Scenario scenario) {
        double ordersPerSec = scenario.orders().perSec()
                + (scenario.standing() == null ? 0 : scenario.standing().replacementsPerSec())
                + (scenario.readers() == null ? 0 : scenario.readers().perSec() / 2);
        double needed = Math.max(
                (double) scenario.traders() / TRADERS_PER_PROCESS,
                ordersPerSec / ORDERS_PER_SEC_PER_THREAD / scenario.cluster().routers());
        return Math.min(scenario.traders(), (int) Math.ceil(needed));
    }
}
