package io.crossvenue.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** One shard's true history. It outlives every process, and fails the test when a replica departs from it. */
class Referee {
    private final List<Long> hashes = new ArrayList<>();
    final Set<Long> terms = new TreeSet<>();
    int snapshotBytes = 100;
    long reads;

    long count() {
        return hashes.size();
    }

    void applied(long count, long hash) {
        if (count == hashes.size() + 1) {
            hashes.add(hash);
        }
        check(hashes.get((int) count - 1) == hash, "a committed entry was lost or changed");
    }

    /** An operator has accepted the loss of all but this many entries. */
    void forgive(int kept) {
        hashes.subList(kept, hashes.size()).clear();
    }

    void elected(long term) {
        check(terms.add(term), "a term had two leaders");
    }

    void check(boolean promise, String breach) {
        if (!promise) {
            throw new AssertionError(breach);
        }
    }
}
