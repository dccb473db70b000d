package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A state machine that finds its state wrong can have its replica leave the group and recover, with no restart. */
class RebuildTest {
    @ParameterizedTest
    @CsvSource({"0,0", "0,500", "1,0", "1,500"})
    void theStateIsReplacedWhetherOrNotThereIsASnapshot(int placesAfterLeader, int entries) {
        Cluster cluster = Cluster.running(3).commit(entries).awaitReady();
        HashChain wrong = cluster.ledger(cluster.follower(placesAfterLeader));
        int restores = wrong.restores;
        wrong.hash++;

        wrong.onLoop(() -> wrong.replica.rebuild("its hash differs"));
        cluster.await(() -> wrong.restores > restores);

        cluster.commit(500).awaitReady();
        assertThat(wrong.hash).isEqualTo(cluster.ledger(cluster.leader()).hash);
    }

    @Test
    void aLoneReplicaCanEndItsTermAndKeepsItsSnapshot() {
        Cluster cluster = Cluster.running(1).commit(500);
        HashChain lone = cluster.ledger(0);

        lone.onLoop(() -> {
            lone.replica.rebuild("no one can tell");
            lone.replica.stepDown(lone.leadingTerm);
        });
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(cluster.commit(10).referees.get(0).terms).hasSize(2);
        assertThat(lone.restores).isZero();
    }
}
