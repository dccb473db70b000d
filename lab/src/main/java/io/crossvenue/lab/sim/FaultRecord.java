package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Watches the simulated machines, and writes {@code faults.jsonl}: what the audit may take as an excuse. It draws nothing
 * and schedules nothing, so it leaves a seed's run as it was. Each line has {@code event} and {@code t}:
 *
 * <ul>
 *   <li>{@code start}: {@code jitterMicros}, the longest that a hop, a sync and a handoff take together with no fault.
 *   <li>{@code fault}: a fault of a router's process, disk, clock or links began or ended, or a shard was handed over or
 *       moved.
 *   <li>{@code noMajority}, {@code slowClocks}: {@code shard, from}. Until now, the shard had no majority that was sound
 *       and linked, leaving out a router in its {@link Displacement}; or it had a slow clock, and no majority of right ones.
 *   <li>{@code mostWereSlow}: by now, as many clocks have been slow as make a shard's majority.
 *   <li>{@code clocksInDoubt}: {@code shard}. For the first time, the shard has a wrong clock, and no majority of right ones.
 *   <li>{@code heldUp}: {@code venue, from}. Until now, some router was paused, or cut off from the venue.
 *   <li>{@code venueStalled}: {@code venue, from}. Until now, the venue's process stood still, which its own record cannot show.
 *   <li>{@code routerStalled}: {@code from}. Until now, a router stood still as it read its clock. That is a {@code fault}
 *       only if an election follows.
 *   <li>{@code wireStalled}, {@code ordersHeld}, {@code feedHeld}, {@code commitsHeld}, {@code childHeld}: see {@link Holdups}.
 *   <li>{@code stranded}: {@code trader, from}. Until now, the trader was on a router in its {@link Displacement}, and some
 *       shard had no majority, so that no other router was ready.
 *   <li>{@code stored}: {@code orderId}. An order of a trader who was once stranded first reached an archive.
 *   <li>{@code killSwitch}: an operator began to turn one on, or the desk rightly stopped for a cancel by hand.
 *   <li>{@code breached}: {@code orderId}. The order was stopped for its trader's loss. {@link LossCheck} checks the cause.
 * </ul>
 */
final class FaultRecord {
    private static final long LOOK_EVERY_MICROS = 2_000;
    private static final long RECOVERY_MICROS = 1_000_000;

    final Holdups holdups;

    private final World world;
    private final SimCluster cluster;
    private final List<ObjectNode> lines = new ArrayList<>();
    private final Map<Spell, Long> spellsSince = new LinkedHashMap<>();
    private List<Object> state = List.of();
    private List<Object> stateButForStalls = List.of();
    private final Set<Incarnation> stalled = new HashSet<>();
    private List<Long> termsSinceAStall = List.of();

    /** When a stall last began or ended. */
    private long lastStallAt;

    private List<SimRouter> displaced = List.of();
    private final Map<SimRouter, Integer> lossesSeen = new LinkedHashMap<>();
    private final Set<Replica> mustRecover = new HashSet<>();
    private final Set<Replica> couldRecover = new HashSet<>();
    private final Set<Integer> clocksDoubted = new HashSet<>();
    private final Set<SimRouter> wereSlow = new HashSet<>();
    /** A machine stays here after its router has left it, since what it wrote into the cut link can still arrive. */
    private final Map<Machine, Set<Machine>> cutFromVenue = new LinkedHashMap<>();

    private final Map<String, SimRouter> routersByTrader = new LinkedHashMap<>();
    private final Set<String> onceStranded = new HashSet<>();
    private final StoredEnds storedEnds = new StoredEnds();

    private long changedAt;
    private long lookedAt;
    private boolean switched;

    private record Replica(int shard, SimRouter router) {}

    private record Spell(String event, String key, String value) {}

    FaultRecord(World world, SimCluster cluster, Conditions conditions) {
        this.world = world;
        this.cluster = cluster;
        long jitterNs = Stream.of(conditions.network(), conditions.handoff(), conditions.worker(), conditions.sync())
                .mapToLong(FaultRecord::longestNs)
                .sum();
        line("start", world.wallMicros()).put("jitterMicros", jitterNs / 1_000);
        holdups = new Holdups(world, cluster, this::line);
        world.onLoss(holdups::packetLost);
    }

