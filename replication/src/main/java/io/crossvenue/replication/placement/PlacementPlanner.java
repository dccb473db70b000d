package io.crossvenue.replication.placement;

import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Turns an operator's command into new goals. A command that has been given before changes nothing. One that cannot be
 * carried out throws {@link IllegalArgumentException}, which says why.
 */
public final class PlacementPlanner {
    private static final int RAISED_MAX = 5;

    private final Placement before;
    private final List<Placement.Member> routers;
    private final List<List<Integer>> goals = new ArrayList<>();
    private final List<Integer> firstChoices = new ArrayList<>();

    private static PlacementPlanner moving(Placement before) {
        require(before.replicasOf(0).size() > 1, "a cluster with one replica of each shard cannot be changed");
        return new PlacementPlanner(before);
    }

    private PlacementPlanner(Placement before) {
        this.before = before;
        routers = new ArrayList<>(before.routers());
        for (ShardPlacement shard : before.shards()) {
            goals.add(new ArrayList<>(shard.goal()));
            firstChoices.add(shard.firstChoice());
        }
    }

    /**
     * Adds routers, or takes retired ones back, and spreads the replicas over all.
     *
     * @param running tells which of the other routers are. One that is not gets no replica, and gives up those that a
     *     move would wait for.
     */
    public static Placement add(
            Placement placement, SortedMap<Integer, Placement.Member> added, Predicate<Integer> running) {
        PlacementPlanner plan = moving(placement);
        added.forEach(plan::admit);
        if (plan.routers.equals(placement.routers())) {
            return placement;
        }
        List<Integer> up = plan.active().stream()
                .filter(running.or(router -> added.containsKey(router)))
                .toList();
        plan.spreadOverZones(up);
        plan.spreadReplicas(up);
        return plan.result();
    }

    /**
     * Where a new cluster's replicas begin. It has a version and epochs of its own, so it replaces the placement that a router
     * with an empty folder works out from its file.
     *
     * @param zones by router, for those that the cluster is made with
     * @return empty if that placement will do
     */
    public static Optional<Placement> first(Membership membership, List<String> zones) {
        if (membership.replicas() == 1 || zones.stream().allMatch(String::isEmpty)) {
            return Optional.empty();
        }
        Placement spread = setZones(membership.firstPlacement(), zones, router -> true);
        List<ShardPlacement> shards = spread.shards().stream()
                .map(shard -> {
                    List<Integer> ranked = new ArrayList<>(shard.goal());
                    Collections.rotate(ranked, -ranked.indexOf(shard.firstChoice()));
                    return new ShardPlacement(
                            1, List.copyOf(ranked), List.of(), List.copyOf(ranked), shard.firstChoice(), shard.added());
                })
                .toList();
        return Optional.of(new Placement(spread.lineage().then(1), spread.routers(), shards));
    }

    /**
     * Records each router's zone, and moves replicas out of any zone that has too many of a shard's.
     *
     * @param running tells which routers are. One that is not gets a replica only if its zone has no other.
     */
    public static Placement setZones(Placement placement, List<String> zones, Predicate<Integer> running) {
        PlacementPlanner plan = moving(placement);
        require(
                zones.size() >= plan.routers.size(),
                "the cluster has " + plan.routers.size() + " routers, and only " + zones.size() + " are listed");
        IntStream.range(0, plan.routers.size())
                .forEach(router ->
                        plan.routers.set(router, plan.routers.get(router).in(zones.get(router))));
        List<Integer> up = plan.active().stream().filter(running).toList();
        if (plan.spreadOverZones(up)) {
            plan.spreadReplicas(up);
        }
        return plan.result();
    }

    public static Placement move(Placement placement, int shard, int from, int to) {
        PlacementPlanner plan = moving(placement);
        require(shard >= 0 && shard < plan.goals.size(), "there is no shard " + shard);
        plan.requireKnown(from);
        plan.requireKnown(to);
        require(!plan.routers.get(to).retired(), "router " + to + " is retired");
        List<Integer> goal = plan.goals.get(shard);
        if (goal.contains(to) && !goal.contains(from)) {
            return placement;
        }
        require(goal.contains(from), "shard " + shard + " is on routers " + goal + ", and not on " + from);
        require(!goal.contains(to), "router " + to + " already has a replica of shard " + shard);
        goal.set(goal.indexOf(from), to);
        require(
                !plan.zones().crowded(goal).contains(to),
                "that would give zone " + plan.routers.get(to).zone() + " a majority of shard " + shard
                        + ", which could then not outlast its loss");
        return plan.result();
    }

