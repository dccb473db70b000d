package io.crossvenue.lab.sim;

import io.crossvenue.replication.NextStep;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * In some seeds a router dies while others reboot, and an operator vouches for a recovery without it. The others keep
 * their disks, so the vouch is true, and every promise must still hold. The operator then lifts the kill switch, and
 * empties the dead router's folder, at once or whenever its status says so: a later fault may put an old folder back.
 */
final class Vouch {
    /** Each is counted when it really happens. */
    enum Happening {
        DIED_WHILE_OTHERS_REBOOTED,
        VOUCHED,
        BACK_WITH_ITS_FOLDER,
        EMPTIED_AS_TOLD
    }

    private static final double SHARE_OF_SEEDS = 0.1;
    private static final long POLL_NS = 100_000_000;
    private static final long REBOOT_NS = 300_000_000;

    private final World world;
    private final SimCluster cluster;
    private final InvariantChecker checker;
    private final MarketTrouble market;
    private final Consumer<String> story;
    private final RandomGenerator random;
    private final long startNs;
    private boolean vouched;

    /** Make it when the traffic starts. */
    Vouch(
            World world,
            SimCluster cluster,
            InvariantChecker checker,
            MarketTrouble market,
            long seed,
            Consumer<String> story) {
        this.world = world;
        this.cluster = cluster;
        this.checker = checker;
        this.market = market;
        this.story = story;
        // Not the world's, whose later draws would all change.
        random = new SplittableRandom(seed ^ "vouches".hashCode()).split();
        startNs = world.nowNs();
    }

    void perhapsVouch(long forNs) {
        if (cluster.membership().replicas() > 1 && random.nextDouble() < SHARE_OF_SEEDS) {
            world.schedule(random.nextLong(forNs / 10, forNs * 3 / 4), this::strike);
        }
    }

    private void strike() {
        List<SimRouter> replicas = cluster.replicasOf(random.nextInt(cluster.shards()));
        SimRouter dead = replicas.get(random.nextInt(replicas.size()));
        if (!cluster.mayForget(dead) || cluster.routers.stream().anyMatch(SimRouter::forgetful)) {
            return;
        }
        List<SimRouter> rebooted = replicas.stream()
                .filter(router -> router != dead)
                .skip(random.nextInt(replicas.size() / 2 + 1))
                .toList();
        tell(
                Happening.DIED_WHILE_OTHERS_REBOOTED,
                dead.machine() + ", and "
                        + rebooted.stream().map(SimRouter::machine).toList());
        Runnable back = dead.powerOff();
        // No other disk is taken until these are ready, or the vouch would be false.
        dead.tamper(disk -> {});
        for (SimRouter router : rebooted) {
            world.schedule(random.nextLong(REBOOT_NS), router.powerOff());
            router.tamper(disk -> {});
        }
        attend(dead, rebooted, back, world.nowNs() + 20 * POLL_NS);
    }

    private void attend(SimRouter dead, List<SimRouter> rebooted, Runnable back, long patienceEndsNs) {
        boolean recovered = rebooted.stream().noneMatch(SimRouter::forgetful);
        if (recovered && vouched && random.nextBoolean()) {
            tell(Happening.BACK_WITH_ITS_FOLDER, dead.machine().name());
            back.run();
        } else if (recovered || world.nowNs() > patienceEndsNs) {
            dead.tamper(Storage::erase);
            back.run();
        } else {
            int gone = cluster.routers.indexOf(dead);
            SimRouter asked = rebooted.get(random.nextInt(rebooted.size()));
            ifWaitingFor(asked, "router " + gone + " at ", running -> {
                tell(Happening.VOUCHED, "at " + asked.machine() + ", without " + dead.machine());
                var unused = running.router.vouchWithout(gone);
                checker.vouched(world.countOf(RouterEvent.HISTORY_LOST));
                if (!vouched) {
                    vouched = true;
                    market.keepDeskOpen();
                }
            });
            world.schedule(POLL_NS, () -> attend(dead, rebooted, back, patienceEndsNs));
            return;
        }
        if (vouched) {
            emptyWhenTold(dead);
        }
    }

    private void emptyWhenTold(SimRouter router) {
        if (router.forgetful()) {
            ifWaitingFor(router, NextStep.emptyTheFolder(cluster.routers.indexOf(router)), running -> {
                tell(Happening.EMPTIED_AS_TOLD, router.machine().name());
                Runnable restart = router.kill();
                router.tamper(Storage::erase);
                restart.run();
            });
        }
        if (router.forgetful() || !checker.haveTradersLeft()) {
            world.schedule(POLL_NS, () -> emptyWhenTold(router));
        }
    }

    /** The operator acts only on an answer that is fresh, and not on one that a pause has held up. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void ifWaitingFor(SimRouter router, String words, Consumer<Incarnation> then) {
        Incarnation running = router.running();
        long askedNs = world.nowNs();
        if (running != null) {
            running.router
                    .localReplicas()
                    .thenAccept(views -> world.schedule(0, () -> {
                        if (running.host.alive()
                                && world.nowNs() - askedNs < POLL_NS
                                && views.stream()
                                        .map(Front.ReplicaView::status)
                                        .anyMatch(status -> status.role().equals("recovering")
                                                && status.waitingFor().contains(words))) {
                            then.accept(running);
                        }
                    }));
        }
    }

    private void tell(Happening kind, String what) {
        world.count(kind);
        story.accept(FaultInjector.line(world.nowNs() - startNs, kind, what));
    }
}
