package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Sends each entry at once to just enough followers for a majority, and lets the others gather a few milliseconds' worth for
 * one message and one sync. A follower that answers ahead of a needed one takes its place. So the quickest come to be the needed ones,
 * and one that stalls holds up commits only until the others are next sent to.
 */
final class FollowerPace {
    private final ReplicaGroup group;
    private final Runnable pumpAgain;

    /** The needed ones come first. */
    private List<FollowerReplicator> followers = List.of();

    private boolean timerSet;

    FollowerPace(ReplicaGroup group, Runnable pumpAgain) {
        this.group = group;
        this.pumpAgain = pumpAgain;
    }

    void regroup(Collection<FollowerReplicator> all) {
        followers = new ArrayList<>(all);
    }

    /** @param hurry whether every follower is needed, as for a handover, or while the leader's own disk is behind theirs */
    void pump(boolean hurry) {
        followers.sort((one, other) -> Long.compare(other.matchIndex(), one.matchIndex()));
        long nowNs = group.loop().nowNs();
        long heldNs = FollowerReplicator.NOTHING_HELD;
        for (int place = 0; place < followers.size(); place++) {
            heldNs = Math.min(heldNs, followers.get(place).pump(hurry || place < group.majority() - 1, nowNs));
        }
        if (heldNs != FollowerReplicator.NOTHING_HELD && !timerSet) {
            timerSet = true;
            group.loop().schedule(heldNs, () -> {
                timerSet = false;
                pumpAgain.run();
            });
        }
    }
}