    public static Placement retire(Placement placement, int router) {
        PlacementPlanner plan = moving(placement);
        plan.requireKnown(router);
        Placement.Member member = plan.routers.get(router);
        if (member.retired()) {
            return placement;
        }
        plan.routers.set(router, new Placement.Member(member.peer(), member.url(), true, member.zone()));
        plan.goals.forEach(goal -> {
            if (goal.contains(router)) {
                goal.set(
                        goal.indexOf(router),
                        plan.bestBeside(Placement.without(goal, router), goal.size(), plan.active()));
            }
        });
        return plan.result();
    }

    public static Placement setReplicas(Placement placement, int replicas) {
        int now = placement.shard(0).goal().size();
        if (replicas == now) {
            return placement;
        }
        PlacementPlanner plan = moving(placement);
        require(replicas > now, "each shard has " + now + " replicas, and that cannot be lowered");
        require(replicas % 2 == 1, "replicas must be odd, not " + replicas);
        require(replicas <= RAISED_MAX, "replicas can be raised only from 3 to " + RAISED_MAX);
        for (List<Integer> goal : plan.goals) {
            while (goal.size() < replicas) {
                goal.add(plan.bestBeside(goal, replicas, plan.active()));
            }
        }
        return plan.result();
    }

    /**
     * Adds shards until there are so many. Each goes to the routers with the fewest replicas, as far as the zones allow. No other
     * shard's replicas or lead move.
     */
    public static Placement addShards(Placement placement, int total, boolean reserved, Predicate<Integer> running) {
        if (total <= placement.shards().size()) {
            ShardPlacement.Added last = placement.shard(total - 1).added();
            require(
                    total < placement.shards().size() || last == null || last.reserved() == reserved,
                    "shard " + (total - 1) + " has already been added, and is "
                            + (reserved ? "not reserved" : "reserved"));
            return placement;
        }
        long most = placement.shards().stream()
                        .filter(shard -> shard.added() == null)
                        .count()
                + Membership.ADDED_SHARDS_MAX;
        require(
                total <= most,
                "this cluster can have at most " + most + " shards, " + Membership.ADDED_SHARDS_MAX
                        + " more than it was made with");
        PlacementPlanner plan = new PlacementPlanner(placement);
        List<Integer> up = plan.active().stream().filter(running).toList();
        int replicas = placement.shard(0).goal().size();
        List<Integer> goal = new ArrayList<>();
        while (goal.size() < replicas) {
            goal.add(plan.bestBeside(goal, replicas, up));
        }
        goal.sort(Comparator.comparingLong(plan::leadsOf));
        List<ShardPlacement> shards = new ArrayList<>(placement.shards());
        shards.add(ShardPlacement.toFound(goal, reserved));
        return addShards(
                new Placement(placement.lineage(), placement.routers(), List.copyOf(shards)), total, reserved, running);
    }

    private void admit(int number, Placement.Member member) {
        require(
                number >= 0 && number <= routers.size(),
                "the next router's number is " + routers.size() + ", not " + number);
        require(number < Membership.ROUTERS_MAX, "a cluster has at most " + Membership.ROUTERS_MAX + " routers");
        for (int other : active()) {
            boolean sameAddress = routers.get(other).peer().equals(member.peer());
            require(
                    sameAddress == (other == number),
                    "router " + other + " is already in the cluster, at "
                            + routers.get(other).peer());
        }
        if (number == routers.size()) {
            routers.add(member);
        } else if (routers.get(number).retired()) {
            routers.set(number, member);
        }
    }

    /** Returns whether any replica had to move. */
    private boolean spreadOverZones(List<Integer> running) {
        boolean moved = false;
        for (List<Integer> goal : goals) {
            while (!zones().crowded(goal).isEmpty()) {
                int leaver = Collections.max(
                        zones().crowded(goal),
                        Comparator.comparing((Integer router) -> !running.contains(router))
                                .thenComparingLong(this::replicasOn));
                goal.set(goal.indexOf(leaver), bestBeside(Placement.without(goal, leaver), goal.size(), running));
                moved = true;
            }
        }
        return moved;
    }

    /** Moves replicas from the fullest routers to the emptiest, as far as the zones allow. */
    private void spreadReplicas(List<Integer> running) {
        Comparator<Integer> emptiestFirst = Comparator.comparingLong(this::replicasOn);
        boolean moved = true;
        while (moved) {
            List<Integer> takers = running.stream().sorted(emptiestFirst).toList();
            moved = active().stream()
                    .sorted(emptiestFirst.reversed())
                    .anyMatch(from -> takers.stream().anyMatch(to -> passAReplica(from, to, running)));
        }
    }

