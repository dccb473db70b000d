package io.crossvenue.replication;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.List;

/**
 * One shard's replicas as one of them sees it, and the means that its parts share.
 *
 * @param routers in the order in which they should lead. A router's place in this list is its rank.
 */
public record ReplicaGroup(
        Host host, Loop loop, Membership membership, int shard, List<Integer> routers, Options options) {
    /** Heartbeats in one election timeout. */
    public static final int BEATS_IN_TIMEOUT = 4;

    public int self() {
        return membership.self();
    }

    public int rank() {
        return rankOf(self());
    }

    public int rankOf(int router) {
        return routers.indexOf(router);
    }

    public List<Integer> others() {
        return routers.stream().filter(router -> router != self()).toList();
    }

    public boolean isPeer(int router) {
        return router != self() && routers.contains(router);
    }

    public int majority() {
        return routers.size() / 2 + 1;
    }

    public long timeoutNs() {
        return options.electionTimeout().toNanos();
    }

    public long beatNs() {
        return timeoutNs() / BEATS_IN_TIMEOUT;
    }

    /** The name of one of this shard's services on the peer port. */
    public String service(String kind) {
        return "replication/" + kind + "/" + shard;
    }

    public void count(ReplicationEvent event) {
        host.count(event);
    }
}
