package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.LogFormat;
import io.crossvenue.replication.log.StoredLog;
import io.crossvenue.replication.log.WholeFiles;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Storage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that may have forgotten catches up before it votes. */
class RecoveryTest {
    private final Cluster cluster = Cluster.running(3);
    private final int leader = cluster.leader();
    private final int forgetful = cluster.follower(1);
    private final int stale = cluster.follower(2);
    private final Storage disk = cluster.machine(forgetful).disk();

    enum Loss {
        OLD_DISK,
        OLD_DISK_AND_REBOOT,
        EMPTY_DISK,
        DAMAGED_LOG
    }

    /** If it voted too soon, it and the stale replica would make a majority that has never seen the last entries. */
    @ParameterizedTest
    @EnumSource
    void entriesOnTwoDisksSurviveTheLossOfOneWhileTheOtherIsDown(Loss loss) {
        commitOnTwoDisksThenLoseOne(loss);

        cluster.start(forgetful);
        cluster.start(stale);
        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(forgetful).role()).isEqualTo("recovering");
        assertThat(cluster.status(forgetful).waitingFor()).startsWith("an answer from router " + leader);

        cluster.start(leader);
        cluster.await(() -> !cluster.status(forgetful).role().equals("recovering"));
        cluster.host(leader).kill();
        cluster.commit(10).awaitReady();
    }

    @Test
    void aReplicaStaysOutWhileItsWitnessIsAheadOfEveryLogUntilTheOperatorAcceptsTheLoss() {
        commitOnTwoDisksThenLoseOne(Loss.OLD_DISK);
        cluster.start(forgetful);
        cluster.start(stale);
        cluster.vouch(forgetful, leader);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(forgetful).waitingFor()).contains("which this router once synced");

        cluster.referees.get(0).forgive(50);
        cluster.vouch(forgetful, forgetful);
        assertThat(cluster.commitsAnything()).isTrue();
    }

    /** The log still reaches the witness, so only the damage shows that something is gone. */
    @Test
    void aWitnessDoesNotVouchForALogWhoseSnapshotIsDamaged() {
        cluster.commit(1_000).awaitReady().host(forgetful).kill();
        cluster.host(stale).kill();
        disk.corrupt(Cluster.DATA.resolve("shard-0/raft/snapshot"));

        cluster.start(forgetful);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(forgetful).waitingFor()).startsWith("an answer from router " + stale);
        cluster.start(stale);
        cluster.commit(10).awaitReady();
    }

    @Test
    void aRebootedReplicaWaitsForAllTheOthersUnlessTheOperatorVouches() {
        cluster.awaitReady().machine(leader).powerOff();
        cluster.machine(forgetful).powerOff();
        cluster.start(forgetful);
        assertThat(cluster.commitsAnything()).isFalse();

        cluster.vouch(forgetful, leader);

        assertThat(cluster.commitsAnything()).isTrue();
    }

    @Test
    void oneVouchServesAPeerWhoseDiskIsEmpty() {
        cluster.awaitReady().machine(leader).powerOff();
        cluster.machine(stale).powerOff();
        wipe(forgetful);
        List.of(forgetful, stale).forEach(cluster::start);

        cluster.vouch(stale, leader);

        cluster.commit(10).awaitReady();
    }

    @Test
    void aVouchThatWasNotNeededInTimeLapses() {
        List.of(leader, forgetful, stale)
                .forEach(router -> cluster.machine(router).powerOff());
        cluster.start(forgetful);
        cluster.vouch(forgetful, leader);
        cluster.world.runFor(Duration.ofMinutes(3));

        cluster.start(stale);

        assertThat(cluster.commitsAnything()).isFalse();
        cluster.vouch(forgetful, leader);
        assertThat(cluster.commitsAnything()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSnapshotThatIsDamagedUnderARunningReplicaIsWrittenAgainForAPeerThatNeedsIt(boolean emptied) {
        cluster.host(forgetful).kill();
        cluster.commit(1_000).world.runFor(Duration.ofSeconds(1));
        List.of(leader, stale)
                .forEach(router ->
                        cluster.machine(router).disk().corrupt(Cluster.DATA.resolve("shard-0/raft/snapshot")));
        if (emptied) {
            wipe(forgetful);
        }

        cluster.start(forgetful);

        cluster.awaitReady();
    }

    @Test
    void aLogThatIsDamagedUnderBothRunningReplicasKeepsNoThirdOut() {
        cluster.machine(forgetful).powerOff();
        cluster.commit(5).world.runFor(Duration.ofSeconds(1));
        for (int router : List.of(leader, stale)) {
            Path newest = cluster.machine(router).disk().files().stream()
                    .filter(file -> file.startsWith(Cluster.DATA.resolve("shard-0"))
                            && file.toString().endsWith(".log"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            cluster.host(router)
                    .disk()
                    .open(newest)
                    .write(ByteBuffer.allocate(8).putLong(0, -1), 20);
        }

        cluster.start(forgetful);

        cluster.awaitReady();
        assertThat(cluster.world.countsByEvent()).containsKey(ReplicationEvent.LOG_DAMAGED);
        cluster.commit(3).world.runFor(Duration.ofSeconds(1));

        assertThat(Stream.of(leader, stale)
                        .map(router -> new LogFolder(
                                        cluster.host(router).disk(),
                                        Cluster.DATA,
                                        0,
                                        new LogFormat(Cluster.IDENTITY, 0, 3))
                                .load(true, () -> {})
                                .condition()))
                .as("the folder that was copied is whole again")
                .contains(StoredLog.Condition.INTACT);
    }

    @Test
    void anIdentityFileWithAnyByteChangedIsLearnedAgainFromThePeers() {
        cluster.host(forgetful).kill();
        Storage.Image whole = disk.copy();
        Path file = Cluster.DATA.resolve("identity");
        String text = StandardCharsets.UTF_8
                .decode(WholeFiles.read(cluster.host(leader).disk(), file))
                .toString();
        for (int at = text.indexOf('\n'); at < text.length(); at += 7) {
            cluster.machine(forgetful).powerOff();
            disk.restore(whole);
            Disk own = cluster.machine(forgetful).start().disk();
            ByteBuffer bytes = WholeFiles.read(own, file);
            own.open(file).write(bytes.put(at, (byte) (bytes.get(at) ^ 1)), 0);

            cluster.start(forgetful);

            cluster.commit(1).awaitReady();
            assertThat(disk.files()).contains(Cluster.DATA.resolve("identity.damaged"));
        }
    }

    @Test
    void puttingTheRightDiskBackHalfwayThroughARecoveryDoesNoHarm() {
        cluster.awaitReady().host(forgetful).kill();
        Storage.Image right = disk.copy();
        disk.erase();
        disk.setSyncDelay(Delay.micros(50_000, 50_000));
        cluster.start(forgetful);
        cluster.await(() -> cluster.status(forgetful).waitingFor().contains("its log to be written"));
        cluster.host(forgetful).kill();

        disk.restore(right);
        cluster.start(forgetful);

        cluster.commit(10).awaitReady();
        assertThat(cluster.count(ReplicationEvent.REJOINED_ON_WITNESS)).isZero();
    }

    @Test
    void twoEmptyDisksOfThreeWaitForTheOperator() {
        List.of(forgetful, stale).forEach(this::wipe);
        List.of(forgetful, stale).forEach(cluster::start);

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(stale).waitingFor()).contains("an operator", "empty");
        assertThat(cluster.count(ReplicationEvent.TOO_MANY_DISKS_LOST)).isPositive();

        cluster.vouch(forgetful, stale);
        cluster.commit(10).awaitReady();
    }

    @Test
    void twoEmptyDisksNeedNoOperatorIfTheirWitnessesShowThatTheThirdHasEverything() {
        cluster.commit(10).awaitReady();
        for (int router : List.of(forgetful, stale)) {
            cluster.host(router).kill();
            cluster.machine(router).disk().erase();
        }
        List.of(forgetful, stale).forEach(cluster::start);

        cluster.commit(10).awaitReady();
    }

    @Test
    void twoEmptyDisksWaitIfTheirWitnessesAreAheadOfTheThird() {
        commitOnTwoDisksThenLoseOne(Loss.OLD_DISK);
        disk.erase();
        cluster.machine(leader).disk().erase();
        cluster.startAll();

        assertThat(cluster.commitsAnything()).isFalse();
    }

    @Test
    void aClusterOfEmptyDisksNeverStarts() {
        List.of(leader, forgetful, stale).forEach(this::wipe);
        cluster.startAll();

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(leader).waitingFor()).contains("only init creates a cluster");
    }

    @Test
    void noVouchingStartsAShardWhoseLogsAreAllGone() {
        for (int router = 0; router < 3; router++) {
            cluster.machine(router).powerOff();
            cluster.machine(router).start().disk().delete(Cluster.DATA.resolve("shard-0"));
        }
        cluster.startAll();
        IntStream.range(0, 3).forEach(router -> IntStream.range(0, 3).forEach(other -> cluster.vouch(router, other)));

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(leader).waitingFor()).contains("every disk is empty");
    }

    @Test
    void aRecoveredReplicaGetsNoWitnessAndNoVoteUntilItsLogIsWritten() {
        wipe(forgetful);
        cluster.start(forgetful);
        cluster.await(() -> cluster.status(forgetful).waitingFor().contains("a copy of the log"));
        disk.setFull(true);
        cluster.await(() -> cluster.status(forgetful).waitingFor().contains("No space left"));
        cluster.host(stale).kill();

        assertThat(cluster.commitsAnything()).isFalse();
        assertThat(cluster.status(forgetful).role()).isEqualTo("recovering");
        assertThat(cluster.machine(forgetful).memory().files()).isEmpty();
        disk.setFull(false);
        cluster.commit(1);
    }

    @Test
    void aFullDiskAcknowledgesNothingAndCarriesOnWhenThereIsRoom() {
        cluster.host(stale).kill();
        disk.setFull(true);
        cluster.await(() -> !cluster.commitsAnything());
        assertThat(cluster.status(forgetful).waitingFor()).contains("No space left");

        disk.setFull(false);

        cluster.commit(500).awaitReady();
    }

    private void commitOnTwoDisksThenLoseOne(Loss loss) {
        cluster.awaitReady().host(stale).kill();
        Storage.Image backup = disk.copy();
        cluster.commit(30);
        cluster.host(forgetful).kill();
        cluster.host(leader).kill();
        switch (loss) {
            case OLD_DISK -> disk.restore(backup);
            case OLD_DISK_AND_REBOOT -> {
                cluster.machine(forgetful).powerOff();
                disk.restore(backup);
            }
            case EMPTY_DISK -> wipe(forgetful);
            case DAMAGED_LOG ->
                disk.files().stream()
                        .filter(file -> file.toString().endsWith(".log"))
                        .forEach(disk::corrupt);
        }
    }

    private void wipe(int router) {
        cluster.machine(router).powerOff();
        cluster.machine(router).disk().erase();
    }
}
