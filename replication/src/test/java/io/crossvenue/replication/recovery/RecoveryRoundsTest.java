package io.crossvenue.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.Snapshot;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.peer.PeerPort;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Router 0 recovers against two scripted peers, for the races that random faults hardly ever hit. */
class RecoveryRoundsTest {
    private static final List<Address> ROUTERS =
            List.of(new Address("n0", 1), new Address("n1", 1), new Address("n2", 1));
    private static final HardState KNOWN = new HardState(7, HardState.NO_VOTE, List.of(0L, 0L, 0L));
    private static final DurableState IDLE = durableState(KNOWN, Position.START);

    private final World world = new World(1);
    private final List<ReplicaCopy> chosen = new ArrayList<>();
    private Recovery recovery;

    @Test
    void itTakesTheHighestTermAndCountsItsVoteThereAsSpent() {
        peer(1, question -> IDLE);
        peer(2, question -> durableState(KNOWN.withVote(9, HardState.NO_VOTE), Position.START));

        recover();

        assertThat(chosen)
                .singleElement()
                .extracting(copy -> copy.log().hardState())
                .extracting(HardState::term, HardState::vote)
                .containsExactly(9, 0);
    }

    @Test
    void anEntryThatCommitsWhileItsEarlierLifeIsBeingShutOutIsStillFound() {
        int[] claimsSeen = {0};
        peer(
                1,
                question ->
                        question.claim() > 0 && ++claimsSeen[0] > 1 ? durableState(KNOWN, new Position(7, 1)) : IDLE);
        peer(2, question -> IDLE);

        recover();

        assertThat(chosen).isEmpty();
        assertThat(recovery.waitingFor()).isEqualTo("a copy of the log of router 1");
    }

    @Test
    void aPeerThatIsReplacedBetweenTheLastTwoRoundsIsAskedTwice() {
        List<RecoveryRequest> askedOfSuccessor = new ArrayList<>();
        int[] claimsSeen = {0};
        VirtualHost[] first = new VirtualHost[1];
        peer(1, question -> IDLE);
        first[0] = peer(2, question -> {
            if (question.claim() > 0 && ++claimsSeen[0] > 1) {
                first[0].kill();
                world.schedule(
                        0,
                        () -> peer(2, next -> {
                            askedOfSuccessor.add(next);
                            return IDLE;
                        }));
            }
            return IDLE;
        });

        recover();

        assertThat(chosen).hasSize(1);
        assertThat(askedOfSuccessor).hasSize(2);
    }

    @Test
    void anAnswerFromAnEarlierLifeOfAPeerDoesNotCount() {
        peer(1, question -> durableState(KNOWN.withGeneration(2, 5), Position.START));
        peer(2, question -> IDLE);

        recover();

        assertThat(chosen).isEmpty();
        assertThat(recovery.waitingFor()).startsWith("routers [2]");
        assertThat(recovery.hasPromised()).isTrue();
    }

    private static DurableState durableState(HardState hardState, Position last) {
        return new DurableState(
                0, hardState, last, StoredLog.Condition.INTACT, Position.START, 0, DurableState.Phase.VOTING);
    }

    private VirtualHost peer(int router, Function<RecoveryRequest, DurableState> script) {
        ReplicaGroup group = group(router);
        RecoveryResponder.serve(group, port(group), (from, question, reply) -> reply.accept(script.apply(question)));
        return (VirtualHost) group.host();
    }

    private void recover() {
        ReplicaGroup group = group(0);
        PeerPort port = port(group);
        LogFormat format = new LogFormat("TESTTEST", 0, 3);
        CopyClient copies = new CopyClient(group, port, format, new DiskWorker(group.host(), group.loop(), "files"));
        StoredLog empty =
                new StoredLog(new ReplicaCopy(Snapshot.NONE, format.emptyLog()), 0, StoredLog.Condition.EMPTY);
        Witness none = new Witness(group.host().memory(), Path.of("/shm"), Cluster.IDENTITY, 0, 0);
        recovery = new Recovery(group, port, copies, empty, none, chosen::add);
        group.loop().execute(recovery::start);
        world.runFor(Duration.ofSeconds(2));
    }

    private ReplicaGroup group(int router) {
        VirtualHost host = world.machine("n" + router).start();
        return new ReplicaGroup(
                host,
                host.newLoop("shard"),
                new Membership(router, ROUTERS, 1, 3),
                0,
                ShardPlacement.atRest(List.of(0, 1, 2)),
                Options.DEFAULT);
    }

    private static PeerPort port(ReplicaGroup group) {
        return Cluster.barePort(group.host(), group.membership(), Cluster.IDENTITY);
    }
}
