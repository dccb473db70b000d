package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing counts before it is synced, or after the disk that held it is gone. */
class DurabilityTest {
    private static final Delay ONE_SECOND = Delay.micros(1_000_000, 1_000_000);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anEntryWaitsForTheSlowerOfItsTwoDisks(int placesAfterLeader) {
        Cluster cluster = Cluster.running(3);
        cluster.host(cluster.follower(2)).kill();
        cluster.machine(cluster.follower(placesAfterLeader)).disk().setSyncDelay(ONE_SECOND);

        cluster.ledger(cluster.leader()).propose(10);
        cluster.world.runFor(Duration.ofMillis(990));

        assertThat(cluster.referees.get(0).count()).isEqualTo(50);
        cluster.await(() -> cluster.referees.get(0).count() == 51);
    }

    @Test
    void oneSlowDiskOfThreeHoldsUpNoEntryEvenIfItIsTheLeaders() {
        Cluster cluster = Cluster.running(3);
        cluster.machine(cluster.leader()).disk().setSyncDelay(ONE_SECOND);

        cluster.ledger(cluster.leader()).propose(10);
        cluster.world.runFor(Duration.ofMillis(5));

        assertThat(cluster.referees.get(0).count()).isEqualTo(51);
    }

    @Test
    void aPeerSyncsAClaimBeforeItAnswersARecovery() {
        Cluster cluster = Cluster.running(3).awaitReady();
        int rebooted = cluster.follower(1);
        cluster.machine(cluster.leader()).disk().setSyncDelay(ONE_SECOND);
        cluster.machine(rebooted).powerOff();

        cluster.start(rebooted);
        cluster.world.runFor(Duration.ofMillis(990));

        assertThat(cluster.status(rebooted).waitingFor()).startsWith("an answer from router " + cluster.leader());
        cluster.awaitReady();
    }

    @Test
    void aLeaderStopsCountingTheAcknowledgementOfAFollowerThatIsGone() {
        Cluster cluster = Cluster.running(5);
        List.of(2, 3, 4)
                .forEach(places -> cluster.host(cluster.follower(places)).pause());
        cluster.ledger(cluster.leader()).propose(10);
        cluster.world.runFor(Duration.ofMillis(10));
        cluster.host(cluster.follower(1)).kill();
        cluster.machine(cluster.follower(1)).disk().erase();
        cluster.world.runFor(Duration.ofMillis(10));

        cluster.host(cluster.follower(2)).resume();
        cluster.world.runFor(Duration.ofMillis(100));

        assertThat(cluster.referees.get(0).count()).isEqualTo(50);
    }
}
