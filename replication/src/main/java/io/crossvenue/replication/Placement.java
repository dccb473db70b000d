package io.crossvenue.replication;

import io.crossvenue.platform.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The cluster's routers, and where each shard's replicas are. Shard 0's log decides each version, and every router keeps
 * the newest that it has heard of.
 *
 * @param routers by number
 */
public record Placement(Lineage lineage, List<Member> routers, List<ShardPlacement> shards) {
    /**
     * A router.
     *
     * @param url where traders reach it; empty for one that the cluster was made with
     * @param zone names the routers that may fail together; empty if it is not known
     */
    public record Member(Address peer, String url, boolean retired, String zone) {
        public Member(Address peer, String url, boolean retired) {
            this(peer, url, retired, "");
        }

        public Member in(String newZone) {
            return new Member(peer, url, retired, newZone);
        }
    }

    public Placement(long version, List<Member> routers, List<ShardPlacement> shards) {
        this(Lineage.of(version), routers, shards);
    }

    /** 0 for the placement that follows from the configuration. */
    public long version() {
        return lineage.last();
    }

    /** Whether the two differ by a move, and the other's history has gone on without some version of this one. */
    public boolean isPassedOverBy(Placement other) {
        // No router ever leaves the list, which shows this even where an earlier release kept no lineage.
        boolean unlists = other.version() > version() && other.routers.size() < routers.size();
        return !epochs().equals(other.epochs()) && (unlists || lineage.isPassedOverBy(other.lineage));
    }

    /** Whether both have gone on since a restore parted them. One that ended before the other began was only given up. */
    public boolean rivals(Placement other) {
        return isPassedOverBy(other) && other.isPassedOverBy(this);
    }

    /**
     * Whether the router must keep this placement, though the other is later. A restore asks nobody about routers that
     * it does not list, and a shard with its majority on those may have gone on.
     */
    public boolean outlives(Placement other, int router) {
        IntPredicate unlisted = each -> each >= other.routers.size();
        return unlisted.test(router)
                && isPassedOverBy(other)
                && shards.stream()
                        .map(ShardPlacement::routers)
                        .anyMatch(replicas ->
                                replicas.stream().filter(unlisted::test).count() > replicas.size() / 2);
    }

    private List<Long> epochs() {
        return shards.stream().map(ShardPlacement::epoch).toList();
    }

    /** The routers that are not retired. */
    public List<Integer> active() {
        return IntStream.range(0, routers.size())
                .filter(router -> !routers.get(router).retired())
                .boxed()
                .toList();
    }

    /** Those, and the retired ones that still have a replica. */
    public List<Integer> inUse() {
        return Stream.concat(active().stream(), shards.stream().flatMap(shard -> shard.routers().stream()))
                .distinct()
                .toList();
    }

    /** The retired routers that have no replica left. */
    public List<Integer> retired() {
        List<Integer> inUse = inUse();
        return IntStream.range(0, routers.size())
                .filter(router -> !inUse.contains(router))
                .boxed()
                .toList();
    }

    /** The clock keeps a cluster that was restored from backups from using a version twice. */
    public long nextVersion(long wallMicros) {
        return Math.max(version() + 1, wallMicros / 1_000);
    }

    /** A router can hear of an added shard before it has the placement that adds it. Such a shard has no routers. */
    public ShardPlacement shard(int shard) {
        return shard < shards.size() ? shards.get(shard) : ShardPlacement.NOWHERE;
    }

    /** How many shards the cluster was made with. */
    public int foundingShards() {
        return (int) shards.stream().filter(shard -> shard.added() == null).count();
    }

    public List<Integer> replicasOf(int shard) {
        return shard(shard).routers();
    }

    /** The shards that a router is to get count too. */
    public int mostShardsOnARouter() {
        return IntStream.range(0, routers.size())
                .map(router -> (int) shards.stream()
                        .filter(shard -> shard.routers().contains(router) || shard.expects(router))
                        .count())
                .max()
                .orElseThrow();
    }

    /** The other replicas, as one of them sees it. A router that has no replica has none. */
    public List<Integer> peersOf(int shard, int router) {
        return replicasOf(shard).contains(router) ? without(replicasOf(shard), router) : List.of();
    }

    /** The routers that share a shard with this one. */
    public List<Integer> partnersOf(int router) {
        return IntStream.range(0, shards.size())
                .mapToObj(shard -> peersOf(shard, router))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** This placement, which was made from the one with its version, under a version of its own. */
    public Placement decidedIn(long version) {
        return new Placement(
                lineage.then(version),
                routers,
                shards.stream().map(shard -> shard.decidedIn(version)).toList());
    }

    public boolean isMoving() {
        return shards.stream().anyMatch(ShardPlacement::isMoving);
    }

    public Placement with(int shard, ShardPlacement changed) {
        List<ShardPlacement> all = new ArrayList<>(shards);
        all.set(shard, changed);
        return new Placement(lineage, routers, List.copyOf(all));
    }

    public static List<Integer> without(List<Integer> routers, int router) {
        return routers.stream().filter(other -> other != router).toList();
    }
}
