package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.VirtualHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Real replicas, and a script in the place of router 0, which leads until it is killed. */
class ImpostorTest {
    /** Above any that the real replicas reach by themselves. */
    private static final int TERM = 1_000_000_000;

    private static final long NEWEST_GENERATION = 1L << 61;
    private static final Duration BEAT = Options.DEFAULT.electionTimeout().dividedBy(ReplicaGroup.BEATS_IN_TIMEOUT);

    private final Cluster cluster = Cluster.running(3);

    @Test
    void anEarlierGenerationGetsNoVoteAndNoAcknowledgement() {
        cluster.host(0).kill();

        List<ReplicaMessage> heard = say(
                1,
                new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, TERM, new Position(TERM - 1, 1000)));

        assertThat(heard).singleElement().isInstanceOf(ReplicaMessage.Greeting.class);
        assertThat(cluster.status(1).term()).isLessThan(TERM);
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
                        new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, TERM, Position.START)))
                .contains(new ReplicaMessage.Vote(false, TERM, false));

        cluster.start(2);

        assertThat(cluster.commitsAnything()).isTrue();
    }

    /** Replicas that heard different orders of succession each think themselves first, and answer a request with one. */
    @Test
    void aRivalThatAnswersEachPreVoteWithItsOwnIsAskedAgainOnceABeat() {
        List.of(0, 2).forEach(router -> cluster.host(router).kill());
        Impostor rival = new Impostor(1, NEWEST_GENERATION);
        rival.echoes = message -> message instanceof ReplicaMessage.RequestVote;
        assertThat(cluster.world.runUntil(() -> rival.count(rival.echoes) > 0, Duration.ofSeconds(1)))
                .isTrue();

        cluster.world.runFor(BEAT.multipliedBy(5).dividedBy(2));

        assertThat(rival.count(rival.echoes)).as("requests in three beats").isEqualTo(6);
    }

    /** Each of the three entries fills a message. */
    @Test
    void aFollowerThatIsFarBehindGetsTwoMessagesAndMoreWhenItAnswers() {
        cluster.host(0).kill();
        Impostor behind = new Impostor(cluster.leader(), NEWEST_GENERATION);
        cluster.world.runFor(BEAT);
        cluster.commit(3, 270_000).world.runFor(BEAT.dividedBy(5));
        ReplicaMessage.Append probe = behind.lastAppend();
        long held = probe.base().index();

        assertThat(messagesAfter(behind, new ReplicaMessage.Appended(probe.term(), held, 0, probe.flow())))
                .isEqualTo(2);
        assertThat(messagesAfter(behind, new ReplicaMessage.Appended(probe.term(), held + 1, 0, probe.flow())))
                .isEqualTo(3);
    }

    /** Counts the messages with entries that the follower has had by then. */
    private long messagesAfter(Impostor follower, ReplicaMessage answer) {
        follower.send(answer);
        cluster.world.runFor(Duration.ofMillis(3));
        return follower.count(message -> message instanceof ReplicaMessage.Append append
                && !append.entries().isEmpty());
    }

    /** Says this to router 1, and returns what it answers. */
    private List<ReplicaMessage> say(long generation, ReplicaMessage message) {
        Impostor impostor = new Impostor(1, generation, message);
        cluster.world.runFor(Duration.ofMillis(10));
        impostor.host.kill();
        return impostor.heard;
    }

    private final class Impostor implements Link.Handler {
        final VirtualHost host = cluster.machine(0).start();
        final List<ReplicaMessage> heard = new ArrayList<>();
        Predicate<ReplicaMessage> echoes = message -> false;

        private final Loop loop = host.newLoop("impostor");
        private final List<ReplicaMessage> opening = new ArrayList<>();
        private Link link;

        Impostor(int router, long generation, ReplicaMessage... first) {
            opening.add(new ReplicaMessage.Greeting(generation, 0, 3));
            opening.addAll(List.of(first));
            PeerPort port = Cluster.barePort(host, cluster.membership(0, cluster.machine(0)), Cluster.IDENTITY);
            loop.execute(() -> port.dial(router, "replication/raft/0", loop, this));
        }

        void send(ReplicaMessage message) {
            loop.execute(() -> link.send(MessageCodec.encode(message)));
        }

        long count(Predicate<ReplicaMessage> which) {
            return heard.stream().filter(which).count();
        }

        ReplicaMessage.Append lastAppend() {
            return heard.stream()
                    .filter(ReplicaMessage.Append.class::isInstance)
                    .map(ReplicaMessage.Append.class::cast)
                    .reduce((earlier, later) -> later)
                    .orElseThrow();
        }

        @Override
        public void opened(Link opened) {
            link = opened;
            opening.forEach(this::send);
        }

        @Override
        public void received(byte[] frame) {
            ReplicaMessage message = MessageCodec.decode(frame);
            heard.add(message);
            if (echoes.test(message)) {
                send(message);
            }
        }

        @Override
        public void closed() {}
    }
}
