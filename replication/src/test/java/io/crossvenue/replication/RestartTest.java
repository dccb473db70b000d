package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyEntrySurvivesARestartOfAllProcesses(int routers) {
        Cluster cluster = Cluster.running(routers).commit(1000);
        IntStream.range(0, routers).forEach(router -> cluster.host(router).kill());

        cluster.startAll().awaitReady().commit(10);

        assertThat(cluster.count(ReplicationEvent.REJOINED_ON_WITNESS)).isEqualTo(routers);
        assertThat(cluster.ledger(0).restores).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyEntrySurvivesAPowerCutOfAllMachines(int routers) {
        Cluster cluster = Cluster.running(routers).commit(1000);
        IntStream.range(0, routers).forEach(router -> cluster.machine(router).powerOff());

        cluster.startAll().awaitReady().commit(10);

        assertThat(cluster.count(ReplicationEvent.REJOINED_ON_WITNESS)).isZero();
    }

    @Test
    void withSyncingOffAPowerCutDoesLoseEntries() {
        Cluster cluster = new Cluster(1, 3, 1, 3, Cluster.SMALL.withSync(false))
                .startAll()
                .commit(100);
        IntStream.range(0, 3).forEach(router -> cluster.machine(router).powerOff());

        cluster.startAll().warm();

        assertThat(IntStream.range(0, 3)).allMatch(router -> cluster.ledger(router).count < 100);
    }

    @Test
    void withTwoOfThreeKilledNothingCommitsUntilOneIsRestarted() {
        Cluster cluster = Cluster.running(3);
        int survivor = cluster.leader();
        int first = cluster.follower(1);
        int second = cluster.follower(2);
        cluster.host(first).kill();
        cluster.host(second).kill();

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(survivor).waitingFor()).contains("a majority", "router " + first, "router " + second);

        cluster.start(first);
        assertThat(cluster.commitsAnything()).isTrue();
    }

    @Test
    void aFollowerThatMissedManySnapshotsFetchesOne() {
        Cluster cluster = Cluster.running(3);
        cluster.referees.get(0).snapshotBytes = 2_000_000;
        int follower = cluster.follower(1);
        cluster.host(follower).kill();
        cluster.commit(700);

        cluster.start(follower);
        cluster.awaitReady();

        assertThat(cluster.count(ReplicationEvent.SNAPSHOT_FETCHED)).isEqualTo(1);
    }

    @Test
    void theFilesDoNotGrowWithTheHistory() {
        Cluster cluster = Cluster.running(3).commit(5000);

        assertThat(cluster.machine(0).disk().files()).hasSizeLessThan(15);
    }
}
