package io.crossvenue.replication;

import static io.crossvenue.replication.LossWarning.Kind.LOSS;
import static io.crossvenue.replication.LossWarning.Kind.UNWITNESSED_START;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever replica leads is told when its log may lack entries that were committed, and only then. */
class LossWarningTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aLeaderKnowsAsItsTermBeginsThatAMajorityRebooted(int routers) {
        Cluster cluster = Cluster.running(routers).warm();
        long before = serial(leader(cluster).replica.lossWarnings());
        IntStream.rangeClosed(0, routers / 2)
                .forEach(router -> cluster.machine(router).powerOff());
        IntStream.rangeClosed(0, routers / 2).forEach(cluster::start);

        List<LossWarning> told = leader(cluster.commit(1)).warningsAtTermStart;

        assertThat(told).extracting(LossWarning::kind).containsExactly(UNWITNESSED_START);
        assertThat(serial(told)).isGreaterThan(before);
    }

    @Test
    void restartsAndTheRebootOfAMinorityRaiseNoWarning() {
        Cluster cluster = Cluster.running(3).warm();
        List<LossWarning> before = leader(cluster).replica.lossWarnings();

        for (int router = 0; router < 3; router++) {
            cluster.machine(router).powerOff();
            cluster.machine(router).disk().erase();
            cluster.start(router);
            cluster.commit(300).awaitReady();
        }
        IntStream.range(0, 3).forEach(router -> cluster.host(router).kill());
        cluster.startAll().commit(1);

        assertThat(leader(cluster).warningsAtTermStart).isEqualTo(before).isNotEmpty();
    }

    @Test
    void anAcceptedLossOutlivesTheRouterThatWasToldAndSaysWhatIsMissing() {
        Cluster cluster = Cluster.running(3).awaitReady();
        List<Storage.Image> backups = IntStream.range(0, 3)
                .mapToObj(router -> cluster.machine(router).disk().copy())
                .toList();
        cluster.commit(30).awaitReady().referees.get(0).forgive(50);
        long term = cluster.status(0).term();
        for (int router = 0; router < 3; router++) {
            cluster.host(router).kill();
            cluster.machine(router).disk().restore(backups.get(router));
        }
        cluster.startAll().world.runFor(Duration.ofSeconds(1));
        for (int router = 0; router < 3; router++) {
            HashChain ledger = cluster.ledger(router);
            ledger.onLoop(() -> IntStream.range(0, 3).forEach(ledger.replica::vouchWithout));
        }
        cluster.awaitReady();
        int first = cluster.leader();
        cluster.machine(first).powerOff();

        assertThat(leader(cluster.commit(1)).warningsAtTermStart)
                .filteredOn(warning -> warning.kind() == LOSS)
                .singleElement()
                .extracting(LossWarning::text)
                .asString()
                .contains("after entry 52 of term " + term, "once reached entry 82 of term " + term);
    }

    private static HashChain leader(Cluster cluster) {
        return cluster.ledger(cluster.leader());
    }

    private static long serial(List<LossWarning> warnings) {
        return warnings.get(0).serial();
    }
}
