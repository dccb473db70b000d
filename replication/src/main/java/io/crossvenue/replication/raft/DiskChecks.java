package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.raft.ReplicaMessage.CheckDisk;
import io.crossvenue.replication.raft.ReplicaMessage.DiskChecked;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Shows a leader whether a follower could commit without it. The leader cannot see that for itself, since it may be cut
 * off from the replicas that the follower would need. So the follower syncs a write, asks its other peers to do the same,
 * and answers once that makes a majority.
 */
final class DiskChecks {
    private final ReplicaGroup group;
    private final ReplicaLinks links;
    private final DurableLog log;

    /** Each router has one write under way at most, so that checks cannot pile up behind a hung disk. */
    private final Set<Integer> writingFor = new HashSet<>();

    /** When the leader asked for each replica's last write. It asks at every beat, and an answer may take longer. */
    private final Map<Integer, Long> syncedForNs = new HashMap<>();

    private int leader = -1;
    private long askedAtNs;

    DiskChecks(ReplicaGroup group, ReplicaLinks links, DurableLog log) {
        this.group = group;
        this.links = links;
        this.log = log;
    }

    void asked(int router, CheckDisk check) {
        if (!writingFor.add(router)) {
            return;
        }
        if (check.majority()) {
            if (leader != router) {
                leader = router;
                syncedForNs.clear();
            }
            askedAtNs = check.askedAtNs();
            group.others().stream()
                    .filter(peer -> peer != router)
                    .forEach(peer -> links.send(peer, new CheckDisk(false, check.askedAtNs())));
        }
        log.afterAWrite(() -> {
            writingFor.remove(router);
            if (check.majority()) {
                hasSynced(group.self(), check.askedAtNs());
            } else {
                links.send(router, new DiskChecked(false, check.askedAtNs()));
            }
        });
    }

    /** Tells the leader of the latest check since which a majority has synced. The leader judges its age. */
    void hasSynced(int router, long forCheckAtNs) {
        syncedForNs.put(router, forCheckAtNs);
        syncedForNs.values().stream()
                .map(atNs -> askedAtNs - atNs)
                .filter(earlierNs -> earlierNs >= 0) // Any other was on a former leader's clock.
                .sorted()
                .skip(group.majority() - 1)
                .findFirst()
                .ifPresent(earlierNs -> links.send(leader, new DiskChecked(true, askedAtNs - earlierNs)));
    }
}
