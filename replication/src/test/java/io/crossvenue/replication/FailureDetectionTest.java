package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are the simulator's. */
class FailureDetectionTest {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aLeaderThatLosesPowerIsReplacedWithinFiftyMilliseconds(int routers) {
        for (int seed = 0; seed < 8; seed++) {
            Cluster cluster = new Cluster(seed, routers, 1, routers, Cluster.SMALL)
                    .startAll()
                    .settled()
                    .commit(20 + 3 * seed);
            cluster.world.runFor(Duration.ofMillis(seed));
            cluster.machine(cluster.leader()).powerOff();

            assertThat(isElectedWithin(cluster, 50)).as("seed %d", seed).isTrue();
        }
    }

    @Test
    void onlyTheSuccessorGetsReadyDuringTheElection() {
        Cluster cluster = Cluster.running(3).settled();
        List<Integer> followers = List.of(cluster.follower(1), cluster.follower(2));
        followers.forEach(router -> cluster.ledger(router).gotReady = false);

        cluster.machine(cluster.leader()).powerOff();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
        assertThat(followers)
                .filteredOn(router -> cluster.ledger(router).gotReady)
                .containsExactly(cluster.leader());
    }

    @Test
    void aFollowerThatLacksTheLastEntryDoesNotHoldUpTheElection() {
        Cluster cluster = Cluster.running(3).settled();
        int leader = cluster.leader();
        cluster.world.cut(cluster.machine(leader), cluster.machine(cluster.follower(1)));
        cluster.commit(1).machine(leader).powerOff();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
    }

    @Test
    void aFollowerThatHasJustRestartedAndStallsDoesNotHoldUpTheElection() {
        Cluster cluster = Cluster.running(3).settled();
        int follower = cluster.follower(1);
        cluster.host(follower).kill();
        cluster.start(follower);
        cluster.awaitReady().host(follower).pauseFor(Duration.ofMillis(150));
        cluster.world.runFor(Duration.ofMillis(500));

        cluster.machine(cluster.leader()).powerOff();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
    }

    @Test
    void aWarmFollowerThatIsSyncingTheLastEntryKeepsItsTurn() {
        Cluster cluster = Cluster.running(3).settled();
        int warm = cluster.follower(2);
        int cold = cluster.follower(1);
        cluster.host(cold).kill();
        cluster.start(cold);
        cluster.awaitReady().world.runFor(Duration.ofMillis(500));
        cluster.machine(warm).disk().setSyncDelay(Delay.micros(8_000, 8_000));
        cluster.ledger(cluster.leader()).propose(10);
        cluster.world.runFor(Duration.ofMillis(2));

        cluster.host(cluster.leader()).kill();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
        assertThat(cluster.leader()).isEqualTo(warm);
    }

    @Test
    void soDoesOneThatNoticesLater() {
        Cluster cluster = Cluster.running(3).settled();
        int warm = cluster.follower(2);
        int cold = cluster.follower(1);
        cluster.host(cold).kill();
        cluster.start(cold);
        cluster.awaitReady().world.runFor(Duration.ofMillis(500));

        cluster.stallShard(warm, Duration.ofMillis(40));
        cluster.host(cluster.leader()).kill();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
        assertThat(cluster.leader()).isEqualTo(warm);
    }

    @Test
    void aLeaderWhoseShardIsStuckIsReplacedThoughItsProcessRuns() {
        Cluster cluster = Cluster.running(3).settled();
        cluster.stallShard(cluster.leader(), Duration.ofSeconds(10));

        assertThat(isElectedWithin(cluster, 300)).isTrue();
    }

    @Test
    void oneLongTurnOfTheLeaderOrOfBothFollowersCausesNoElection() {
        Cluster cluster = Cluster.running(3).settled();
        for (List<Integer> busy :
                List.of(List.of(cluster.leader()), List.of(cluster.follower(1), cluster.follower(2)))) {
            busy.forEach(
                    router -> cluster.ledger(router).onLoop(() -> cluster.world.compute(Duration.ofMillis(1_500))));
            cluster.settled().commit(5);
        }

        assertThat(terms(cluster)).hasSize(1);
    }

