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
     * @param founded each of its replicas has had a log. Until then it holds nothing, and an empty folder is no loss.
     */
    public record Added(long version, boolean reserved, boolean founded) {}

    /** Of a shard that the placement does not have. */
    static final ShardPlacement NOWHERE = new ShardPlacement(0, List.of(), List.of(), List.of(), -1);

    public ShardPlacement(
            long epoch, List<Integer> routers, List<Integer> joining, List<Integer> goal, int firstChoice) {
        this(epoch, routers, joining, goal, firstChoice, null);
    }

    public static ShardPlacement atRest(List<Integer> routers) {
        return new ShardPlacement(0, routers, List.of(), routers, routers.get(0));
    }

    /** A new shard, whose first router should lead. The placement that is decided gives it its epoch. */
    public static ShardPlacement toFound(List<Integer> routers, boolean reserved) {
        List<Integer> all = List.copyOf(routers);
        return new ShardPlacement(0, all, all, all, all.get(0), new Added(0, reserved, false));
    }

    /** A new shard takes the version as its epoch, so that it is never mistaken for one that a restore has forgotten. */
    public ShardPlacement decidedIn(long version) {
        return added == null || added.version() > 0
                ? this
                : new ShardPlacement(
                        version, routers, joining, goal, firstChoice, new Added(version, added.reserved(), false));
    }

    /** Its newcomers have all been seen to vote. */
    public ShardPlacement joined() {
        return new ShardPlacement(
                epoch,
                routers,
                List.of(),
                goal,
                firstChoice,
                added == null ? null : new Added(added.version(), added.reserved(), true));
    }

    public ShardPlacement with(@Nullable Added other) {
        return new ShardPlacement(epoch, routers, joining, goal, firstChoice, other);
    }

    public boolean isFounding() {
        return added != null && !added.founded();
    }

    public boolean isMoving() {
        return !joining.isEmpty() || !routers.equals(goal);
    }

    /** Whether the router is to get a replica, and should copy the archive meanwhile. */
    public boolean expects(int router) {
        return goal.contains(router) && !routers.contains(router);
    }
}
