package io.crossvenue.router.node;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.log.WholeFiles;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The desk's venues that this router's configuration lacks, which a pull cannot reach and must name. They are kept on disk,
 * because a router that starts with no majority has an old desk or none.
 */
final class MissingVenues {
    private static final Logger LOG = LoggerFactory.getLogger(MissingVenues.class);
    private static final String FILE = "missing-venues";

    private final Host host;
    private final Path dataDir;
    private final Path folder;
    private final List<String> configured;
    private final Set<String> names = new TreeSet<>();
    private @Nullable Executor worker;

    /** Call it from outside any loop. */
    MissingVenues(Host host, Path dataDir, List<String> configured) {
        this.host = host;
        this.dataDir = dataDir;
        this.configured = configured;
        folder = dataDir.resolve("venues");
        StandardCharsets.UTF_8
                .decode(WholeFiles.read(host.disk(), folder.resolve(FILE)))
                .toString()
                .lines()
                .filter(name -> !configured.contains(name))
                .forEach(names::add);
    }

    List<String> names() {
        return List.copyOf(names);
    }

    void heard(Desk desk) {
        if (names.addAll(desk.venues().stream()
                .map(VenueTerms::name)
                .filter(name -> !configured.contains(name))
                .toList())) {
            byte[] text = String.join("\n", names).getBytes(StandardCharsets.UTF_8);
            worker = worker == null ? host.newWorker("missing-venues") : worker;
            worker.execute(() -> save(text));
        }
    }

    private void save(byte[] text) {
        try {
            WholeFiles.replace(host.disk(), folder, FILE, text);
            host.disk().syncFolder(dataDir);
        } catch (UncheckedIOException e) {
            LOG.error("After a restart, a pull may not name the venues that this router lacks: {}", e.getMessage());
        }
    }
}
