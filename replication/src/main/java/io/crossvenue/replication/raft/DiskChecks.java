package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.raft.ReplicaMessage.CheckDisk;
import io.crossvenue.replication.raft.ReplicaMessage.DiskChecked;
import java.util.HashSet;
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

    /** The replicas that have synced for the leader's latest check. */
    private final Set<Integer> synced = new HashSet<>();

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
            leader = router;
            askedAtNs = check.askedAtNs();
            synced.clear();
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

    void hasSynced(int router, long forCheckAtNs) {
        if (forCheckAtNs == askedAtNs && synced.add(router) && synced.size() == group.majority()) {
            links.send(leader, new DiskChecked(true, askedAtNs));
        }
    }
}
