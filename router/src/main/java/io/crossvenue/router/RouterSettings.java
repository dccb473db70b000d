package io.crossvenue.router;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.platform.Tls;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one router needs to start.
 *
 * @param firstDesk contracts, traders and limits for a new cluster. It is read once, by the first leader of shard 0
 * @param keepInMemoryMillis how long a finished order stays in the ledger, where late reports can still find it
 */
public record RouterSettings(
        Membership membership,
        Path dataDir,
        Path witnessDir,
        @Nullable Tls peerTls,
        Options replication,
        List<VenueEndpoint> venues,
        Supplier<@Nullable DeskChange> firstDesk,
        long keepInMemoryMillis,
        ArchiveOptions archive,
        AnswerOptions answers,
        Batching batching) {

    public static final long KEEP_IN_MEMORY_MILLIS = 1_000;

    /**
     * A venue, and how to reach it.
     *
     * @param terms what the desk starts with, if it does not know this venue yet
     */
    public record VenueEndpoint(
            VenueTerms terms,
            VenueAdapter adapter,
            VenueAddress address,
            @Nullable Tls tls) {
        public Guarantees guarantees() {
            return adapter.guarantees();
        }
    }
}