    /** Call it after every event. */
    void look() {
        long now = world.wallMicros();
        if (now - lookedAt < LOOK_EVERY_MICROS) {
            return;
        }
        noteFault(now);
        List<Object> newState = state(Set.of());
        List<SimRouter> newDisplaced = cluster.displacements.stream()
                .filter(displacement -> displacement.holdsAt(now))
                .map(displacement -> displacement.router)
                .toList();
        if (!newState.equals(state) || !newDisplaced.equals(displaced)) {
            state = newState;
            displaced = newDisplaced;
            noteWhoMustRecover(now);
            noteSlowClocks();
            for (int shard = 0; shard < cluster.shards(); shard++) {
                List<SimRouter> replicas = cluster.replicasOf(shard);
                follow(
                        new Spell("noMajority", "shard", Integer.toString(shard)),
                        !hasMajority(voters(shard, replicas), replicas.size()));
                follow(new Spell("slowClocks", "shard", Integer.toString(shard)), hasSlowClocks(replicas));
                if (lacksRightClocks(replicas)
                        && replicas.stream().anyMatch(router -> router.skewMicros() != 0)
                        && clocksDoubted.add(shard)) {
                    line("clocksInDoubt", lookedAt).put("shard", Integer.toString(shard));
                }
            }
            cluster.venues
                    .machinesByName()
                    .forEach((name, venue) -> follow(new Spell("heldUp", "venue", name), mayHoldUp(venue)));
        }
        if (!cluster.displacements.isEmpty()) {
            storedEnds.look(cluster.routers, now);
            noteStrandedTraders();
        }
        if (!switched && world.countOf(Trouble.KILL_SWITCH) > 0) {
            switched = true;
            line("killSwitch", lookedAt);
        }
        lookedAt = now;
    }

    /** Returns what to call as the stall ends, with the time that the venue still needs to wake. */
    LongConsumer venueStalls(String venue) {
        long from = world.wallMicros();
        return wakingNs -> line("venueStalled", world.wallMicros() + wakingNs / 1_000)
                .put("venue", venue)
                .put("from", from);
    }

    /** The same for a router. */
    LongConsumer routerStalls(SimRouter router) {
        long from = world.wallMicros();
        Incarnation running = Objects.requireNonNull(router.running());
        stalled.add(running);
        lastStallAt = from;
        return wakingNs -> {
            stalled.remove(running);
            lastStallAt = world.wallMicros();
            line("routerStalled", lastStallAt + wakingNs / 1_000).put("from", from);
        };
    }

    void traderDialled(String trader, SimRouter router) {
        routersByTrader.put(trader, router);
    }

    void traderHeard(Order order) {
        if (order.isFinal()) {
            holdups.orderEnded(order);
        }
        if (order.isFinal() && order.stop() == Stop.LOSS_LIMIT) {
            line("breached", world.wallMicros()).put("orderId", order.id());
        }
        if (order.isFinal() && onceStranded.contains(order.key().trader())) {
            int shard = cluster.shardOf(order.key().contract());
            storedEnds
                    .storedAtMicros(shard, order.version())
                    .ifPresent(t -> line("stored", t).put("orderId", order.id()));
        }
    }

    /** From when all routers have surely been in touch without a break. It is not yet so if that time is still to come. */
    long routersInTouchFromMicros() {
        boolean inTouch = cluster.routers.stream()
                .allMatch(router -> takesPart(router)
                        && cluster.routers.stream()
                                .allMatch(other -> router.machine().linkedTo(other.machine())));
        return (inTouch ? changedAt : lookedAt) + RECOVERY_MICROS;
    }

    /** The routers have turned the desk's kill switch on, as they had to. */
    void deskStopped() {
        line("killSwitch", lookedAt);
    }

    void writeTo(Path file) throws IOException {
        List.copyOf(spellsSince.keySet()).forEach(spell -> follow(spell, false));
        Files.write(file, lines.stream().map(ObjectNode::toString).toList());
    }

    private void noteFault(long now) {
        List<Object> newState = state(stalled);
        if (!newState.equals(stateButForStalls) && !stateButForStalls.isEmpty()) {
            line("fault", lookedAt);
        }
        stateButForStalls = newState;
        List<Long> newTerms = now < lastStallAt + RECOVERY_MICROS ? terms() : List.of();
        if (!newTerms.isEmpty() && !termsSinceAStall.isEmpty() && !newTerms.equals(termsSinceAStall)) {
            line("fault", lastStallAt);
        }
        termsSinceAStall = newTerms;
    }

    /** The newest term of each shard. */
    private List<Long> terms() {
        return IntStream.range(0, cluster.shards())
                .mapToObj(shard -> cluster.routers.stream()
                        .map(SimRouter::running)
                        .filter(Objects::nonNull)
                        .flatMap(running -> running.front.replicas().stream())
                        .filter(view -> view.shard() == shard)
                        .mapToLong(view -> view.status().term())
                        .max()
                        .orElse(0))
                .toList();
    }

    /** @param takenAsAwake the routers whose pause does not count */
    private List<Object> state(Set<Incarnation> takenAsAwake) {
        List<Object> all = new ArrayList<>();
        all.add(cluster.placement().version());
        all.add(world.countOf(Trouble.HANDOVER));
        all.add(world.cutChanges());
        for (SimRouter router : cluster.routers) {
            Incarnation running = router.running();
            if (running != null && takenAsAwake.contains(running)) {
                all.add(router.machine().disk().impaired() ? router : running);
                all.add(running.host.starved());
            } else {
                all.add(isSound(router) ? Objects.requireNonNull(running) : router);
                all.add(isPaused(router));
            }
            all.add(router.losses());
            all.add(router.skewMicros());
        }
        return all;
    }

