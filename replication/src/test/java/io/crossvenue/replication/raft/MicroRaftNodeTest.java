package io.crossvenue.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.DurableLog;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.RaftEntry;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.Snapshot;
import io.crossvenue.replication.log.SyncTimes;
import io.crossvenue.replication.log.Witness;
import io.crossvenue.replication.raft.ReplicaMessage.VoteKind;
import io.crossvenue.virtual.Halt;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** MicroRaft catches what is thrown in the middle of its work. The replica must not go on from there. */
class MicroRaftNodeTest {
    private final World world = new World(1);
    private final VirtualHost host = world.machine("n0").start();
    private final List<Halt> halts = new ArrayList<>();
    private final MicroRaftNode node;
    /** While this is set, the log and the state machine throw. */
    private boolean broken;

    MicroRaftNodeTest() {
        world.onHalt(halts::add);
        Loop real = host.newLoop("shard");
        Loop loop = (Loop) Proxy.newProxyInstance(
                Loop.class.getClassLoader(),
                new Class<?>[] {Loop.class},
                (proxy, method, arguments) -> unlessBroken(method).invoke(real, arguments));
        List<Address> routers = IntStream.range(0, 3)
                .mapToObj(id -> new Address("n" + id, 7000))
                .toList();
        Membership membership = new Membership(0, routers, 1, 3);
        ReplicaGroup group =
                new ReplicaGroup(host, loop, membership, 0, ShardPlacement.atRest(List.of(0, 1, 2)), Options.DEFAULT);
        LogFormat format = new LogFormat("TESTTEST", 0, 3);
        LogFolder folder = new LogFolder(host.disk(), Path.of("/data"), 0, format);
        DurableLog log = new DurableLog(
                group,
                folder,
                new DiskWorker(host, loop, "files"),
                new Witness(host.memory(), Path.of("/shm"), "TESTTEST", 0, 0),
                new SyncTimes(),
                format.emptyLog(),
                folder.install(new ReplicaCopy(Snapshot.NONE, format.emptyLog()), 0));
        Applier applier = new Applier(
                null,
                Position.START,
                (position, state) -> {},
                () -> unlessBroken(log).hardState().term());
        node = new MicroRaftNode(group, format.emptyLog(), log, applier, (router, message) -> {});
        node.start(0);
    }

    /** It would lead with no entry of its own term. */
    @Test
    void aFailureAsItTakesTheLeadHaltsTheRouter() {
        stand();
        assertHaltsIfBroken(this::win);
    }

    @Test
    void aFailureAsItStandsHaltsTheRouter() {
        assertHaltsIfBroken(this::stand);
    }

    @Test
    void aFailureAsItVotesHaltsTheRouter() {
        assertHaltsIfBroken(() -> node.handle(1, new ReplicaMessage.RequestVote(VoteKind.HANDOVER, 1, Position.START)));
    }

    @Test
    void aFailureAsItFollowsHaltsTheRouter() {
        node.handle(1, new ReplicaMessage.Append(1, Position.START, 0, 0, 0, List.of()));
        List<RaftEntry> entries = List.of(new RaftEntry(1, new byte[1]));
        assertHaltsIfBroken(() -> node.handle(1, new ReplicaMessage.Append(1, Position.START, 0, 0, 0, entries)));
    }

    @Test
    void aFailureAsItProposesHaltsTheRouter() {
        stand();
        win();
        assertHaltsIfBroken(() -> node.append(new byte[1]));
    }

    @Test
    void aPlainRefusalHaltsNothing() {
        assertThat(node.append(new byte[1])).isFalse();
        stand();
        win();
        assertThat(node.confirm(() -> {})).as("before its first commit").isFalse();
        assertThat(node.append(new byte[1])).isTrue();
        assertThat(host.alive()).isTrue();
    }

    private void stand() {
        node.canvass();
        node.handle(1, new ReplicaMessage.Vote(true, 1, true));
    }

    private void win() {
        node.handle(1, new ReplicaMessage.Vote(false, 1, true));
    }

    private void assertHaltsIfBroken(Runnable step) {
        world.runFor(Duration.ofSeconds(1));
        broken = true;
        Throwable unwinding = catchThrowable(step::run);
        broken = false;
        world.runFor(Duration.ofSeconds(1));

        assertThat(halts).as("with %s thrown", unwinding).hasSize(1);
        assertThat(halts.get(0).why()).contains("Raft failed");
    }

    private <T> T unlessBroken(T part) {
        if (broken) {
            throw new IllegalStateException("a bug");
        }
        return part;
    }
}
