package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.router.archive.Archive;

/** What a leader proposes of its own accord: fresh numbers, and evicting archived orders. */
public final class Housekeeping {
    private static final long EVICT_EVERY_MILLIS = 250;
    /** No thread can plan, log and apply a change in this time, so versions never catch up with the cluster's age. */
    private static final long MICROS_PER_NUMBER = 1;

    private final RouterSettings settings;
    private final LeaderTerm term;
    private final Ledger committed;
    private final Archive archive;

    public Housekeeping(RouterSettings settings, LeaderTerm term, Ledger committed, Archive archive) {
        this.settings = settings;
        this.term = term;
        this.committed = committed;
        this.archive = archive;
    }

    public void start() {
        skipForgotten();
        evictLater();
    }

    /**
     * A log that was restored from a backup, or vouched for, cannot tell what it has lost, and venues and archives still
     * know those orders. So each term starts its numbers and versions from the cluster's age, which is above them all.
     */
    private void skipForgotten() {
        if (committed.desk().revision() > 0) {
            long ageMicros =
                    term.wallMicros() - committed.desk().history().get(0).atMicros();
            term.leader.propose(new Command.SkipTo(ageMicros / MICROS_PER_NUMBER));
        }
    }

    private void evictLater() {
        term.after(Math.min(EVICT_EVERY_MILLIS, 1 + settings.keepInMemoryMillis()) * Time.MILLIS, this::evict);
    }

    private void evict() {
        long stored = Math.min(archive.safeThrough(), archive.storedThrough());
        long through =
                committed.orders().evictableThrough(stored, term.wallMicros(), settings.keepInMemoryMillis() * 1_000);
        if (through > term.leader.ahead().evictedThrough()) {
            term.leader.propose(new Command.Evict(through));
        }
        evictLater();
    }
}
