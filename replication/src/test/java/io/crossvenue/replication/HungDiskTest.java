package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk takes a minute for a sync, and reports no error. */
class HungDiskTest {
    private static final Delay MINUTE = Delay.micros(60_000_000, 60_000_000);

    @Test
    void aLeaderHandsOverAndIsNotReadyUntilItsDiskWorks() {
        Cluster cluster = Cluster.running(3).warm();
        int hung = cluster.leader();

        hang(cluster, hung);

        assertThat(cluster.commit(10).leader()).isNotEqualTo(hung);
        assertThat(cluster.status(hung).ready()).isFalse();
        assertThat(cluster.status(hung).waitingFor()).startsWith("the disk");
        cluster.machine(hung).disk().setSyncDelay(Delay.micros(100, 100));
        cluster.world.runFor(Duration.ofSeconds(60));
        cluster.commit(10).awaitReady();
    }

    @Test
    void aStuckLeaderThatHasJustSteppedDownStillGivesItsStatus() {
        Cluster cluster = Cluster.running(3).warm();
        HashChain leader = cluster.ledger(cluster.leader());
        int hung = cluster.follower(1);
        cluster.host(cluster.follower(2)).kill();
        hang(cluster, hung);
        List<String> roles = new ArrayList<>();

        leader.onLoop(() -> {
            leader.replica.stepDown(leader.leadingTerm);
            roles.add(leader.replica.status().role());
        });
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(roles).containsExactly("follower");
    }

    @Test
    void aFollowerIsNotReady() {
        Cluster cluster = Cluster.running(3).warm();
        int hung = cluster.follower(1);

        hang(cluster, hung);

        assertThat(cluster.status(hung).ready()).isFalse();
    }

    @Test
    void aLeaderThatHasNoBetterFollowerKeepsItsTerm() {
        Cluster cluster = Cluster.running(1).warm();
        long term = cluster.status(0).term();

        hang(cluster, 0);

        assertThat(cluster.status(0).role()).isEqualTo("leader");
        assertThat(cluster.status(0).term()).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeaderThatCanCommitNothingHasNoMajorityAndNamesTheCause(boolean ownDisk) {
        Cluster cluster = Cluster.running(3).warm();
        int leader = cluster.leader();
        int hung = cluster.follower(1);
        cluster.host(cluster.follower(2)).kill();
        if (ownDisk) {
            cluster = Cluster.running(1).warm();
            leader = 0;
            hung = 0;
        }

        hang(cluster, hung);

        assertThat(cluster.status(leader).ready()).isFalse();
        assertThat(cluster.status(leader).lacksMajority()).isTrue();
        assertThat(cluster.status(leader).waitingFor()).contains(ownDisk ? "the disk" : "router " + hung);
        cluster.machine(hung).disk().setSyncDelay(null);
        cluster.world.runFor(Duration.ofMinutes(2));
        cluster.commit(10).awaitReady();
    }

    @Test
    void aFollowerDoesNotWaitForASnapshotFromAHungDisk() {
        Cluster cluster = Cluster.running(3).warm();
        int hung = cluster.leader();
        int behind = cluster.follower(1);
        cluster.host(behind).kill();
        cluster.commit(500);
        cluster.hangFiles(hung);

        cluster.start(behind);
        cluster.await(() -> cluster.status(behind).waitingFor().startsWith("a snapshot"));
        hang(cluster, hung);

        assertThat(cluster.commit(10).leader()).isNotEqualTo(hung);
    }

    /** The hung one gives pre-votes and no votes, so the other follower starts term after term that it cannot win. */
    @ParameterizedTest
    @CsvSource({"1000, false", "3400, false", "5000, false", "11000, false", "1000, true", "1800, true", "5000, true"})
    void aCutOffLeaderWithTheLongestLogIsElectedSoonAfterItsReturn(int cutMillis, boolean bothWays) {
        Cluster cluster = Cluster.running(3).warm();
        int away = cluster.leader();
        List<Integer> others = List.of(cluster.follower(1), cluster.follower(2));
        hang(cluster, others.get(0));
        for (int other : others) {
            cluster.world.cut(cluster.machine(away), cluster.machine(other));
            if (bothWays) {
                cluster.world.cut(cluster.machine(other), cluster.machine(away));
            }
        }
        cluster.ledger(away).onLoop(() -> cluster.ledger(away).propose(10));
        cluster.world.runFor(Duration.ofMillis(cutMillis));

        cluster.world.healAll();
        cluster.world.runFor(Duration.ofSeconds(2));

        assertThat(cluster.leader(0)).isEqualTo(away);
        cluster.commit(10);
    }

    /** All three sound replicas must vote alike. The two with shorter logs get pre-votes from each other and the hung one. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void ofFiveTheSoundReplicaWithTheLongestLogSoonFollowsADeadLeader(int places) {
        for (int seed = 1; seed <= 12; seed++) {
            loseALeaderOfFive(new Cluster(seed, 5, 1, 5, Cluster.SMALL), places);
        }
    }

    private static void loseALeaderOfFive(Cluster cluster, int places) {
        cluster.startAll().awaitReady().commit(10).warm();
        int dead = cluster.leader();
        int longest = cluster.follower(places);
        int shorter = cluster.follower(places == 2 ? 3 : 2);
        long term = cluster.status(dead).term();
        hang(cluster, cluster.follower(1));
        for (int router = 0; router < 5; router++) {
            if (router != dead && router != longest) {
                cluster.world.cut(cluster.machine(dead), cluster.machine(router));
            }
        }
        cluster.ledger(dead).onLoop(() -> cluster.ledger(dead).propose(10));
        cluster.await(() -> cluster.status(shorter).term() > term);

        cluster.host(dead).kill();
        cluster.world.runFor(Duration.ofSeconds(1));

        assertThat(cluster.leader(0)).isEqualTo(longest);
        cluster.commit(10);
    }

    @Test
    void aReplicaWhoseSnapshotsHangWhileItsLogWorksIsNotReady() {
        Cluster cluster = Cluster.running(3).warm();
        int hung = cluster.leader();
        cluster.hangFiles(hung);

        cluster.commit(500).world.runFor(Duration.ofSeconds(61));

        assertThat(cluster.status(hung).waitingFor()).startsWith("the disk");
    }

    private static void hang(Cluster cluster, int router) {
        cluster.machine(router).disk().setSyncDelay(MINUTE);
        cluster.commitsAnything();
    }
}
