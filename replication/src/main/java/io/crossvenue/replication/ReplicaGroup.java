package io.crossvenue.replication;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.List;

/** One shard's replicas as one of them sees it, and the means that its parts share. Used only on its loop. */
public final class ReplicaGroup {
    /** Heartbeats in one election timeout. */
    public static final int BEATS_IN_TIMEOUT = 4;

    private static final int TIMEOUTS_IN_TOUCH = 5;

    private final Host host;
    private final Loop loop;
    private final Membership membership;
    private final int shard;
    private final Options options;
    private ShardPlacement placement;

    public ReplicaGroup(
            Host host, Loop loop, Membership membership, int shard, ShardPlacement placement, Options options) {
        this.host = host;
        this.loop = loop;
        this.membership = membership;
        this.shard = shard;
        this.placement = placement;
        this.options = options;
    }

    public Host host() {
        return host;
    }

    public Loop loop() {
        return loop;
    }

    public Membership membership() {
        return membership;
    }

    public int shard() {
        return shard;
    }

    public Options options() {
        return options;
    }

    public ShardPlacement placement() {
        return placement;
    }

    public void place(ShardPlacement newer) {
        placement = newer;
    }

    /** A router's place in this list is its rank. */
    public List<Integer> routers() {
        return placement.routers();
    }

    public int self() {
        return membership.self();
    }

    /** -1 once this router's replica has moved away. */
    public int rank() {
        return rankOf(self());
    }

    public int rankOf(int router) {
        return routers().indexOf(router);
    }

    public List<Integer> others() {
        return Placement.without(routers(), self());
    }

    public boolean isPeer(int router) {
        return router != self() && routers().contains(router);
    }

    public int majority() {
        return routers().size() / 2 + 1;
    }

    public long timeoutNs() {
        return options.electionTimeout().toNanos();
    }

    /**
     * A replica is ready only if it has heard its leader, or as leader a majority, within this time by the clock.
     * Elections count beats instead, which a starved machine stretches.
     */
    public long inTouchNs() {
        return TIMEOUTS_IN_TOUCH * timeoutNs();
    }

    public long beatNs() {
        return timeoutNs() / BEATS_IN_TIMEOUT;
    }

    /** The name of one of this shard's services on the peer port. */
    public String service(String kind) {
        return "replication/" + kind + "/" + shard;
    }

    /** The same, for a service that only replicas of one epoch may share. */
    public String serviceOfEpoch(String kind) {
        return placement.epoch() == 0 ? service(kind) : service(kind) + "/" + placement.epoch();
    }

    public void count(ReplicationEvent event) {
        host.count(event);
    }
}
