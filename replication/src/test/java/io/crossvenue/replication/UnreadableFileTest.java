package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file whose reads keep failing counts as damaged, if there are peers to copy from. */
class UnreadableFileTest {
    @ParameterizedTest
    @CsvSource({".log, false", ".log, true", "snapshot, false", "snapshot, true"})
    void aReplicaThatCannotReadAFileAtItsStartIsRefilled(String name, boolean rebooted) {
        Cluster cluster = Cluster.running(3).commit(500).awaitReady();
        int sick = cluster.follower(1);
        cluster.host(sick).kill();
        if (rebooted) {
            cluster.machine(sick).powerOff();
        }
        setUnreadable(cluster, sick, name, true);

        cluster.start(sick);
        cluster.awaitReady().host(cluster.leader()).kill();
        cluster.commit(10).awaitReady();

        cluster.host(sick).kill();
        cluster.start(sick);
        cluster.awaitReady();
        assertThat(cluster.count(ReplicationEvent.LOG_DAMAGED))
                .as("at the first start only")
                .isOne();
    }

    /** Without its last segment the log looks whole, and it and the stale replica would agree on too little. */
    @Test
    void itDoesNotVoteAsIfTheUnreadEntriesHadNeverBeenWritten() {
        Cluster cluster = Cluster.running(3).awaitReady();
        int leader = cluster.leader();
        int sick = cluster.follower(1);
        int stale = cluster.follower(2);
        cluster.host(stale).kill();
        cluster.commit(100);
        List.of(leader, sick).forEach(router -> cluster.machine(router).powerOff());
        setUnreadable(cluster, sick, ".log", true);

        List.of(sick, stale).forEach(cluster::start);
        cluster.world.runFor(Duration.ofSeconds(10));
        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.count(ReplicationEvent.LOG_DAMAGED)).isOne();

        cluster.start(leader);
        cluster.commit(10).awaitReady();
    }

    @Test
    void runningReplicasThatCannotReadTheirSnapshotsWriteOthersForAPeer() {
        Cluster cluster = Cluster.running(3);
        int behind = cluster.follower(1);
        cluster.host(behind).kill();
        cluster.commit(1_000).world.runFor(Duration.ofSeconds(1));
        Placement.without(List.of(0, 1, 2), behind).forEach(router -> setUnreadable(cluster, router, "snapshot", true));

        cluster.start(behind);

        cluster.awaitReady();
        assertThat(cluster.count(ReplicationEvent.LOG_DAMAGED)).isPositive();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void nothingIsGivenUpForAnErrorThatPassesOrByALoneReplica(int routers) {
        Cluster cluster = Cluster.running(routers).awaitReady();
        cluster.host(0).kill();
        setUnreadable(cluster, 0, ".log", true);
        cluster.start(0);
        cluster.world.runFor(Duration.ofSeconds(routers == 1 ? 60 : 2));
        assertThat(cluster.status(0).waitingFor()).contains("Input/output error");

        setUnreadable(cluster, 0, ".log", false);

        cluster.commit(10).awaitReady();
        assertThat(cluster.count(ReplicationEvent.LOG_DAMAGED)).isZero();
    }

    private static void setUnreadable(Cluster cluster, int router, String ending, boolean unreadable) {
        Storage disk = cluster.machine(router).disk();
        Path newest = disk.files().stream()
                .filter(file -> file.toString().endsWith(ending))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        disk.setUnreadable(newest, unreadable);
    }
}
