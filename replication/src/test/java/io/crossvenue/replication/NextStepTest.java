package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A status that needs an operator ends with one step, and that step alone gets the shard going. */
class NextStepTest {
    @ParameterizedTest
    @CsvSource({"1,0", "3,0", "3,2", "5,3"})
    void afterARestoreWithNoRebootOneVouchAtAnyRouterIsEnough(int routers, int told) {
        Cluster cluster = Cluster.running(routers).awaitReady();
        List<Storage.Image> backups = backUp(cluster);
        cluster.commit(30).awaitReady().referees.get(0).forgive(50);
        restore(cluster, backups);

        assertThat(nextStep(cluster, told)).endsWith("crossvenue admin vouch " + told + " --accept-loss");
        cluster.vouch(told, told);

        cluster.commit(10).awaitReady();
        assertThat(losses(cluster)).singleElement().asString().contains("after entry 52", "once reached entry 82");
    }

    @ParameterizedTest
    @CsvSource({"3", "5"})
    void oneSurvivingDiskAndOneVouchAreEnough(int routers) {
        Cluster cluster = Cluster.running(routers).awaitReady();
        IntStream.range(1, routers).forEach(router -> {
            cluster.machine(router).powerOff();
            cluster.machine(router).disk().erase();
        });
        assertThat(nextStep(cluster, 0)).startsWith("start router 1 and router 2");
        IntStream.range(1, routers).forEach(cluster::start);

        assertThat(nextStep(cluster, 0)).startsWith("follow the status of router 1");
        assertThat(nextStep(cluster, 1)).endsWith("vouch 1 --accept-loss");
        cluster.vouch(1, 1);

        cluster.commit(10).awaitReady();
        assertThat(losses(cluster)).hasSize(1);
    }

    @Test
    void anEmptyReplacementEndsTheWaitForALostRouterWithNoLoss() {
        Cluster cluster = withRouter0LostAndRouter1Rebooted();
        assertThat(nextStep(cluster, 1))
                .startsWith("start router 0 (on an empty data folder")
                .contains("vouch --without")
                .doesNotContain("admin vouch");

        cluster.replaceMachine(0);
        cluster.start(0);

        cluster.commit(10).awaitReady();
        assertThat(losses(cluster)).isEmpty();
    }

    @Test
    void aRouterThatWasVouchedAwayIsNeverWaitedForAgain() {
        Cluster cluster = withRouter0LostAndRouter1Rebooted();
        cluster.vouch(1, 0);
        List<LossWarning> warnings =
                cluster.commit(10).awaitReady().ledger(1).replica.lossWarnings();

        cluster.machine(2).powerOff();
        cluster.machine(2).disk().erase();
        cluster.start(2);

        assertThat(cluster.commit(10).awaitReady().ledger(2).replica.lossWarnings())
                .isEqualTo(warnings);
        assertThat(losses(cluster)).singleElement().asString().contains("without routers [0]");
    }

    /** Its log has committed entries where the others now have different ones. */
    @ParameterizedTest
    @CsvSource({"true", "false"})
    void aRouterThatWasVouchedAwayComesBackOnlyWithAnEmptyFolder(boolean rebooted) {
        Cluster cluster = Cluster.running(3).awaitReady();
        List<Storage.Image> backups = backUp(cluster);
        cluster.commit(500).awaitReady().host(0).kill();
        cluster.referees.get(0).forgive(50);
        for (int router : List.of(1, 2)) {
            cluster.machine(router).powerOff();
            cluster.machine(router).disk().restore(backups.get(router));
            cluster.start(router);
        }
        cluster.vouch(1, 0);
        cluster.commit(10).awaitReady();
        if (rebooted) {
            cluster.machine(0).powerOff();
        }

        cluster.startOnItsOwnHistory(0);
        assertThat(nextStep(cluster, 0)).startsWith("stop router 0, move its data folder aside");
        cluster.commit(10).host(0).kill();
        cluster.machine(0).disk().erase();
        cluster.start(0);

        cluster.commit(10).awaitReady();
    }

    @Test
    void whenEveryDiskIsEmptyABackupIsTheStep() {
        Cluster cluster = Cluster.running(3).awaitReady();
        List<Storage.Image> backups = backUp(cluster);
        for (int router = 0; router < 3; router++) {
            cluster.machine(router).powerOff();
            cluster.machine(router).disk().erase();
        }
        assertThat(nextStep(cluster.startAll(), 1)).isEqualTo(NextStep.RESTORE_A_BACKUP);

        restore(cluster, backups);

        cluster.commit(10).awaitReady();
    }

    @Test
    void aWitnessThatSawMoreCommittedProvesALossWithNoOperator() {
        Cluster cluster = Cluster.running(3).awaitReady();
        List<Storage.Image> backups = backUp(cluster);
        cluster.commit(30).awaitReady().referees.get(0).forgive(50);
        List.of(0, 1).forEach(router -> cluster.machine(router).powerOff());

        restore(cluster, backups);

        cluster.commit(10).awaitReady();
        assertThat(losses(cluster)).singleElement().asString().startsWith("the shard recovered");
    }

    private static Cluster withRouter0LostAndRouter1Rebooted() {
        Cluster cluster = Cluster.running(3).awaitReady();
        List.of(0, 1).forEach(router -> cluster.machine(router).powerOff());
        cluster.start(1);
        return cluster;
    }

    private static List<Storage.Image> backUp(Cluster cluster) {
        return IntStream.range(0, cluster.size())
                .mapToObj(router -> cluster.machine(router).disk().copy())
                .toList();
    }

    private static void restore(Cluster cluster, List<Storage.Image> backups) {
        for (int router = 0; router < cluster.size(); router++) {
            cluster.host(router).kill();
            cluster.machine(router).disk().restore(backups.get(router));
        }
        cluster.startAll();
    }

    private static String nextStep(Cluster cluster, int router) {
        cluster.world.runFor(Duration.ofSeconds(5));
        String[] parts = cluster.status(router).waitingFor().split("Next: ", -1);
        assertThat(parts).hasSize(2);
        return parts[1];
    }

    private static List<String> losses(Cluster cluster) {
        return cluster.ledger(cluster.leader()).replica.lossWarnings().stream()
                .filter(warning -> warning.kind() == LossWarning.Kind.LOSS)
                .map(LossWarning::text)
                .toList();
    }
}
