package io.crossvenue.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.node.Replication;
import io.crossvenue.virtual.Delay;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 0 leads, and reaches too few followers to commit without its own disk. All times are simulated. */
class SlowLeaderDiskTest {
    private static final int LEADER = 0;

    @ParameterizedTest
    @CsvSource({"3, 60000, 1", "3, 60000, 2", "3, 2500, 3", "3, 600, 4", "5, 60000, 5", "5, 2500, 6"})
    void theOthersTakeOverAndTheLeadStaysAway(int routers, int syncMs, long seed) {
        Cluster cluster = cutLeader(seed, routers);

        slow(cluster, LEADER, syncMs, syncMs);

        assertThat(longestGap(cluster, 20)).isLessThan(Duration.ofMillis(400));
        assertThat(cluster.leader()).isNotEqualTo(LEADER);
        assertThat(cluster.count(ReplicationEvent.ELECTED)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 40, 100, 300})
    void theCutMayComeAfterTheDiskHasHung(int afterMs) {
        Cluster cluster = running(afterMs, 3, 1);
        slow(cluster, LEADER, 60_000, 60_000);
        cluster.commit(3).world.runFor(Duration.ofMillis(afterMs));

        cut(cluster, 1);

        assertThat(longestGap(cluster, 5)).isLessThan(Duration.ofMillis(400));
    }

    /** The leader asks at every beat, so the next check begins before this router has answered. */
    @ParameterizedTest
    @ValueSource(ints = {55, 80})
    void theThirdRouterMayTakeLongerThanABeatToSync(int syncMs) {
        Cluster cluster = cutLeader(1, 3);
        slow(cluster, 1, syncMs, syncMs);

        slow(cluster, LEADER, 2_500, 2_500);

        assertThat(longestGap(cluster, 20)).isLessThan(Duration.ofSeconds(1));
        assertThat(cluster.leader()).isNotEqualTo(LEADER);
    }

    @Test
    void slowFollowersStillTakeOverFromADiskThatHangs() {
        Cluster cluster = cutLeader(1, 3);
        IntStream.of(1, 2).forEach(router -> slow(cluster, router, 150, 150));

        slow(cluster, LEADER, 60_000, 60_000);

        assertThat(longestGap(cluster, 20)).isLessThan(Duration.ofSeconds(6));
    }

    /** Each sync of an idle shard ends long before the next begins, so the router looks ready. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void aShardsFirstChoiceDoesNotAskForItBack(long seed) {
        Cluster cluster = running(seed, 3, 2);
        cut(cluster, 2);
        slow(cluster, LEADER, 2_000, 2_000);
        longestGap(cluster, 1);
        cluster.world.healAll();

        cluster.world.runFor(Duration.ofSeconds(60));

        assertThat(cluster.leader()).isNotEqualTo(LEADER);
    }

    @ParameterizedTest
    @CsvSource({"60, 900", "300, 300", "300, 2500"})
    void disksThatAreAllSlowCauseNoElection(int leastMs, int mostMs) {
        Cluster cluster = cutLeader(1, 3);

        IntStream.range(0, 3).forEach(router -> slow(cluster, router, leastMs, mostMs));

        assertKeepsItsTerm(cluster);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dead", "hung", "cut off"})
    void norDoesAQuickFollowerThatHasNoSoundMajority(String third) {
        Cluster cluster = cutLeader(1, 3);
        switch (third) {
            case "dead" -> cluster.host(1).kill();
            case "hung" -> slow(cluster, 1, 60_000, 60_000);
            default -> cluster.run(1).replication.peers().cut(2, true);
        }

        slow(cluster, LEADER, 1_000, 1_000);

        assertKeepsItsTerm(cluster);
    }

    /** A busy host holds up all of its routers at once, at times in the middle of a sync. */
    @ParameterizedTest
    @ValueSource(ints = {300, 900})
    void norDoesABusyHost(int stallMs) {
        Cluster cluster = cutLeader(1, 3);

        for (int stall = 0; stall < 20; stall++) {
            cluster.ledger(LEADER).propose(40);
            cluster.world.runFor(Duration.ofNanos(20_000L * stall));
            IntStream.range(0, 3).forEach(router -> cluster.host(router).pause());
            cluster.world.runFor(Duration.ofMillis(stallMs));
            IntStream.range(0, 3).forEach(router -> cluster.host(router).resume());
            cluster.world.runFor(Duration.ofMillis(60));
        }

        assertKeepsItsTerm(cluster);
    }

    /** Routers compare this figure once a second. */
    @ParameterizedTest
    @ValueSource(ints = {2_500, 60_000})
    void aSyncThatOutlastsASecondNeverPassesForAQuickOne(int syncMs) {
        Cluster cluster = running(1, 3, 1);
        Replication slowed = cluster.run(1).replication;
        slow(cluster, 1, syncMs, syncMs);
        longestGap(cluster, 3);
        slowed.takeSyncNs();

        for (int second = 0; second < 10; second++) {
            longestGap(cluster, 1);
            assertThat(Duration.ofNanos(slowed.takeSyncNs())).isGreaterThanOrEqualTo(Duration.ofMillis(2_500));
        }
    }

    private static void assertKeepsItsTerm(Cluster cluster) {
        assertThat(longestGap(cluster, 20)).isLessThan(Duration.ofSeconds(10));
        assertThat(cluster.leader(0)).isEqualTo(LEADER);
        assertThat(cluster.count(ReplicationEvent.ELECTED)).isOne();
    }

    /** The longest time without a commit, while whoever leads proposes every 10 ms. */
    private static Duration longestGap(Cluster cluster, int seconds) {
        Referee referee = cluster.referees.get(0);
        int longest = 0;
        for (int step = 0, gap = 0; step < 100 * seconds; step++) {
            long before = referee.count();
            cluster.leaders(0).forEach(ledger -> ledger.propose(40));
            cluster.world.runFor(Duration.ofMillis(10));
            gap = referee.count() > before ? 0 : gap + 1;
            longest = Math.max(longest, gap);
        }
        return Duration.ofMillis(10L * longest);
    }

    private static Cluster running(long seed, int routers, int shards) {
        Cluster cluster = new Cluster(seed, routers, shards, routers, Options.DEFAULT)
                .startAll()
                .commit(10)
                .warm();
        assertThat(cluster.leader()).isEqualTo(LEADER);
        return cluster;
    }

    private static Cluster cutLeader(long seed, int routers) {
        Cluster cluster = running(seed, routers, 1);
        IntStream.rangeClosed(1, routers / 2).forEach(router -> cut(cluster, router));
        return cluster.commit(10);
    }

    private static void cut(Cluster cluster, int follower) {
        cluster.world.cut(cluster.machine(LEADER), cluster.machine(follower));
        cluster.world.cut(cluster.machine(follower), cluster.machine(LEADER));
    }

    private static void slow(Cluster cluster, int router, int leastMs, int mostMs) {
        cluster.machine(router).disk().setSyncDelay(Delay.micros(1_000L * leastMs, 1_000L * mostMs));
    }
}
