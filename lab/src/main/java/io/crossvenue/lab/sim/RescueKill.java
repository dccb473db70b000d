package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.random.Streams;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * After trading, some seeds cut the power of all routers, and only one shard's routers stay up afterwards. No key can be
 * confirmed then. A kill with the rescue key must still reach that shard's children, and stay on when the others return.
 */
final class RescueKill {
    /** It is counted only if children rested, and the desk could not be confirmed. */
    enum Happening {
        KILL_WITH_NO_KEY_CONFIRMED
    }

    private static final double SHARE_OF_SEEDS = 0.46;
    private static final Duration ANSWERED_WITHIN = Duration.ofSeconds(6);

    private final AfterTrading after;
    private final SimCluster cluster;
    private final RandomGenerator random;

    RescueKill(AfterTrading after) {
        this.after = after;
        cluster = after.cluster();
        random = Streams.of(after.scenario().seed(), "rescue kill");
    }

    /** Call it with the cluster at rest. */
    void perhapsStrike(Violations violations) {
        int shards = cluster.shards();
        int shard = random.nextInt(shards);
        List<SimRouter> staying = cluster.replicasOf(shard);
        List<SimRouter> away =
                cluster.routers.stream().filter(each -> !staying.contains(each)).toList();
        if (shards == 1 || away.isEmpty() || random.nextDouble() >= SHARE_OF_SEEDS) {
            return;
        }
        String venue = after.anyVenue(random);
        after.tell("a power cut, and a kill with only the routers of shard " + shard + " back");
        after.restOn(venue, "rescue", contract -> cluster.shardOf(contract) == shard);

        SimCluster.each(cluster.routers, SimRouter::powerOff).run();
        after.world().runFor(Duration.ofMillis(random.nextInt(500)));
        Runnable othersReturn = SimCluster.each(away, SimRouter::powerOff);
        // A shard that has not heard from enough routers cannot prove its placement, and rightly has no leader.
        boolean led = after.eventually(() -> leads(shard));
        if (led) {
            kill(shard, venue, violations);
        }

        othersReturn.run();
        if (!after.eventually(after::isOpen)) {
            violations.add("not-recovered", "the desk stayed shut after a power cut, with every router back");
        } else if (led && !after.eventually(() -> cluster.replicasOf(0).stream().allMatch(RescueKill::isKilled))) {
            violations.add("kill-switch-ignored", "a kill with the rescue key was lost when the other shards returned");
        }
    }

    private void kill(int shard, String venue, Violations violations) {
        if (cluster.venues.restingAt(venue) > 0) {
            Channel.callOnce(
                    after.desk(),
                    cluster.leader(shard),
                    Front::confirmDesk,
                    confirmed -> {},
                    why -> after.world().count(Happening.KILL_WITH_NO_KEY_CONFIRMED));
        }
        after.world().runFor(ANSWERED_WITHIN);
        // It is sent once, since a repeat after the others' return would hide its loss.
        Channel.callOnce(
                after.desk(),
                cluster.leader(shard),
                front -> front.change(DeskStop.RESCUER, new DeskChange.SetKill(Kill.DESK, true)),
                changed -> after.tell("the kill is saved"),
                why -> after.tell("the kill is answered with " + why));
        after.world().runFor(ANSWERED_WITHIN);
        if (!after.eventually(() -> cluster.venues.restingAt(venue) == 0)) {
            violations.add("kill-switch-ignored", "a child of shard " + shard + " outlived a kill with the rescue key");
        }
    }

    private boolean leads(int shard) {
        Incarnation running = cluster.leader(shard).running();
        return running != null
                && running.front.replicas().stream()
                        .anyMatch(view ->
                                view.shard() == shard && view.status().role().equals("leader"));
    }

    private static boolean isKilled(SimRouter router) {
        Incarnation running = router.running();
        return running != null && running.front.desk().kills().contains(Kill.DESK);
    }
}
