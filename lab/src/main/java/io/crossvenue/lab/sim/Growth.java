package io.crossvenue.lab.sim;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.placement.PlacementKeeper;
import io.crossvenue.replication.placement.PlacementKeeper.Progress;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.Storage;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An operator who changes the placement: as the scenario says, and in some seeds at random. Each command is repeated, at
 * any router, until one answers. The next is given without waiting for the moves to end.
 */
final class Growth {
    /** A command is counted when a router has answered it. */
    enum Happening {
        ROUTERS_ADDED,
        REPLICA_MOVED,
        ROUTER_RETIRED,
        REPLICAS_RAISED,
        ROUTER_KILLED_IN_A_MOVE,
        ROUTER_KILLED_AT_A_STEP,
        DISK_REPLACED_IN_A_MOVE
    }

    private static final double SHARE_OF_SEEDS = 0.15;
    private static final int ROUTERS_MAX = 7;
    private static final long MILLIS = 1_000_000;
    private static final long POLL_NS = 100 * MILLIS;
    /** Longer than a router goes on proposing, so that no earlier command can commit after a later one. */
    private static final long ANSWER_WITHIN_NS = 3_000 * MILLIS;

    private static final long DOWN_NS = 1_000 * MILLIS;

    /** How long a shortage of feeds outlasts the faults. */
    private static final long SHORTAGE_NS = 15_000 * MILLIS;

    private static final Duration RESULTS_HEARD_WITHIN = Duration.ofSeconds(10);

    private static final String FEEDS_ADVICE = "allows a feed for every router";
    private static final Pattern RESTART = Pattern.compile("router ([0-9]+) to be restarted");

    private final World world;
    private final SimCluster cluster;
    private final Scenario scenario;
    private final Consumer<String> story;
    private final RandomGenerator random;
    private final RandomGenerator aim;
    private final Deque<Supplier<ScenarioEvent.Place>> queue = new ArrayDeque<>();
    private final Map<Machine, Storage.Image> backups = new HashMap<>();
    private List<String> waitingFor = List.of();
    private long startNs;
    private long faultsEndNs;
    private int feedsAskedFor;
    private boolean asking;
    private boolean watching;
    private boolean gone;
    private List<Long> epochs = List.of();

    Growth(World world, SimCluster cluster, Scenario scenario, Consumer<String> story) {
        long seed = scenario.seed();
        this.scenario = scenario;
        this.world = world;
        this.cluster = cluster;
        this.story = story;
        // Not the world's, whose later draws would all change.
        random = new SplittableRandom(seed ^ "growth".hashCode()).split();
        aim = new SplittableRandom(seed ^ "steps".hashCode()).split();
    }

    /** Call it when the traffic starts. */
    void perhapsGrow(long forNs) {
        startNs = world.nowNs();
        faultsEndNs = startNs + forNs;
        if (cluster.membership().replicas() > 1 && random.nextDouble() < SHARE_OF_SEEDS) {
            random.longs(random.nextInt(1, 6), 0, forNs).forEach(atNs -> world.schedule(atNs, () -> give(this::draw)));
        }
    }

    void give(Supplier<ScenarioEvent.Place> command) {
        queue.add(command);
        watchMoves();
    }

    /** While shards move or are founded, routers are killed now and then. */
    void watchMoves() {
        if (!watching) {
            watching = true;
            watch();
            watchForSteps();
        }
    }

    /** Nothing more is restarted. Each process that ends has its archives compared with the history so far. */
    void leave() {
        gone = true;
    }

