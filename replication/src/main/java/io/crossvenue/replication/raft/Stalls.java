package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;

/**
 * Adds up a leader's stalls, so that one that wakes only for moments is not borne with anew after each. They are
 * forgotten once it has been heard for a whole election timeout.
 */
final class Stalls {
    private int beats;
    private int countedOfThisSilence;
    private int heardBeats;

    /**
     * Call it once a beat. A silence is a stall once it has lasted over {@code usualBeats}.
     *
     * @return the length of this stall and those before it, or 0 if the present silence is no stall
     */
    int add(int silentBeats, long usualBeats) {
        if (silentBeats <= 1) {
            countedOfThisSilence = 0;
            if (++heardBeats >= ReplicaGroup.BEATS_IN_TIMEOUT) {
                forget();
            }
        }
        if (silentBeats <= usualBeats) {
            return 0;
        }
        beats += silentBeats - countedOfThisSilence;
        countedOfThisSilence = silentBeats;
        heardBeats = 0;
        return beats;
    }

    void forget() {
        beats = 0;
        heardBeats = 0;
    }
}
