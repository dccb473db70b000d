package io.crossvenue.core.history;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * When a shard last had its majority, and whether it waits for an operator after a long time without one. Somebody may have
 * pulled its children or restored its disks meanwhile, and no surviving disk need show that. It is stored.
 *
 * @param majoritySeen null in a new shard, and in the log of a release before 0.7.0
 * @param heldSinceMicros when the last long outage was found, until an operator reopens; otherwise 0
 * @param gapThrough the version at the last long outage, or 0
 * @param dispute set while the hold rests on only one of two clocks
 */
public record OutageState(
        @Nullable Reading majoritySeen,
        long heldSinceMicros,
        long gapThrough,
        @Nullable Dispute dispute) {
    /** An outage is long if it lasts longer than this. */
    public static final long LONG_MICROS = 30_000_000;

    /** What a refusal, the status and the health say of a shard that waits. */
    public static final String WAITING =
            "after a long outage, trading waits for an operator to run: crossvenue admin reopen";

    static final OutageState NONE = new OutageState(null, 0, 0, null);

    /** A shard's time. The two differ only while the clocks in reach disagree, and are too few to outvote a wrong one. */
    public record Reading(long earliestMicros, long latestMicros) {}

    /** When an outage began: by the shard's clocks, and by each venue's at its last list before then. */
    public record Dispute(Reading began, List<HistoryState.Checkpoint> lists) {}

    /** Whether the shard sends no new child and takes no new order. */
    public boolean held() {
        return heldSinceMicros != 0;
    }

    /** For a new order while the shard is {@link #held}. */
    public static Refusal refusal() {
        return new Refusal(RefusalCode.AWAITS_REOPEN, WAITING);
    }

    OutageState withMajorityAt(Reading seen) {
        return new OutageState(seen, heldSinceMicros, gapThrough, dispute);
    }

    OutageState heldAt(long atMicros, long version, @Nullable Dispute disputed) {
        return new OutageState(majoritySeen, Math.max(1, atMicros), version, disputed);
    }

    OutageState reopened() {
        return new OutageState(majoritySeen, 0, gapThrough, null);
    }
}