    private void follow(Spell spell, boolean holds) {
        if (holds) {
            spellsSince.putIfAbsent(spell, lookedAt);
        } else if (spellsSince.containsKey(spell)) {
            line(spell.event, world.wallMicros()).put(spell.key, spell.value).put("from", spellsSince.remove(spell));
        }
    }

    private void noteStrandedTraders() {
        boolean noneIsReady = spellsSince.keySet().stream().anyMatch(spell -> spell.event.equals("noMajority"));
        routersByTrader.forEach((trader, router) -> {
            boolean stranded = noneIsReady && displaced.contains(router);
            follow(new Spell("stranded", "trader", trader), stranded);
            if (stranded) {
                onceStranded.add(trader);
            }
        });
    }

    private void noteSlowClocks() {
        for (SimRouter router : cluster.routers) {
            if (router.skewMicros() < 0
                    && wereSlow.add(router)
                    && wereSlow.size() == cluster.membership().replicas() / 2 + 1) {
                line("mostWereSlow", lookedAt);
            }
        }
    }

    /** A replica that could recover under the last state has done so, if that lasted. */
    private void noteWhoMustRecover(long now) {
        if (now - changedAt >= RECOVERY_MICROS) {
            mustRecover.removeAll(couldRecover);
        }
        couldRecover.clear();
        changedAt = now;
        for (SimRouter router : cluster.routers) {
            int losses = router.losses();
            if (losses != lossesSeen.getOrDefault(router, 0)) {
                lossesSeen.put(router, losses);
                IntStream.range(0, cluster.shards()).forEach(shard -> mustRecover.add(new Replica(shard, router)));
            }
        }
    }

    /**
     * One that has lost its witness or its disk needs a majority of others that have not. Or else it needs every router in use,
     * since the shard may have moved to any of them after these disks were copied.
     */
    private List<Machine> voters(int shard, List<SimRouter> replicas) {
        List<Machine> voters = new ArrayList<>();
        for (SimRouter router : replicas.stream().filter(this::takesPart).toList()) {
            List<SimRouter> heard = replicas.stream()
                    .filter(other -> takesPart(other) && other.machine().linkedTo(router.machine()))
                    .toList();
            long working = heard.stream()
                    .filter(other -> !mustRecover.contains(new Replica(shard, other)))
                    .count();
            boolean recovers =
                    (heard.size() == replicas.size() && hearsEveryRouter(router)) || working > replicas.size() / 2;
            if (recovers) {
                couldRecover.add(new Replica(shard, router));
            }
            if (recovers || !mustRecover.contains(new Replica(shard, router))) {
                voters.add(router.machine());
            }
        }
        return voters;
    }

    private boolean hearsEveryRouter(SimRouter router) {
        return cluster.placement().inUse().stream()
                .map(cluster.routers::get)
                .allMatch(other -> other.awake() && other.machine().linkedTo(router.machine()));
    }

    private boolean takesPart(SimRouter router) {
        return isSound(router) && !displaced.contains(router);
    }

    /** Whether one of them could lead: it reaches every venue, and a majority. */
    private boolean hasMajority(List<Machine> voters, int replicas) {
        return voters.stream()
                .filter(leader -> cluster.venues.machines().stream().allMatch(leader::linkedTo))
                .anyMatch(leader -> voters.stream().filter(leader::linkedTo).count() > replicas / 2);
    }

    private boolean hasSlowClocks(List<SimRouter> replicas) {
        return lacksRightClocks(replicas) && replicas.stream().anyMatch(router -> router.skewMicros() < 0);
    }

    private boolean lacksRightClocks(List<SimRouter> replicas) {
        long right = replicas.stream()
                .filter(router -> isSound(router) && router.skewMicros() == 0)
                .count();
        return right <= replicas.size() / 2;
    }

    private boolean mayHoldUp(Machine venue) {
        Set<Machine> cut = cutFromVenue.computeIfAbsent(venue, first -> new HashSet<>());
        cluster.routers.forEach(router -> cut.add(router.machine()));
        cut.removeIf(machine -> machine.linkedTo(venue));
        return !cut.isEmpty() || cluster.routers.stream().anyMatch(FaultRecord::isPaused);
    }

    /** A router that is short of CPU is paused many times over. */
    private static boolean isPaused(SimRouter router) {
        Incarnation running = router.running();
        return running != null && (running.host.paused() || running.host.starved());
    }

    private static boolean isSound(SimRouter router) {
        return router.awake() && !router.machine().disk().impaired();
    }

    private ObjectNode line(String event, long t) {
        ObjectNode line = JsonNodeFactory.instance.objectNode().put("t", t).put("event", event);
        lines.add(line);
        return line;
    }

    private static long longestNs(Delay delay) {
        return delay.maxNs() + delay.spikeNs();
    }
}
