package io.crossvenue.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which routers hold one shard, and which are to.
 *
 * @param epoch the placement's version when {@code routers} last changed. A replica recovers only from its own epoch.
 * @param routers by rank. A router keeps its rank for as long as it stays, and a newcomer takes that of the one it replaces.
 * @param joining those of {@code routers} that have not yet been seen to vote
 * @param goal what {@code routers} is to become
 * @param firstChoice the router of the goal that should lead
 * @param added null for a shard that the cluster was made with
 */
public record ShardPlacement(
        long epoch,
        List<Integer> routers,
        List<Integer> joining,
        List<Integer> goal,
        int firstChoice,
        @Nullable Added added) {
    /**
     * How a shard joined a running cluster.
     *
     * @param version of the placement that added it
     * @param reserved it gets only the contracts that name it
     * @param open it can take contracts
     */
    public record Added(long version, boolean reserved, boolean open) {}

    public ShardPlacement(
            long epoch, List<Integer> routers, List<Integer> joining, List<Integer> goal, int firstChoice) {
        this(epoch, routers, joining, goal, firstChoice, null);
    }

    public static ShardPlacement atRest(List<Integer> routers) {
        return new ShardPlacement(0, routers, List.of(), routers, routers.get(0));
    }

    public ShardPlacement with(@Nullable Added other) {
        return new ShardPlacement(epoch, routers, joining, goal, firstChoice, other);
    }

    public boolean isMoving() {
        return !joining.isEmpty() || !routers.equals(goal);
    }

    /** Whether the router is to get a replica, and should copy the archive meanwhile. */
    public boolean expects(int router) {
        return goal.contains(router) && !routers.contains(router);
    }
}
