package io.crossvenue.replication;

import io.crossvenue.platform.Address;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The routers in the configuration, and which of them this one is.
 *
 * @param routers each router's peer address, by router number
 * @param shards how many the cluster was made with. The {@link Placement} has those that were added.
 * @param replicas how many routers held each shard when the cluster was made
 * @param founders how many of the routers it was made with. The others were added later.
 * @param maxShards the most shards that the cluster may have. Unlike the placement, it is not rolled back by a restore.
 */
public record Membership(int self, List<Address> routers, int shards, int replicas, int founders, int maxShards) {
    public static final int ROUTERS_MAX = 64;

    /** After a restore, only a logon as each possible shard shows whether it was forgotten. So this must stay small. */
    public static final int ADDED_SHARDS_MAX = 8;

    public Membership {
        routers = List.copyOf(routers);
        int count = routers.size();
        require(count >= 1 && count <= ROUTERS_MAX, "a cluster has 1 to " + ROUTERS_MAX + " routers, not " + count);
        require(self >= 0 && self < count, "there is no router " + self + ": the numbers run from 0 to " + (count - 1));
        require(new HashSet<>(routers).size() == count, "two routers have the same peer address in " + routers);
        require(shards >= 1, "a cluster needs at least one shard, not " + shards);
        require(
                maxShards >= shards && maxShards <= shards + ADDED_SHARDS_MAX,
                "maxShards must be from " + shards + " to " + (shards + ADDED_SHARDS_MAX) + ", since shards is "
                        + shards);
        require(replicas >= 1 && replicas % 2 == 1, "replicas must be odd (1, 3, 5, ...), not " + replicas);
        require(replicas <= founders, replicas + " replicas need as many routers, but there are " + founders);
    }

    public Membership(int self, List<Address> routers, int shards, int replicas) {
        this(self, routers, shards, replicas, routers.size());
    }

    public Membership(int self, List<Address> routers, int shards, int replicas, int founders) {
        this(self, routers, shards, replicas, founders, shards);
    }

    public Membership withMaxShards(int most) {
        return new Membership(self, routers, shards, replicas, founders, most);
    }

    /** The placement until an operator changes it. */
    public Placement firstPlacement() {
        return new Placement(
                0,
                routers.stream()
                        .limit(founders)
                        .map(peer -> new Placement.Member(peer, "", false))
                        .toList(),
                IntStream.range(0, shards)
                        .mapToObj(this::replicasOf)
                        .map(ShardPlacement::atRest)
                        .toList());
    }

    /** The routers that hold a shard at first, in the order in which they should lead it. */
    public List<Integer> replicasOf(int shard) {
        require(shard >= 0 && shard < shards, "there is no shard " + shard + ": the numbers run to " + (shards - 1));
        // With fewer shards than routers, the first choices are spaced out so that the groups overlap least.
        int first = shards < founders ? shard * founders / shards : shard;
        return IntStream.range(first, first + replicas)
                .mapToObj(router -> router % founders)
                .toList();
    }

    /** Whether this router is one of the shard's first replicas. */
    public boolean holds(int shard) {
        return replicasOf(shard).contains(self);
    }

    public List<Integer> others() {
        return IntStream.range(0, routers.size())
                .filter(router -> router != self)
                .boxed()
                .toList();
    }

    /** What all routers of a cluster must agree on, in words. Stored and sent as it is, so the wording is fixed. */
    public String shape() {
        return "routers=" + founders + " shards=" + shards + " replicas=" + replicas;
    }

    /** The number of replicas in a text that quotes the {@link #shape} of a cluster with as many routers. */
    public OptionalInt replicasIn(CharSequence text) {
        Matcher shape = Pattern.compile("routers=" + founders + " shards=[0-9]+ replicas=([1-9][0-9]?)")
                .matcher(text);
        return shape.find() ? OptionalInt.of(Integer.parseInt(shape.group(1))) : OptionalInt.empty();
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
