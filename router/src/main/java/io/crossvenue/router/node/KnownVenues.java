package io.crossvenue.router.node;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.platform.Host;
import io.crossvenue.replication.log.WholeFiles;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The desk's venues and the names under which it logs on to them, for a pull. They are kept on disk, because a router that
 * starts with no majority has an old desk or none, and its configuration may differ.
 */
final class KnownVenues {
    private static final Logger LOG = LoggerFactory.getLogger(KnownVenues.class);
    private static final String FILE = "known-venues";

    /** In place of a logon name. */
    private static final String RETIRED = "";

    private final Host host;
    private final Path dataDir;
    private final Path folder;
    private final Map<String, String> logonNames = new TreeMap<>();
    private @Nullable Executor worker;

    /** Call it from outside any loop. */
    KnownVenues(Host host, Path dataDir) {
        this.host = host;
        this.dataDir = dataDir;

        folder = dataDir.resolve("venues");
        StandardCharsets.UTF_8
                .decode(WholeFiles.read(host.disk(), folder.resolve(FILE)))
                .toString()
                .lines()
                .map(line -> line.split("\t", 2))
                .filter(pair -> pair.length == 2)
                .forEach(pair -> logonNames.put(pair[0], pair[1]));
    }

    Stream<String> names() {
        return logonNames.keySet().stream();
    }

    boolean isRetired(String venue) {
        return RETIRED.equals(logonNames.get(venue));
    }

    VenueTerms asStored(VenueTerms configured) {
        return configured.loggingOnAs(logonNames.getOrDefault(configured.name(), configured.logonName()));
    }

    void heard(Desk desk) {
        boolean news = false;
        for (VenueTerms venue : desk.venues()) {
            String logonName = venue.retired() ? RETIRED : venue.logonName();
            news |= !logonName.equals(logonNames.put(venue.name(), logonName));
        }
        if (news) {
            byte[] text = logonNames.entrySet().stream()
                    .map(venue -> venue.getKey() + "\t" + venue.getValue())
                    .collect(Collectors.joining("\n"))
                    .getBytes(StandardCharsets.UTF_8);
            worker = worker == null ? host.newWorker("known-venues") : worker;
            worker.execute(() -> save(text));
        }
    }

    private void save(byte[] text) {
        try {
            WholeFiles.replace(host.disk(), folder, FILE, text);
            host.disk().syncFolder(dataDir);
        } catch (UncheckedIOException e) {
            LOG.error("After a restart, a pull may go by this router's configuration alone: {}", e.getMessage());
        }
    }
}
