package io.crossvenue.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CopyClientTest {
    private static final long GIB = 1L << 30;
    private final World world = new World(1);
    private long sent;
    private boolean closed;

    /** It stops short of the end, which would take three times the memory. */
    @Test
    void aCopyGoesOnPastAGibibyte() {
        assumeThat(Runtime.getRuntime().maxMemory()).isGreaterThan(3 * GIB);
        ReplicaGroup giver = group(0);
        port(giver).serve(giver.service(CopyServer.SERVICE), giver.loop(), EndlessCopy::new);
        ReplicaGroup taker = group(1);
        CopyClient client = new CopyClient(
                taker,
                port(taker),
                new LogFormat(Cluster.IDENTITY, 0, 3),
                new DiskWorker(taker.host(), taker.loop(), "files"));

        taker.loop().execute(() -> client.fetch(0, true, copy -> {}));
        world.runUntil(() -> closed || sent > GIB + GIB / 16, Duration.ofMinutes(10));

        assertThat(sent).isGreaterThan(GIB + GIB / 16);
    }

    private ReplicaGroup group(int router) {
        VirtualHost host = world.machine("n" + router).start();
        List<Address> routers = IntStream.range(0, 3)
                .mapToObj(id -> new Address("n" + id, 7000))
                .toList();
        return new ReplicaGroup(
                host,
                host.newLoop("shard"),
                new Membership(router, routers, 1, 3),
                0,
                ShardPlacement.atRest(List.of(0, 1, 2)),
                Options.DEFAULT);
    }

    private static PeerPort port(ReplicaGroup group) {
        return Cluster.barePort(group.host(), group.membership(), Cluster.IDENTITY);
    }

    private final class EndlessCopy implements Link.Handler {
        private final byte[] piece = new byte[512 << 10];
        private Link link;

        @Override
        public void opened(Link opened) {
            link = opened;
        }

        @Override
        public void received(byte[] frame) {
            sent += piece.length;
            link.send(piece);
        }

        @Override
        public void closed() {
            closed = true;
        }
    }
}
