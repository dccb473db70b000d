package io.crossvenue.replication;

import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How replicas keep time and store their logs.
 *
 * @param snapshotEntries the most entries between two snapshots; a log that outgrows the state brings one on sooner
 * @param segmentBytes the size to which each log file is preallocated
 * @param electionTimeout how long a leader may be silent before its followers replace it
 * @param sync whether the log is synced before it is acknowledged; false only to show that a power-cut test can fail
 * @param lastingWitnessDir where witnesses are synced in place of being kept in memory, or null
 */
public record Options(
        int snapshotEntries,
        int segmentBytes,
        Duration electionTimeout,
        boolean sync,
        @Nullable Path lastingWitnessDir,
        Gathering gathering) {
    public static final Options DEFAULT =
            new Options(50_000, 16 << 20, Duration.ofMillis(200), true, null, new Gathering(3_000_000, 100));

    /**
     * How a busy leader spaces the messages that no commit waits for: entries to a follower beyond the majority, and news of
     * commits. Each costs the follower a wake-up, and entries cost it a sync too.
     *
     * @param gapNs the least mean time between two of a kind to one follower
     * @param burst how many may go at once after a quiet time, so that a quiet desk waits for nothing
     */
    public record Gathering(long gapNs, int burst) {}

    public Options {
        if (snapshotEntries < 10 || segmentBytes < 1024 || electionTimeout.toMillis() < 20) {
            throw new IllegalArgumentException("replication needs at least 10 entries between snapshots,"
                    + " 1,024 bytes in a segment and an election timeout of 20 ms");
        }
    }

    public Options withSnapshotEntries(int entries) {
        return new Options(entries, segmentBytes, electionTimeout, sync, lastingWitnessDir, gathering);
    }

    public Options withSegmentBytes(int bytes) {
        return new Options(snapshotEntries, bytes, electionTimeout, sync, lastingWitnessDir, gathering);
    }

    public Options withElectionTimeout(Duration timeout) {
        return new Options(snapshotEntries, segmentBytes, timeout, sync, lastingWitnessDir, gathering);
    }

    public Options withLastingWitnessDir(@Nullable Path folder) {
        return new Options(snapshotEntries, segmentBytes, electionTimeout, sync, folder, gathering);
    }

    public Options withGathering(Gathering pace) {
        return new Options(snapshotEntries, segmentBytes, electionTimeout, sync, lastingWitnessDir, pace);
    }

    public Options withSync(boolean synced) {
        return new Options(snapshotEntries, segmentBytes, electionTimeout, synced, lastingWitnessDir, gathering);
    }
}
