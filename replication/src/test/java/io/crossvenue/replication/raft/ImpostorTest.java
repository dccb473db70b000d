package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.VirtualHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Real replicas, and a script in the place of router 0, which leads until it is killed. */
class ImpostorTest {
    private static final long NEWEST_GENERATION = 1L << 61;

    private final Cluster cluster = Cluster.running(3);

    @Test
    void anEarlierGenerationGetsNoVoteAndNoAcknowledgement() {
        cluster.host(0).kill();

        List<ReplicaMessage> heard =
                say(1, new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, 50, new Position(49, 1000)));

        assertThat(heard).singleElement().isInstanceOf(ReplicaMessage.Greeting.class);
        assertThat(cluster.status(1).term()).isLessThan(50);
    }

    @Test
    void theNewestLogWinsEvenIfItsTermHasFallenBehind() {
        cluster.host(1).kill();
        cluster.commit(10);
        List.of(0, 2).forEach(router -> cluster.host(router).kill());
        cluster.start(1);
        cluster.warm();
        assertThat(say(
                        NEWEST_GENERATION,
                        new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, 50, Position.START)))
                .contains(new ReplicaMessage.Vote(false, 50, false));

        cluster.start(2);

        assertThat(cluster.commitsAnything()).isTrue();
    }

    /** Says this to router 1, and returns what it answers. */
    private List<ReplicaMessage> say(long generation, ReplicaMessage message) {
        VirtualHost host = cluster.machine(0).start();
        Loop loop = host.newLoop("impostor");
        PeerPort port = Cluster.barePort(host, cluster.membership(0, cluster.machine(0)), Cluster.IDENTITY);
        List<ReplicaMessage> heard = new ArrayList<>();
        loop.execute(() -> port.dial(1, "replication/raft/0", loop, new Link.Handler() {
            @Override
            public void opened(Link link) {
                link.send(MessageCodec.encode(new ReplicaMessage.Greeting(generation, 0)));
                link.send(MessageCodec.encode(message));
            }

            @Override
            public void received(byte[] frame) {
                heard.add(MessageCodec.decode(frame));
            }

            @Override
            public void closed() {}
        }));
        cluster.world.runFor(Duration.ofMillis(10));
        host.kill();
        return heard;
    }
}
