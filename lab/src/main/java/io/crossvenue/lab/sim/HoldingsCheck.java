package io.crossvenue.lab.sim;

import io.crossvenue.core.order.Holding;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.router.archive.OrderStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Checks that archives which have stored the same orders have the same holdings. Each store says whose holdings it has,
 * so the check costs what was traded, and still finds a holding that no order explains.
 */
final class HoldingsCheck {
    private final Map<Archive, Map<Holder, Holding>> firstSeen = new HashMap<>();

    private record Archive(Path folder, long through) {}

    private record Holder(String trader, String contract) {}

    /** For an archive that is not being copied. Holdings outlast the orders that they count. */
    void inspect(String router, Path folder, OrderStore store, Violations violations) {
        Archive archive = new Archive(folder, store.through());
        Map<Holder, Holding> held = new LinkedHashMap<>();
        store.holders((trader, contract) ->
                held.computeIfAbsent(new Holder(trader, contract), unused -> store.holding(trader, contract)));
        Map<Holder, Holding> first = firstSeen.computeIfAbsent(archive, unused -> held);
        Holding nothing = new Holding(0, archive.through);
        Stream.concat(first.keySet().stream(), held.keySet().stream())
                .distinct()
                .forEach(holder -> {
                    Holding here = store.holding(holder.trader, holder.contract);
                    Holding there = first.getOrDefault(holder, nothing);
                    if (!here.equals(there)) {
                        violations.add(
                                "diverged",
                                router + " has " + here + " for " + holder + " in " + archive + ", and another had "
                                        + there);
                    }
                });
    }
}
