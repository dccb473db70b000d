package io.crossvenue.lab.sim;

import io.crossvenue.router.archive.OrderStore;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** When finished orders first reached an archive. The simulator sees that for itself, so it is no router's word. */
final class StoredEnds {
    /** By a shard's archive, and then by the version that it had been written through. */
    private final Map<Path, NavigableMap<Long, Long>> microsByVersion = new HashMap<>();

    void look(List<SimRouter> routers, long nowMicros) {
        routers.forEach(router -> router.stores().forEach((folder, store) -> note(folder, store, nowMicros)));
    }

    Optional<Long> storedAtMicros(int shard, long version) {
        return Optional.ofNullable(microsByVersion.get(SimRouter.archiveOf(shard)))
                .map(times -> times.ceilingEntry(version))
                .map(Map.Entry::getValue);
    }

    private void note(Path folder, OrderStore store, long nowMicros) {
        NavigableMap<Long, Long> times = microsByVersion.computeIfAbsent(folder, first -> new TreeMap<>());
        if (times.ceilingKey(store.through()) == null) {
            times.put(store.through(), nowMicros);
        }
    }
}
