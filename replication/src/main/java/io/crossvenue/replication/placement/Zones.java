package io.crossvenue.replication.placement;

import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.Placement;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Judges how a shard's replicas are spread over zones. A router that names no zone counts as a zone of its own. */
public record Zones(List<Placement.Member> routers) {
    public static final String NAME_RULE = "zone must be 1 to 64 ASCII letters, digits, '.', '_' or '-'";

    public static boolean isName(String zone) {
        return zone.matches("[\\w.-]{1,64}");
    }

    /** One sentence for each zone whose loss would stop a shard. */
    public static List<String> warnings(Placement placement) {
        Zones zones = new Zones(placement.routers());
        return zones.routers.stream()
                .map(Placement.Member::zone)
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .flatMap(zone -> zones.warning(placement, zone).stream())
                .toList();
    }

    /** Those of the replicas that are in a zone with more of them than it need have. */
    List<Integer> crowded(List<Integer> replicas) {
        long allowed = allowed(replicas.size());
        return replicas.stream()
                .filter(router -> beside(router, replicas) > allowed)
                .toList();
    }

    /** The most replicas that a zone should hold: a minority, or else as few as the routers in use allow. */
    int allowed(int replicas) {
        List<Integer> active = new Placement(0, routers, List.of()).active();
        Collection<Long> sizes = active.stream()
                .collect(Collectors.groupingBy(this::keyOf, Collectors.counting()))
                .values();
        return IntStream.range(replicas / 2, replicas)
                .filter(most ->
                        sizes.stream().mapToLong(size -> Math.min(size, most)).sum() >= replicas)
                .findFirst()
                .orElse(replicas);
    }

    /** How many of the replicas are in the router's zone. */
    long beside(int router, List<Integer> replicas) {
        return replicas.stream()
                .filter(other -> keyOf(other).equals(keyOf(router)))
                .count();
    }

    private String keyOf(int router) {
        String zone = routers.get(router).zone();
        return zone.isEmpty() ? "router " + router : zone;
    }

    private Optional<String> warning(Placement placement, String zone) {
        List<Integer> exposed = IntStream.range(0, placement.shards().size())
                .boxed()
                .filter(shard -> 2
                                * placement.replicasOf(shard).stream()
                                        .map(this::keyOf)
                                        .filter(zone::equals)
                                        .count()
                        > placement.replicasOf(shard).size())
                .toList();
        boolean avoidable = exposed.stream()
                .map(placement::replicasOf)
                .allMatch(replicas -> 2 * allowed(replicas.size()) < replicas.size());
        return exposed.isEmpty()
                ? Optional.empty()
                : Optional.of(NextStep.after(
                        "zone " + zone + " holds a majority of shards " + exposed + ", so losing it would stop them",
                        avoidable
                                ? "run 'crossvenue admin zones', and let the moves end"
                                : "add routers, so that three zones can each hold a minority"));
    }
}
