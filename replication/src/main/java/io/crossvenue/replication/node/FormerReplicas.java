package io.crossvenue.replication.node;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.copy.CopyServer;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.peer.PeerPort;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serves this router's last log of each shard that has moved and is not here. It answers even if it never had the shard, so
 * that a recovery can tell a router that has nothing from one that has not been heard.
 */
final class FormerReplicas {
    private final PeerPort port;
    private final IntFunction<LogFolder> lastFolderOf;
    private final Map<Integer, Served> served = new HashMap<>();
    private @Nullable DiskWorker reader;

    private record Served(long epoch, String service) {}

    FormerReplicas(PeerPort port, IntFunction<LogFolder> lastFolderOf) {
        this.port = port;
        this.lastFolderOf = lastFolderOf;
    }

    /** Call it for each shard whenever the placement may have changed, on the group's loop. */
    void place(ReplicaGroup group) {
        int shard = group.shard();
        long epoch = group.placement().epoch();
        Served before = served.get(shard);
        if (before != null && before.epoch == epoch) {
            return;
        }
        if (before != null) {
            port.withdraw(before.service);
            served.remove(shard);
        }
        if (epoch > 0 && group.rank() < 0) {
            if (reader == null) {
                reader = new DiskWorker(group.host(), group.loop(), "former-logs");
            }
            String service = CopyServer.serveFormer(group, port, () -> lastFolderOf.apply(shard), reader);
            served.put(shard, new Served(epoch, service));
        }
    }
}