    @Test
    void aLeaderWithTenSecondsOfTasksAheadOfItsTimersKeepsTheLead() {
        Cluster cluster = Cluster.running(3).settled();

        for (int task = 0; task < 1_000; task++) {
            cluster.ledger(cluster.leader()).onLoop(() -> cluster.world.compute(Duration.ofMillis(10)));
        }

        assertThat(terms(cluster.settled().commit(5))).hasSize(1);
    }

    @Test
    void aLeaderWhoseShardSpinsIsReplaced() {
        Cluster cluster = Cluster.running(3).settled();
        cluster.ledger(cluster.leader()).onLoop(() -> cluster.world.compute(Duration.ofMinutes(1)));

        assertThat(isElectedWithin(cluster, 2_300)).isTrue();
    }

    @Test
    void aFullMachineStartsNoElectionAndFailsOverQuicklyOnceItIsCalm() {
        Cluster cluster = Cluster.running(3).warm();
        Delay full = Delay.micros(5_000, 80_000);
        IntStream.range(0, 3).forEach(router -> cluster.host(router).starve(full));
        for (int collection = 0; collection < 10; collection++) {
            cluster.commit(2).world.runFor(Duration.ofSeconds(1));
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(500));
        }
        IntStream.range(0, 3).forEach(router -> cluster.host(router).starve(null));
        assertThat(terms(cluster.settled())).hasSize(1);

