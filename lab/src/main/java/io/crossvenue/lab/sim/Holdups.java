package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Records what a stalled wire thread or a lost packet holds up. Each line has {@code shard} and {@code from}, and its
 * {@code t} is when the wait ends.
 *
 * <ul>
 *   <li>{@code wireStalled}: The wire thread of the shard's leader stood still. {@code soundPeers} is how many replicas could take over.
 *   <li>{@code ordersHeld}: {@code venue}. What the shard had sent the venue waited for a lost packet.
 *   <li>{@code feedHeld}: {@code venue}. The venue's feed to the shard's leader waited for a lost packet, or for the stalled
 *       thread that reads it.
 *   <li>{@code commitsHeld}: Lost packets kept the shard's leader from a majority of its replicas.
 *   <li>{@code childHeld}: {@code orderId, venue, price, size}. In a run that lost such packets, a taking child was planned and never left.
 * </ul>
 */
final class Holdups {
    /** A connection between two replicas names its service in its first bytes. */
    private static final String LOG_SERVICE = "replication/raft/";

    private final World world;
    private final SimCluster cluster;
    private final BiFunction<String, Long, ObjectNode> lines;
    private final Map<LogLink, Long> heldUntilNs = new HashMap<>();

    private final Set<String> childrenTold = new HashSet<>();

    /** A loss in either direction holds up its round trips. */
    private record LogLink(int shard, Set<Machine> ends) {}

    /** @param lines adds a line with this event and time */
    Holdups(World world, SimCluster cluster, BiFunction<String, Long, ObjectNode> lines) {
        this.world = world;
        this.cluster = cluster;
        this.lines = lines;
    }

    void wireStalls(VirtualHost leader, int shard, long forNs) {
        line("wireStalled", shard, forNs).put("soundPeers", soundPeers(shard, leader));
        for (RouterSettings.VenueEndpoint endpoint : cluster.venues.endpoints()) {
            VenueAddress venue = endpoint.address();
            if (venue.feed() != null && leader.links("wire-" + shard, venue.feed())) {
                feedHeld(venue, leader.machine(), forNs);
            }
        }
    }

    private long soundPeers(int shard, VirtualHost leader) {
        List<SimRouter> replicas = cluster.replicasOf(shard);
        List<Machine> needed = Stream.concat(
                        replicas.stream().map(SimRouter::machine), cluster.venues.machinesByName().values().stream())
                .toList();
        return replicas.stream()
                .filter(router -> router.machine() != leader.machine() && router.awake())
                .filter(router -> needed.stream()
                        .allMatch(other ->
                                other == router.machine() || router.machine().linkedTo(other)))
                .count();
    }

    void packetLost(World.Loss loss) {
        if (loss.opening().contains(LOG_SERVICE)) {
            sendingShard(loss).forEach(shard -> logHeld(shard, loss));
        }
        for (RouterSettings.VenueEndpoint endpoint : cluster.venues.endpoints()) {
            VenueAddress venue = endpoint.address();
            if (loss.server().equals(venue.orders())
                    && loss.receiver() == cluster.venues.process(venue.name()).machine()) {
                sendingShard(loss)
                        .forEach(shard ->
                                line("ordersHeld", shard, loss.heldNs()).put("venue", venue.name()));
            } else if (loss.server().equals(venue.feed())) {
                feedHeld(venue, loss.receiver(), loss.heldNs());
            }
        }
    }

    /** No venue's record shows a child that never left, although it claimed size meanwhile. */
    void orderEnded(Order order) {
        for (Child child : order.children()) {
            Intent intent = child.intent();
            if (!heldUntilNs.isEmpty()
                    && child.state() == ChildState.ABANDONED
                    && !intent.resting()
                    && childrenTold.add(child.id())) {
                lines.apply("childHeld", child.endedAtMicros())
                        .put(
                                "shard",
                                Integer.toString(cluster.shardOf(order.key().contract())))
                        .put("from", child.createdAtMicros())
                        .put("orderId", order.id())
                        .put("venue", child.venue())
                        .put("price", BigDecimal.valueOf(intent.price(), 4).toPlainString())
                        .put("size", BigDecimal.valueOf(intent.size(), 2));
            }
        }
    }

    private IntStream sendingShard(World.Loss loss) {
        return IntStream.range(0, cluster.shards())
                .filter(shard -> Set.of("shard-" + shard, "wire-" + shard).contains(loss.senderThread()));
    }

    private void feedHeld(VenueAddress venue, Machine reader, long forNs) {
        IntStream.range(0, cluster.shards())
                .filter(shard -> cluster.leader(shard).machine() == reader)
                .forEach(shard -> line("feedHeld", shard, forNs).put("venue", venue.name()));
    }

    /** An entry commits when the last of the followers that make a majority has answered. */
    private void logHeld(int shard, World.Loss loss) {
        long nowNs = world.nowNs();
        heldUntilNs.merge(new LogLink(shard, Set.of(loss.sender(), loss.receiver())), nowNs + loss.heldNs(), Math::max);
        Machine leader = cluster.leader(shard).machine();
        int followersNeeded = cluster.replicasOf(shard).size() / 2;
        cluster.replicasOf(shard).stream()
                .filter(router -> router.machine() != leader
                        && router.awake()
                        && router.machine().linkedTo(leader))
                .mapToLong(router -> heldUntilNs.getOrDefault(new LogLink(shard, Set.of(leader, router.machine())), 0L))
                .sorted()
                .limit(followersNeeded)
                .max()
                .stream()
                .filter(untilNs -> untilNs > nowNs)
                .forEach(untilNs -> line("commitsHeld", shard, untilNs - nowNs));
    }

    private ObjectNode line(String event, int shard, long forNs) {
        long now = world.wallMicros();
        return lines.apply(event, now + forNs / 1_000)
                .put("shard", Integer.toString(shard))
                .put("from", now);
    }
}
