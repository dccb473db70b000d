package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.virtual.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** In some seeds, the disks of those who have one role in a shard are full or hung for seconds. */
final class SickDisks {
    /** Whose disks. */
    enum Role {
        LEADER,
        FOLLOWER,
        /** So many followers are down that nothing commits without this disk. */
        LEADER_OF_A_BARE_MAJORITY,
        FOLLOWER_IN_A_BARE_MAJORITY,
        ALL_FOLLOWERS,
        ALL_ROUTERS
    }

    private static final double SHARE_OF_SEEDS = 0.1;

    private final World world;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final Consumer<String> story;
    private final RandomGenerator random;

    SickDisks(World world, SimCluster cluster, Scenario scenario, Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.scenario = scenario;
        this.story = story;
        random = Streams.of(scenario.seed(), "sick disks");
    }

    static boolean isDrawnBy(long seed) {
        return Streams.of(seed, "draw-sick disks").nextDouble() < SHARE_OF_SEEDS;
    }

    /** Call it when the traffic starts. All is undone by its end. */
    void perhapsStrike() {
        if (isDrawnBy(scenario.seed())) {
            long spanNs = scenario.endMicros() * 1_000;
            long atNs = random.nextLong(spanNs / 10, spanNs / 2);
            world.schedule(atNs, () -> strike(atNs, random.nextLong(spanNs / 4, spanNs - atNs)));
        }
    }

    private void strike(long atNs, long forNs) {
        int shard = random.nextInt(cluster.shards());
        SimRouter leader = cluster.leader(shard);
        List<SimRouter> followers = new ArrayList<>(cluster.replicasOf(shard));
        followers.remove(leader);
        Collections.rotate(followers, random.nextInt(cluster.routers.size()));
        Role role = Role.values()[random.nextInt(Role.values().length)];
        if (role == Role.LEADER_OF_A_BARE_MAJORITY || role == Role.FOLLOWER_IN_A_BARE_MAJORITY) {
            List<SimRouter> down = followers.subList((followers.size() + 1) / 2, followers.size());
            world.schedule(forNs, SimCluster.each(down, SimRouter::kill));
        }
        List<SimRouter> sick = switch (role) {
            case LEADER, LEADER_OF_A_BARE_MAJORITY -> List.of(leader);
            case FOLLOWER, FOLLOWER_IN_A_BARE_MAJORITY ->
                followers.stream().limit(1).toList();
            case ALL_FOLLOWERS -> followers;
            case ALL_ROUTERS -> cluster.routers;
        };
        for (SimRouter router : sick) {
            world.count(role);
            boolean hangs = random.nextBoolean();
            String how = (hangs ? " hangs for " : " is full for ") + forNs / 1_000_000 + " ms";
            story.accept(FaultInjector.line(atNs, role, "the disk of " + router.machine() + how));
            if (hangs) {
                router.machine().disk().hangFor(forNs);
            } else {
                world.schedule(forNs, FaultInjector.fillDisk(router));
            }
        }
    }
}