    private boolean passAReplica(int from, int to, List<Integer> running) {
        if (replicasOn(from) - replicasOn(to) <= 1) {
            return false;
        }
        // First the shard that has been given the fewest moves, so that each keeps a router that is warm.
        for (int shard : shards().stream()
                .sorted(Comparator.comparingLong(this::movesOf))
                .toList()) {
            List<Integer> goal = new ArrayList<>(goals.get(shard));
            if (goal.contains(from) && !goal.contains(to)) {
                List<Integer> down = goal.stream()
                        .filter(router -> !running.contains(router))
                        .toList();
                boolean wouldWait =
                        !down.isEmpty() && !down.contains(from) && goal.size() - down.size() - 1 <= goal.size() / 2;
                goal.set(goal.indexOf(wouldWait ? down.get(0) : from), to);
                if (zones().crowded(goal).isEmpty()) {
                    goals.set(shard, goal);
                    return true;
                }
            }
        }
        return false;
    }

    private long movesOf(int shard) {
        return goals.get(shard).stream()
                .filter(router -> !before.replicasOf(shard).contains(router))
                .count();
    }

    /** For one more replica: a router whose zone has room, that runs, and that has the fewest replicas, in that order. */
    private int bestBeside(List<Integer> goal, int replicas, List<Integer> running) {
        int allowed = zones().allowed(replicas);
        return active().stream()
                .filter(router -> !goal.contains(router))
                .min(Comparator.comparing((Integer router) -> zones().beside(router, goal) >= allowed)
                        .thenComparing(router -> !running.contains(router))
                        .thenComparingLong(this::replicasOn))
                .orElseThrow(() -> new IllegalArgumentException("that would leave " + active().size()
                        + " routers for more replicas of each shard; add a router first"));
    }

    private long replicasOn(int router) {
        return goals.stream().filter(goal -> goal.contains(router)).count();
    }

    private Placement result() {
        for (int shard : shards()) {
            if (!goals.get(shard).contains(firstChoices.get(shard))) {
                firstChoices.set(shard, goals.get(shard).get(0));
            }
        }
        boolean passed = true;
        while (passed) {
            passed = active().stream().anyMatch(router -> passALead(router, leadsOf(router) - 2, new HashSet<>()));
        }
        return new Placement(
                before.lineage(),
                List.copyOf(routers),
                shards().stream().map(this::placed).toList());
    }

    /** Passes one of the router's leads along a chain of replicas, to a router that has no more than this many. */
    private boolean passALead(int router, long leadsMax, Set<Integer> visited) {
        visited.add(router);
        for (int shard : shards()) {
            for (int other : firstChoices.get(shard) == router ? goals.get(shard) : List.<Integer>of()) {
                if (!visited.contains(other) && (leadsOf(other) <= leadsMax || passALead(other, leadsMax, visited))) {
                    firstChoices.set(shard, other);
                    return true;
                }
            }
        }
        return false;
    }

    private long leadsOf(int router) {
        return firstChoices.stream().filter(first -> first == router).count();
    }

    /** Orders the goal so that every router which has a replica now keeps its rank. */
    private ShardPlacement placed(int shard) {
        ShardPlacement now = before.shard(shard);
        List<Integer> goal = goals.get(shard);
        List<Integer> ranked = new ArrayList<>(now.routers());
        // Newcomers are paired with leavers so that no step crowds a zone on the way.
        List<BiPredicate<Integer, Integer>> bestFirst = List.of(
                (leaver, newcomer) -> zones().beside(newcomer, List.of(leaver)) > 0,
                (leaver, newcomer) -> zones().beside(newcomer, ranked) < ranked.size() / 2,
                (leaver, newcomer) -> true);
        for (BiPredicate<Integer, Integer> fits : bestFirst) {
            for (int newcomer : goal) {
                ranked.stream()
                        .filter(leaver -> !goal.contains(leaver) && !ranked.contains(newcomer))
                        .filter(leaver -> fits.test(leaver, newcomer))
                        .findFirst()
                        .ifPresent(leaver -> ranked.set(ranked.indexOf(leaver), newcomer));
            }
        }
        ranked.addAll(goal.stream().filter(router -> !ranked.contains(router)).toList());
        return new ShardPlacement(
                now.epoch(), now.routers(), now.joining(), List.copyOf(ranked), firstChoices.get(shard), now.added());
    }

    private Zones zones() {
        return new Zones(routers);
    }

    private List<Integer> shards() {
        return IntStream.range(0, goals.size()).boxed().toList();
    }

    private List<Integer> active() {
        return new Placement(0, routers, List.of()).active();
    }

    private void requireKnown(int router) {
        require(router >= 0 && router < routers.size(), "there is no router " + router);
    }

    private static void require(boolean condition, String complaint) {
        if (!condition) {
            throw new IllegalArgumentException(complaint);
        }
    }
}
