package io.crossvenue.replication.recovery;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.peer.PeerPort;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The logs that routers kept when the shard moved away from them. One may have entries that no present replica has, so a
 * recovery looks at them before it accepts a loss. The placement does not say who had the shard, so all outside it are asked.
 */
final class FormerLogs {
    private final ReplicaGroup group;
    private final PeerPort port;
    private final CopyClient copies;
    private final Set<Integer> asking = new HashSet<>();
    private final Set<Integer> failed = new HashSet<>();
    private final Map<Integer, ReplicaCopy> logs = new TreeMap<>();

    FormerLogs(ReplicaGroup group, PeerPort port, CopyClient copies) {
        this.group = group;
        this.port = port;
        this.copies = copies;
    }

    /** Asks each router that has not answered, unless it is being asked. Returns those routers. */
    List<Integer> askTheUnheard() {
        List<Integer> unheard = port.placement().get().inUse().stream()
                .filter(router ->
                        group.placement().epoch() > 0 && group.rankOf(router) < 0 && !logs.containsKey(router))
                .toList();
        for (int router : unheard) {
            if (asking.add(router)) {
                copies.fetchFormer(router, copy -> {
                    asking.remove(router);
                    copy.ifPresentOrElse(log -> logs.put(router, log), () -> failed.add(router));
                });
            }
        }
        return unheard;
    }

    /** Whether the first request to this router is still under way. */
    boolean isOnItsWay(int router) {
        return asking.contains(router) && !failed.contains(router);
    }

    Optional<ReplicaCopy> newestOf(Predicate<Integer> routers) {
        return logs.entrySet().stream()
                .filter(log -> routers.test(log.getKey()))
                .map(Map.Entry::getValue)
                .max(Comparator.comparing(copy -> copy.log().last()));
    }
}
