package io.crossvenue.lab.sim;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.VenueStats;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Some seeds copy every router's disk in the middle of their faults, and restore those copies after the run. That breaks
 * the promises which the audit checks, so it comes last and has checks of its own.
 */
final class Restore {
    private static final double SHARE_OF_SEEDS = 0.25;

    /** Longer than a recovery, and than any venue's lag and late answers. */
    private static final Duration WATCH = Duration.ofSeconds(15);

    private static final Duration CALLS = Duration.ofSeconds(6);

    private final World world;
    private final Loop desk;
    private final SimCluster cluster;
    private final InvariantChecker checker;
    private final Map<Machine, Storage.Image> backups = new LinkedHashMap<>();

    Restore(World world, Loop desk, SimCluster cluster, InvariantChecker checker) {
        this.checker = checker;
        this.world = world;
        this.desk = desk;
        this.cluster = cluster;
    }

    /** Call it when the traffic starts. */
    void perhapsBackUp(Scenario scenario) {
        // Not the world's, whose later draws would all change.
        RandomGenerator random = new SplittableRandom(~scenario.seed()).split();
        if (random.nextDouble() < SHARE_OF_SEEDS) {
            world.schedule(random.nextLong(scenario.endMicros() * 1_000), () -> {
                if (cluster.routers.stream().noneMatch(SimRouter::forgetful)) {
                    cluster.routers.forEach(router -> backups.put(
                            router.machine(), router.machine().disk().copy()));
                }
            });
        }
    }

    boolean hasBackups() {
        return cluster.routers.stream().allMatch(router -> backups.containsKey(router.machine()));
    }

    /** If the restored cluster lacks a late order that a venue took, it must stop the desk and leave no child live. */
    void perhapsRestore(Violations violations) {
        Order newest = newestAtAVenue();
        if (newest == null || !hasBackups()) {
            return;
        }
        // Traders' last reads and repeats are judged by the promises, so they must be over before those are broken.
        world.runFor(CALLS);
        long childrenBefore = cluster.venues.sum(VenueStats::orders);
        world.count(RareFaults.Upheaval.CLUSTER_RESTORED);
        cluster.growth.leave();
        SimRouter returning = cluster.routers.get((int) (childrenBefore % cluster.routers.size()));
        boolean mayReturn = isOutvotedEverywhere(returning);
        Runnable restart = SimCluster.each(cluster.routers, SimRouter::powerOff);
        checker.historyGivenUp();
        Storage.Image abandoned = returning.machine().disk().copy();
        backups.forEach((machine, image) -> machine.disk().restore(image));
        restart.run();
        world.runFor(WATCH);
        if (backups.keySet().stream().anyMatch(machine -> machine.disk().usesSecondDevice())) {
            requireNoTradingOn(newest, childrenBefore, violations);
            restoreWithoutLastingWitnesses();
        }

        Incarnation asked = cluster.routers.get(0).running();
        Refusal denial = denialOf(newest, cluster.routers.get(0), violations);
        if (asked == null || denial == null) {
            return;
        }
        if (!saysLost(denial)) {
            violations.add("not-recovered", "after a restore: " + denial.detail());
        } else if (!asked.front.desk().kills().contains(Kill.DESK)) {
            violations.add("restore-traded", "the desk was not stopped, although it had forgotten " + newest.id());
        } else if (cluster.venues.sum(VenueStats::restingChildren) > 0) {
            violations.add("restore-traded", "a child still rests after the desk was stopped");
        } else if (cluster.venues.sum(VenueStats::orders) > childrenBefore) {
            violations.add("restore-traded", "a child was sent by a cluster that had forgotten " + newest.id());
        } else if (mayReturn) {
            putBack(returning, abandoned, newest, violations);
        }
    }

