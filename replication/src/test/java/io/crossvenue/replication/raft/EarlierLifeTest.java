package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.log.LossWarnings;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.peer.Link;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.VirtualHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 4 of five is real. Scripts play lives of the others, whose votes and ballots must not be mixed up. */
class EarlierLifeTest {
    /** Above any that the real replicas reach by themselves. */
    private static final int TERM = 1_000_000_000;

    private static final int REAL = 4;
    private static final long EARLIER = 1L << 60;
    private static final long LATER = 1L << 61;
    private static final ReplicaMessage LONG_LOG =
            new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, TERM, new Position(TERM - 1, 1000));
    private static final ReplicaMessage SHORT_LOG =
            new ReplicaMessage.RequestVote(ReplicaMessage.VoteKind.HANDOVER, TERM, Position.START);
    private static final ReplicaMessage GRANTED = new ReplicaMessage.Vote(false, TERM, true);

    private final Cluster cluster = Cluster.running(5).warm();

    @BeforeEach
    void leaveOne() {
        List.of(0, 1, 2, 3).forEach(router -> cluster.host(router).kill());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCandidateCountsNoVoteOfALifeThatAnotherVoterKnowsToBeOver(boolean superseded) {
        Life first = new Life(0, EARLIER);
        Life second = new Life(1, EARLIER);
        int trialTerm = first.awaitBallot(ReplicaMessage.VoteKind.PRE_VOTE);
        List.of(first, second).forEach(voter -> voter.say(new ReplicaMessage.Vote(true, trialTerm, true)));
        int term = first.awaitBallot(ReplicaMessage.VoteKind.ELECTION);

        first.say(new ReplicaMessage.Vote(false, term, true));
        second.say(new ReplicaMessage.Known(
                List.of(superseded ? LATER : EARLIER, EARLIER, 0L, 0L, 0L), LossWarnings.NONE));
        second.say(new ReplicaMessage.Vote(false, term, true));

        assertThat(cluster.status(REAL).role()).isEqualTo(superseded ? "follower" : "leader");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoteForOneLifesLogIsNotRepeatedToTheNext(boolean voterRestarts) {
        Life earlier = new Life(0, EARLIER);
        earlier.say(LONG_LOG);
        assertThat(earlier.heard).contains(GRANTED);
        earlier.host.kill();
        if (voterRestarts) {
            new Life(0, LATER).host.kill();
            cluster.host(REAL).kill();
            cluster.start(REAL);
            cluster.world.runFor(Duration.ofMillis(100));
        }

        Life later = new Life(0, LATER);
        later.say(SHORT_LOG);

        assertThat(later.heard)
                .contains(new ReplicaMessage.Vote(false, TERM, false))
                .doesNotContain(GRANTED);
    }

    @Test
    void aVoteThatWaitedForTheDiskDoesNotGoToTheNextLife() {
        cluster.machine(REAL).disk().setSyncDelay(Delay.micros(300_000, 300_001));
        Life earlier = new Life(0, EARLIER);
        earlier.say(LONG_LOG);
        earlier.host.kill();

        Life later = new Life(0, LATER);
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(cluster.status(REAL).term()).isEqualTo(TERM);
        assertThat(later.heard).isNotEmpty().doesNotContain(GRANTED);
    }

    @Test
    void aVoterTellsOfANewLifeBeforeItVotes() {
        Life candidate = new Life(1, EARLIER);
        new Life(0, LATER);

        candidate.say(LONG_LOG);

        assertThat(candidate.heard.subList(0, candidate.heard.indexOf(GRANTED)))
                .anyMatch(message -> message instanceof ReplicaMessage.Known known
                        && known.generations().get(0) == LATER);
    }

    /** MicroRaft still has the old vote in memory, and must not store it again when it stands down. */
    @Test
    void aWithdrawnVoteStaysWithdrawnWhenTheVoterLosesALeaderInThatTerm() {
        Life earlier = new Life(0, EARLIER);
        earlier.say(LONG_LOG);
        earlier.host.kill();
        Life later = new Life(0, LATER);
        Life leader = new Life(1, EARLIER);
        leader.say(new ReplicaMessage.Append(TERM, Position.START, 0, 0, 1, List.of()));
        leader.host.kill();
        cluster.world.runFor(Duration.ofMillis(5));

        later.say(SHORT_LOG);

        assertThat(later.heard)
                .contains(new ReplicaMessage.Vote(false, TERM, false))
                .doesNotContain(GRANTED);
    }

    /** Its log may hold an entry that was committed on its word, so it gives that up only for a newer log. */
    @ParameterizedTest
    @ValueSource(ints = {TERM - 2, TERM})
    void aRelayedLogIsTakenOnlyIfItIsNewer(int term) {
        Life voter = new Life(1, EARLIER);
        new Life(2, EARLIER);
        Position base = voter.awaitLog();
        RaftEntry held = new RaftEntry(TERM - 1, new byte[0]);
        voter.say(new ReplicaMessage.LogTail(base, 0, List.of(held)));
        assertThat(voter.awaitLog()).isEqualTo(new Position(TERM - 1, base.index() + 1));

        RaftEntry other = new RaftEntry(term, new byte[0]);
        voter.say(new ReplicaMessage.LogTail(base, 0, List.of(other, other)));

        assertThat(voter.awaitLog())
                .isEqualTo(
                        term > TERM - 1
                                ? new Position(term, base.index() + 2)
                                : new Position(TERM - 1, base.index() + 1));
        assertThat(voter.heard).noneMatch(ReplicaMessage.Appended.class::isInstance);
    }

    private final class Life implements Link.Handler {
        final List<ReplicaMessage> heard = new ArrayList<>();
        final VirtualHost host;
        private final Loop loop;
        private Link link;

        Life(int router, long generation) {
            host = cluster.machine(router).start();
            loop = host.newLoop("script");
            PeerPort port =
                    Cluster.barePort(host, cluster.membership(router, cluster.machine(router)), Cluster.IDENTITY);
            loop.execute(() -> port.dial(REAL, "replication/raft/0", loop, this));
            assertThat(cluster.world.runUntil(() -> link != null, Duration.ofSeconds(1)))
                    .isTrue();
            say(new ReplicaMessage.Greeting(generation, 0, 5));
        }

        void say(ReplicaMessage message) {
            loop.execute(() -> link.send(MessageCodec.encode(message)));
            cluster.world.runFor(Duration.ofMillis(5));
        }

        int awaitBallot(ReplicaMessage.VoteKind kind) {
            cluster.world.runUntil(() -> termOf(kind) > 0, Duration.ofSeconds(5));
            return termOf(kind);
        }

        /** Where the real router's log ends, by its next request for a vote. */
        Position awaitLog() {
            int known = heard.size();
            cluster.world.runUntil(
                    () -> heard.size() > known && heard.get(heard.size() - 1) instanceof ReplicaMessage.RequestVote,
                    Duration.ofSeconds(5));
            return ((ReplicaMessage.RequestVote) heard.get(heard.size() - 1)).last();
        }

        private int termOf(ReplicaMessage.VoteKind kind) {
            return heard.stream()
                    .mapToInt(message -> message instanceof ReplicaMessage.RequestVote request && request.kind() == kind
                            ? request.term()
                            : 0)
                    .max()
                    .orElse(0);
        }

        @Override
        public void opened(Link opened) {
            link = opened;
        }

        @Override
        public void received(byte[] frame) {
            heard.add(MessageCodec.decode(frame));
        }

        @Override
        public void closed() {}
    }
}
