package io.crossvenue.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Address;
import io.crossvenue.replication.Cluster;
import io.crossvenue.replication.Membership;
import io.crossvenue.replication.Options;
import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.copy.CopyServer;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.HardState;
import io.crossvenue.replication.log.LogFolder;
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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three replicas have become five. Router 3 is the heir, and scripts play the former replicas. */
class InheritanceTest {
    private static final List<Integer> FORMER = List.of(0, 1, 2);
    private static final List<Integer> GROWN = List.of(0, 1, 2, 3, 4);
    private static final LogFormat FORMAT = new LogFormat(Cluster.IDENTITY, 0, 3);
    private static final HardState KNOWN = new HardState(4, 0, List.of(10L, 11L, 12L));
    private static final Position SHORT = new Position(3, 20);
    private static final Position LONG = new Position(4, 10);

    private final World world = new World(1);
    private final List<Inheritance.Bequest> inherited = new ArrayList<>();
    private List<Integer> former = FORMER;
    private int late;

    @Test
    void itTakesTheNewestLogTheHighestTermAndEveryGeneration() {
        giver(0, SHORT, tells(KNOWN.withVote(9, 1).withGeneration(1, 21), SHORT));
        giver(2, LONG, tells(KNOWN.withGeneration(0, 20), LONG));

        inherit();

        assertThat(inherited).singleElement().satisfies(bequest -> {
            ReplicaCopy copy = bequest.copy();
            assertThat(bequest.mayGoOn()).isTrue();
            assertThat(copy.log().last()).isEqualTo(LONG);
            assertThat(copy.log().hardState()).isEqualTo(new HardState(9, 3, List.of(20L, 21L, 12L, 1L)));
        });
    }

    @Test
    void oneOfThreeIsNotEnough() {
        giver(0, LONG, tells(KNOWN, LONG));

        expectNothing();
    }

    /** It may have been restored since, and count by three again. */
    @Test
    void norIsOneThatAnsweredOnlyBeforeTheOther() {
        int[] answers = {0};
        giver(0, LONG, reply -> {
            if (answers[0]++ == 0) {
                tells(KNOWN, LONG).accept(reply);
            }
        });
        giver(2, LONG, tells(KNOWN, LONG));

        expectNothing();
    }

    @Test
    void aRankThatHasHadALifeGetsNoFirstOne() {
        giver(0, SHORT, tells(KNOWN.withGeneration(3, 30), SHORT));
        giver(2, LONG, tells(KNOWN, LONG));

        inherit();

        assertThat(inherited).extracting(Inheritance.Bequest::mayGoOn).containsExactly(false);
        assertThat(late).isOne();
    }

    @Test
    void aCopyThatEndsBeforeItsGiversWordIsRefused() {
        giver(0, SHORT, tells(KNOWN, SHORT));
        giver(2, SHORT, tells(KNOWN, LONG));

        expectNothing();
    }

    @Test
    void whatIsMeantForANewRankDoesNotPassForALeaversLife() {
        giver(0, LONG, tells(KNOWN, LONG));
        former = List.of(3, 1, 2, 0, 4);

        expectNothing();
    }

    private void expectNothing() {
        inherit();
        assertThat(inherited).isEmpty();
        assertThat(late).isOne();
    }

    private static Consumer<Consumer<DurableState>> tells(HardState hardState, Position last) {
        return reply -> reply.accept(new DurableState(
                0, hardState, last, StoredLog.Condition.INTACT, Position.START, 0, DurableState.Phase.VOTING));
    }

    private void giver(int router, Position onDisk, Consumer<Consumer<DurableState>> state) {
        ReplicaGroup group = group(router);
        PeerPort port = port(group);
        LogFolder folder = new LogFolder(group.host().disk(), Path.of("/data"), 0, FORMAT);
        folder.install(ReplicaCopy.of(new Snapshot(onDisk, new byte[] {1}), FORMAT.emptyLog()), 0);
        CopyServer.serve(group, port, folder, worker(group));
        ShardPlacement grown = group.placement();
        Bequests bequests = new Bequests(
                group, port, new Witness(group.host().memory(), Path.of("/shm"), Cluster.IDENTITY, router, 0));
        group.place(ShardPlacement.atRest(FORMER));
        bequests.beginLife();
        group.place(grown);
        bequests.offerAsVoter(state);
    }

    private void inherit() {
        ReplicaGroup group = group(3);
        PeerPort port = port(group);
        CopyClient copies = new CopyClient(group, port, FORMAT, worker(group));
        group.loop()
                .execute(() -> new Inheritance(group, port, copies, new Heir(1, 7, former), inherited::add)
                        .start(() -> late++));
        world.runFor(Duration.ofSeconds(5));
    }

    private ReplicaGroup group(int router) {
        VirtualHost host = world.machine("n" + router).start();
        List<Address> routers = IntStream.range(0, 5)
                .mapToObj(id -> new Address("n" + id, 7000))
                .toList();
        return new ReplicaGroup(
                host,
                host.newLoop("shard"),
                new Membership(router, routers, 1, 3),
                0,
                new ShardPlacement(1, GROWN, List.of(3, 4), GROWN, 0),
                Options.DEFAULT);
    }

    private static DiskWorker worker(ReplicaGroup group) {
        return new DiskWorker(group.host(), group.loop(), "files");
    }

    private static PeerPort port(ReplicaGroup group) {
        return Cluster.barePort(group.host(), group.membership(), Cluster.IDENTITY);
    }
}