    /** Lasting witnesses show the restore. A cluster that lacks the order must then have stopped, or be asking for an operator. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void requireNoTradingOn(Order newest, long childrenBefore, Violations violations) {
        List<String> waits = new ArrayList<>();
        for (SimRouter router : cluster.routers) {
            Incarnation now = router.running();
            if (now != null) {
                now.router
                        .localReplicas()
                        .thenAccept(views ->
                                views.forEach(view -> waits.add(view.status().waitingFor())));
            }
        }
        Refusal denial = denialOf(newest, cluster.routers.get(0), violations);
        if (denial == null) {
            return;
        }
        if (cluster.venues.sum(VenueStats::orders) > childrenBefore) {
            violations.add("restore-traded", "a child was sent by a cluster whose lasting witnesses show a restore");
        } else if (!saysLost(denial) && waits.stream().noneMatch(wait -> wait.contains("--accept-loss"))) {
            violations.add("not-recovered", "after a restore, no replica asks for the loss to be accepted: " + waits);
        } else if (denial.kind() == Refusal.Kind.NOT_FOUND) {
            violations.add("not-recovered", "after a restore: " + denial.detail());
        }
    }

    /** As the manual tells an operator to. Nothing but the venues can then show the restore. */
    private void restoreWithoutLastingWitnesses() {
        Runnable restart = SimCluster.each(cluster.routers, SimRouter::powerOff);
        checker.historyGivenUp();
        backups.forEach((machine, image) -> {
            machine.disk().restore(image);
            machine.disk().eraseSecondDevice();
        });
        restart.run();
        world.runFor(WATCH);
    }

    /** A venue took the order's child, and every simulated venue lists, so "unknown order" would be a wrong answer. */
    private static boolean saysLost(Refusal denial) {
        return denial.kind() == Refusal.Kind.FORGOTTEN;
    }

    private static boolean isOutvotedEverywhere(SimRouter router) {
        Incarnation now = router.running();
        return now != null && now.router.placement().replicasOf(0).size() > 1;
    }

    /** A router that gets back its disk from before the restore must rejoin, and know no more than the others. */
    private void putBack(SimRouter router, Storage.Image abandoned, Order forgotten, Violations violations) {
        world.count(RareFaults.Upheaval.OLD_DISK_AFTER_A_RESTORE);
        // Spares that the restore left empty may learn the identity from this router, which makes them no members.
        List<SimRouter> members =
                cluster.routers.stream().filter(SimRouter::hasIdentity).toList();
        Runnable restart = router.powerOff();
        router.tamper(disk -> disk.restore(abandoned));
        restart.run();
        world.runFor(WATCH);
        Refusal denial = denialOf(forgotten, router, violations);
        boolean unknown = isUnknownTo(members, router);
        cluster.routers.stream()
                .filter(each -> each != router || !unknown)
                .forEach(each -> each.placedStores()
                        .forEach((folder, store) ->
                                checker.inspect(each.machine().name(), folder, store)));
        if (unknown) {
            Incarnation now = router.running();
            if (denial == null || (now != null && now.front.ready())) {
                violations.add("restore-traded", "a router that was never added is ready, or served " + forgotten.id());
            }
        } else if (router.forgetful()) {
            violations.add("not-recovered", "a router with its disk from before a restore is not ready");
        } else if (denial == null || !saysLost(denial)) {
            violations.add("restore-traded", "a disk from before the restore brought back " + forgotten.id());
        }
    }

    /** It was added after the backups, and no member's file lists it, so it cannot hear that it has no place. */
    private boolean isUnknownTo(List<SimRouter> members, SimRouter router) {
        int id = cluster.routers.indexOf(router);
        return members.stream().noneMatch(other -> other != router && other.knows(id));
    }

    /** Null unless the router refuses to show the order. */
    private @Nullable Refusal denialOf(Order order, SimRouter router, Violations violations) {
        Refusal[] denial = {null};
        List<String> failures = new ArrayList<>();
        new Channel(desk, router, failures::add)
                .call(
                        front -> front.order(SimCluster.trader(order.key().trader()), new OrderRef.ById(order.id())),
                        kept -> {},
                        refusal -> denial[0] = refusal);
        world.runFor(CALLS);
        failures.forEach(why -> violations.add("not-recovered", "after a restore: " + why));
        return denial[0];
    }

    private @Nullable Order newestAtAVenue() {
        return cluster.routers.stream()
                .flatMap(router -> router.stores().values().stream())
                .flatMap(store -> store.after(0, Integer.MAX_VALUE).stream())
                .filter(order -> order.children().stream().anyMatch(child -> child.acknowledgedAtMicros() != 0))
                .max(Comparator.comparingLong(Order::createdAtMicros))
                .orElse(null);
    }
}