    /** Whether a command is still to be answered, or a shard is moving. */
    boolean isBusy() {
        return asking
                || cluster.adder.isBusy()
                || !queue.isEmpty()
                || cluster.placement().isMoving();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void watch() {
        if (gone) {
            return;
        }
        world.schedule(POLL_NS, this::watch);
        if (!asking && !queue.isEmpty() && cluster.routers.stream().noneMatch(SimRouter::forgetful)) {
            asking = true;
            ScenarioEvent.Place command = queue.remove().get();
            story.accept(FaultInjector.line(world.nowNs() - startNs, kindOf(command), command.toString()));
            cluster.routers.forEach(router -> backups.computeIfAbsent(
                    router.machine(), machine -> machine.disk().copy()));
            command.add().forEach(cluster::addressOfAdded);
            ask(command);
        }
        if (cluster.placement().isMoving() && world.nowNs() + DOWN_NS < faultsEndNs && random.nextInt(12) == 0) {
            kill(Happening.ROUTER_KILLED_IN_A_MOVE, any(cluster.routers), random);
        }
        Incarnation watched = any(cluster.routers).running();
        if (watched != null && cluster.placement().isMoving()) {
            watched.router.placementKeeper().progress().thenAccept(progress -> world.schedule(0, () -> obey(progress)));
        }
    }

    /** A newcomer joins within milliseconds of a step, which a crash at a random time would rarely meet. */
    private void watchForSteps() {
        if (world.nowNs() + DOWN_NS >= faultsEndNs) {
            return;
        }
        world.schedule(MILLIS, this::watchForSteps);
        List<Long> before = epochs;
        epochs =
                cluster.placement().shards().stream().map(ShardPlacement::epoch).toList();
        if (!before.isEmpty() && !before.equals(epochs) && aim.nextInt(3) == 0) {
            SimRouter victim = cluster.routers.get(aim.nextInt(cluster.routers.size()));
            world.schedule(
                    aim.nextLong(POLL_NS) >> aim.nextInt(8),
                    () -> kill(Happening.ROUTER_KILLED_AT_A_STEP, victim, aim));
        }
    }

    private void kill(Happening kind, SimRouter victim, RandomGenerator random) {
        tell(kind, victim.machine().name());
        Runnable restart = random.nextBoolean() ? victim.kill() : victim.powerOff();
        if (random.nextBoolean()) {
            world.schedule(random.nextLong(DOWN_NS), restart);
            return;
        }
        world.schedule(DOWN_NS, () -> {
            if (mayForget(victim)) {
                Storage.Image backup = random.nextBoolean() ? backups.get(victim.machine()) : null;
                tell(
                        Happening.DISK_REPLACED_IN_A_MOVE,
                        victim.machine() + (backup == null ? ", by an empty one" : ", by a backup from before it"));
                victim.tamper(backup == null ? Storage::erase : storage -> storage.restore(backup));
            }
            restart.run();
        });
    }

    /** No other router may be joining. With the victim long down and every shard led, no step that needs it is under way. */
    private boolean mayForget(SimRouter victim) {
        List<Integer> alone = List.of(cluster.routers.indexOf(victim));
        return cluster.staysAMinority(victim)
                && cluster.placement().shards().stream().allMatch(shard -> alone.containsAll(shard.joining()))
                && cluster.routers.stream()
                        .map(SimRouter::running)
                        .anyMatch(running -> running != null && running.front.ready());
    }

    private void tell(Happening kind, String what) {
        world.count(kind);
        story.accept(FaultInjector.line(world.nowNs() - startNs, kind, what));
    }

    /** What a router last said that the shards wait for. */
    List<String> waitingFor() {
        return waitingFor;
    }

    private void obey(Progress progress) {
        waitingFor = progress.waitingFor();
        Matcher restart = RESTART.matcher(waitingFor.toString());
        if (!gone && restart.find() && random.nextInt(4) == 0) {
            cluster.routers.get(Integer.parseInt(restart.group(1))).kill().run();
        }
        if (waitingFor.toString().contains(FEEDS_ADVICE)
                && world.nowNs() > faultsEndNs + SHORTAGE_NS
                && feedsAskedFor < cluster.routers.size()) {
            askForFeeds("a move that waits");
        }
    }

    /** A leader that a venue allows no feed hears none of its results, although no move need be waiting. */
    void endShortageOfFeeds() {
        if (feedsAskedFor < cluster.routers.size() && askForFeeds("the venues' results")) {
            world.runFor(RESULTS_HEARD_WITHIN);
        }
    }

    /** The desk's file need not state a venue's limit, so routers can be added beyond it. Returns whether any was too low. */
    private boolean askForFeeds(String purpose) {
        boolean any = false;
        feedsAskedFor = cluster.routers.size();
        for (String venue : scenario.venueNames()) {
            Integer allowed =
                    Objects.requireNonNull(scenario.venues().get(venue)).sessions();
            if (allowed != null && allowed < feedsAskedFor) {
                story.accept("For " + purpose + ": feeds raised to " + feedsAskedFor + " at " + venue);
                cluster.play(venue, new VenueEvent.SetSettings(SettingsChange.ofSessions(feedsAskedFor), null));
                any = true;
            }
        }
        return any;
    }

    /** A router that is behind might refuse what the cluster would do, so it is not asked. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void ask(ScenarioEvent.Place command) {
        Incarnation asked =
                cluster.routers.get(any(cluster.placement().active())).running();
        if (asked == null
                || asked.router.placement().version() < cluster.placement().version()) {
            world.schedule(POLL_NS, () -> ask(command));
            return;
        }
        boolean[] over = {false};
        PlacementKeeper keeper = asked.router.placementKeeper();
        keeper.change(planOf(command, keeper)).whenComplete((progress, failure) -> {
            if (!over[0] && (failure == null || failure instanceof IllegalArgumentException)) {
                over[0] = true;
                asking = false;
                if (failure == null) {
                    world.count(kindOf(command));
                }
            }
        });
        world.schedule(ANSWER_WITHIN_NS, () -> {
            if (!over[0]) {
                over[0] = true;
                ask(command);
            }
        });
    }

    private UnaryOperator<Placement> planOf(ScenarioEvent.Place command, PlacementKeeper keeper) {
        ScenarioEvent.Place.Move move = command.move();
        Integer retire = command.retire();
        Integer replicas = command.replicas();
        if (move != null) {
            return placement -> PlacementPlanner.move(placement, move.shard(), move.from(), move.to());
        } else if (retire != null) {
            return placement -> PlacementPlanner.retire(placement, retire);
        } else if (replicas != null) {
            return placement -> PlacementPlanner.setReplicas(placement, replicas);
        }
        SortedMap<Integer, Placement.Member> added = new TreeMap<>();
        command.add()
                .forEach(id ->
                        added.put(id, new Placement.Member(cluster.addressOfAdded(id), "", false, cluster.zoneOf(id))));
        return placement -> PlacementPlanner.add(placement, added, keeper::hears);
    }

    private ScenarioEvent.Place draw() {
        Placement now = cluster.placement();
        int shard = random.nextInt(now.shards().size());
        List<Integer> goal = now.shard(shard).goal();
        List<Integer> others =
                now.active().stream().filter(router -> !goal.contains(router)).toList();
        int next = cluster.routers.size();
        if (others.isEmpty() || (next < ROUTERS_MAX && random.nextInt(4) == 0)) {
            return new ScenarioEvent.Place(
                    0,
                    IntStream.range(next, next + random.nextInt(1, 4)).boxed().toList(),
                    null,
                    null,
                    null);
        } else if (others.size() >= 2 && goal.size() == 3 && random.nextBoolean()) {
            return new ScenarioEvent.Place(0, List.of(), null, null, 5);
        } else if (random.nextBoolean()) {
            return new ScenarioEvent.Place(0, List.of(), null, any(goal), null);
        }
        return new ScenarioEvent.Place(
                0, List.of(), new ScenarioEvent.Place.Move(shard, any(goal), any(others)), null, null);
    }

    private static Happening kindOf(ScenarioEvent.Place command) {
        if (command.move() != null) {
            return Happening.REPLICA_MOVED;
        } else if (command.retire() != null) {
            return Happening.ROUTER_RETIRED;
        }
        return command.replicas() != null ? Happening.REPLICAS_RAISED : Happening.ROUTERS_ADDED;
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