        cluster.host(cluster.leader()).pause();
        assertThat(isElectedWithin(cluster, 50)).isTrue();
    }

    /** Among routers that are all starved, the election's own dozen turns take half a second. */
    @ParameterizedTest
    @CsvSource({"50, false, 150, 50", "80, false, 150, 50", "80, true, 750, 550"})
    void aLeaderThatIsShortOfCpuAndThenLosesPowerIsSoonReplaced(
            int waitMillisMax, boolean allAreShort, int noticeMillis, int electionMillis) {
        Cluster cluster = starveThenCutLeadersPower(waitMillisMax, allAreShort);

        long before = cluster.count(ReplicationEvent.LEADER_PROCESS_SILENT);
        assertThat(cluster.world.runUntil(
                        () -> cluster.count(ReplicationEvent.LEADER_PROCESS_SILENT) > before,
                        Duration.ofMillis(noticeMillis)))
                .isTrue();
        assertThat(isElectedWithin(cluster, electionMillis)).isTrue();
    }

    @Test
    void aLeaderThatLosesPowerAmongStarvedRoutersIsReplacedWithinASecond() {
        assertThat(isElectedWithin(starveThenCutLeadersPower(80, true), 1_000)).isTrue();
    }

    @Test
    void aStarvedLeaderAtADistantSiteMayPauseForHalfASecond() {
        Cluster cluster = distantSites();
        IntStream.range(0, 3).forEach(router -> cluster.host(router).starve(Delay.micros(5_000, 80_000)));
        for (int collection = 0; collection < 10; collection++) {
            cluster.commit(2).world.runFor(Duration.ofSeconds(1));
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(500));
        }

        assertThat(terms(cluster.warm())).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {800, 1_500})
    void aLeaderAfterAShortTermThatWakesOnlyForMomentsIsReplacedWithinThreeSeconds(int pauseMillis) {
        Cluster cluster = afterAShortTerm();
        int leader = cluster.leader();
        int known = terms(cluster).size();

        for (int leftMillis = 3_000; leftMillis > 0; leftMillis -= pauseMillis + 1) {
            cluster.host(leader).pauseFor(Duration.ofMillis(pauseMillis));
            cluster.world.runFor(Duration.ofMillis(Math.min(leftMillis, pauseMillis + 1)));
        }

        assertThat(terms(cluster)).hasSize(known + 1);
    }

    @Test
    void aLeaderAfterAShortTermThatWorksBetweenItsPausesKeepsTheLead() {
        Cluster cluster = afterAShortTerm();
        int known = terms(cluster).size();

        for (int pause = 0; pause < 4; pause++) {
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(1_300));
            cluster.world.runFor(Duration.ofMillis(1_600));
        }

        assertThat(terms(cluster)).hasSize(known);
    }

    @Test
    void aLeaderAfterAShortTermThatWorksThroughLongTasksKeepsTheLead() {
        Cluster cluster = afterAShortTerm();
        int known = terms(cluster).size();

        for (int task = 0; task < 6; task++) {
            cluster.ledger(cluster.leader()).onLoop(() -> cluster.world.compute(Duration.ofMillis(1_500)));
        }

        assertThat(terms(cluster.settled().commit(5))).hasSize(known);
    }

    @Test
    void aColdProcessMayPauseForLong() {
        Cluster cluster = Cluster.running(3);
        for (int second = 0; second < 20; second++) {
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(120));
            cluster.commit(5).world.runFor(Duration.ofSeconds(1));
        }

        assertThat(terms(cluster)).hasSize(1);
    }

    @Test
    void pausesThatGrowWithTheBookOrComeMinutesApartCauseNoElection() {
        Cluster cluster = Cluster.running(3).settled();
        for (int millis = 20; millis <= 120; millis += 10) {
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(millis));
            cluster.commit(5).world.runFor(Duration.ofSeconds(2));
        }
        cluster.world.runFor(Duration.ofMinutes(2));
        cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(110));
        cluster.commit(5);

        assertThat(terms(cluster)).hasSize(1);
    }

    @Test
    void aLongPauseDoesNotSlowTheNextFailover() {
        Cluster cluster = Cluster.running(3).settled();
        IntStream.range(0, 3).forEach(router -> cluster.host(router).pauseFor(Duration.ofMillis(400)));
        cluster.warm().warm().commit(5);
        assertThat(terms(cluster)).as("nobody blames another for its own pause").hasSize(1);

        cluster.host(cluster.leader()).pause();

        assertThat(isElectedWithin(cluster, 50)).isTrue();
    }

    @Test
    void distantSitesWithJitterCauseNoElectionAndStillFailOverQuickly() {
        Cluster cluster = distantSites();
        for (int round = 0; round < 200; round++) {
            cluster.host(cluster.leader()).pauseFor(Duration.ofMillis(15));
            cluster.commit(1).world.runFor(Duration.ofSeconds(3));
        }
        assertThat(terms(cluster)).hasSize(1);

        cluster.machine(cluster.leader()).powerOff();

        assertThat(isElectedWithin(cluster, 330))
                .as("three round trips follow the silence")
                .isTrue();
    }

    private static Cluster afterAShortTerm() {
        Cluster cluster = Cluster.running(3);
        int first = cluster.leader();
        cluster.host(first).pauseFor(Duration.ofSeconds(1));
        cluster.world.runFor(Duration.ofMillis(1_500));
        assertThat(cluster.leader()).isNotEqualTo(first);
        return cluster;
    }

    private static Cluster distantSites() {
        Cluster cluster = new Cluster(1, 3, 1, 3, Cluster.SMALL);
        Conditions calm = Conditions.CALM;
        cluster.world.setConditions(
                new Conditions(Delay.micros(15_000, 35_000), calm.handoff(), calm.worker(), calm.sync(), 0));
        return cluster.startAll().settled();
    }

    private static Cluster starveThenCutLeadersPower(int waitMillisMax, boolean allAreShort) {
        Cluster cluster = Cluster.running(3).settled();
        int leader = cluster.leader();
        for (int fifths = 1; fifths <= 5; fifths++) {
            Delay wait = Delay.micros(0, 200L * fifths * waitMillisMax);
            IntStream.range(0, 3)
                    .filter(router -> allAreShort || router == leader)
                    .forEach(router -> cluster.host(router).starve(wait));
            cluster.world.runFor(Duration.ofSeconds(5));
        }
        assertThat(terms(cluster)).hasSize(1);

        cluster.machine(leader).powerOff();
        return cluster;
    }

    private static boolean isElectedWithin(Cluster cluster, int millis) {
        int known = terms(cluster).size();
        return cluster.world.runUntil(() -> terms(cluster).size() > known, Duration.ofMillis(millis));
    }

    private static Set<Long> terms(Cluster cluster) {
        return cluster.referees.get(0).terms;
    }
}
