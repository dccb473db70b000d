package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A majority that can talk elects a leader, whichever links are cut. All times here are the simulator's. */
class PartialCutTest {
    private static final Duration SOON = Duration.ofMillis(1500);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOnlyRouterThatReachesAMajorityIsElected(boolean oldLeaderHasMore) {
        for (int seed = 0; seed < 24; seed++) {
            Cluster cluster = running(seed, 5);
            int leader = cluster.leader();
            int cutOff = cluster.follower(1 + seed % 4);
            int hub = cluster.follower(1 + (seed + 1) % 4);
            cluster.machine(cluster.follower(1 + (seed + 2) % 4)).powerOff();
            int stopped = cluster.follower(1 + (seed + 3) % 4);
            cluster.world.partition(cluster.machine(leader), cluster.machine(cutOff));
            cluster.commit(20).world.runFor(Duration.ofMillis(150L * seed));
            if (oldLeaderHasMore) {
                cluster.host(hub).kill();
                cluster.ledger(leader).propose(10);
                cluster.world.runFor(Duration.ofMillis(5));
            }
            cluster.host(stopped).pause();
            if (oldLeaderHasMore) {
                cluster.world.runFor(Duration.ofSeconds(1));
                cluster.start(hub);
            }

            assertThat(cluster.world.runUntil(() -> cluster.leader(0) == hub, SOON))
                    .as("seed %d", seed)
                    .isTrue();
            cluster.commit(20);
        }
    }

    /** With 500 entries, the others have replaced what it lacks by a snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {5, 500})
    void theOnlyRouterThatReachesAMajorityIsElectedThoughItsLogWentAnotherWay(int missed) {
        Cluster cluster = running(1, 5);
        int hub = cluster.leader();
        cluster.run(hub).replication.peers().isolate(true);
        IntStream.range(0, 9).forEach(entry -> cluster.ledger(hub).propose(10));
        cluster.commit(missed).world.runFor(Duration.ofSeconds(1));
        for (int one = 0; one < 5; one++) {
            for (int other = 0; other < 5; other++) {
                if (one != hub && other != hub && one != other) {
                    cluster.world.cut(cluster.machine(one), cluster.machine(other));
                }
            }
        }
        cluster.world.runFor(Duration.ofSeconds(3));

        cluster.run(hub).replication.peers().isolate(false);

        assertThat(cluster.world.runUntil(() -> cluster.leader(0) == hub, SOON)).isTrue();
        cluster.commit(20).awaitReady();
    }

    @Test
    void aFollowerThatIsCutFromItsLeaderNamesTheLinkAndDisturbsNoOne() {
        Cluster cluster = running(1, 3);
        int leader = cluster.leader();
        int follower = cluster.follower(1);

        cluster.world.partition(cluster.machine(leader), cluster.machine(follower));
        cluster.warm().commit(20);

        assertThat(cluster.status(follower).waitingFor())
                .contains("there is no link to router " + leader + " at n" + leader, "mend the network");
        assertThat(cluster.referees.get(0).terms).hasSize(1);
    }

    private static Cluster running(int seed, int routers) {
        return new Cluster(seed, routers, 1, routers, Cluster.SMALL)
                .startAll()
                .warm()
                .commit(20);
    }
}
