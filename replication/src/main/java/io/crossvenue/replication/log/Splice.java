package io.crossvenue.replication.log;

import java.util.ArrayList;
import java.util.List;

/** A run of entries, built from writes that each replace whatever followed their base. */
final class Splice {
    private final List<RaftEntry> entries = new ArrayList<>();
    private Position base;

    Splice(Position base) {
        this.base = base;
    }

    void add(Position after, List<RaftEntry> more) {
        if (holds(after)) {
            entries.subList((int) (after.index() - base.index()), entries.size())
                    .clear();
        } else {
            // Either the write reaches back before this run, or a snapshot has taken the place of the run.
            entries.clear();
            base = after;
        }
        entries.addAll(more);
    }

    boolean holds(Position position) {
        long offset = position.index() - base.index();
        return (offset > 0 && offset <= entries.size())
                ? entries.get((int) offset - 1).term() == position.term()
                : position.equals(base);
    }

    /** Hands over the entries, so nothing may be added afterwards. */
    LogBatch toBatch(HardState hardState, long commitIndex) {
        return new LogBatch(hardState, commitIndex, base, entries);
    }
}
