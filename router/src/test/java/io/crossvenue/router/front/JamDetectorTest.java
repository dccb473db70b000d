package io.crossvenue.router.front;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JamDetectorTest {
    /** The busiest front after a real outage, by half seconds: orders offered, answers, and the quickest answer's milliseconds. */
    private static final int[][] RECOVERY = {
        {201, 0, 0}, {65, 2, 662}, {898, 17, 575}, {125, 25, 306}, {123, 79, 2_144}, {90, 144, 1_946},
        {354, 32, 2_247}, {97, 8, 2_417}, {106, 438, 956}, {590, 588, 2_711}, {135, 163, 1_964}, {240, 258, 747},
        {199, 289, 474}, {162, 360, 296}
    };

    private final JamDetector detector = new JamDetector(0, 1);
    private long nowNs;

    @ParameterizedTest
    @CsvSource({
        "a queue that grows,                     550, 125,  800, true",
        "a queue that only timeouts keep level,  550, 550, 4000, true",
        "a flood that its connections keep level, 900, 900,  400, true",
        "a queue that drains,                    700, 900, 2000, false",
        "a slow path that keeps up,              550, 550, 1500, false",
        "a desk's peak on a path that is stuck,  220,  20, 2000, false",
        "quick answers,                         5000, 4900,  200, false"
    })
    void aQueuesGrowthCountsTowardsThePace(String what, int offered, int answers, int tookMillis, boolean jammed) {
        assertThat(jams(6_000, 6 * offered, 6 * answers, tookMillis)).as(what).isEqualTo(jammed);
    }

    @Test
    void theBacklogOfAnOutageIsNoJamButTheSameOrdersAreAtAnyOtherTime() {
        detector.leaderChanged(true, nowNs);
        assertThat(recoveryJams()).isFalse();

        jams(5_000, 500, 500, 5);

        assertThat(recoveryJams()).isTrue();
    }

    @Test
    void anElectionDuringTheRecoveryDoesNotEndTheExcuse() {
        detector.leaderChanged(true, nowNs);
        jams(500, 100, 0, 0);
        loseLeaderFor(50);

        assertThat(recoveryJams()).isFalse();
    }

    @Test
    void aBacklogThatGoesOnGrowingIsAJam() {
        detector.leaderChanged(true, nowNs);

        assertThat(fallingBehindJams(13)).isTrue();
    }

    @Test
    void aFloodGetsNoExcuseFromAStartThatNoOrderWaitedFor() {
        detector.leaderChanged(true, nowNs);
        nowNs += 3_000 * MILLIS;

        assertThat(fallingBehindJams(3)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"50, true", "3000, false"})
    void theExcuseIsInProportionToTheTimeWithoutALeader(int outageMillis, boolean jammed) {
        detector.leaderChanged(true, nowNs);
        jams(20_000, 2_000, 2_000, 5);
        loseLeaderFor(outageMillis);

        assertThat(fallingBehindJams(3)).isEqualTo(jammed);
    }

    private void loseLeaderFor(int millis) {
        detector.leaderChanged(false, nowNs);
        nowNs += millis * MILLIS;
        detector.leaderChanged(true, nowNs);
    }

    private boolean fallingBehindJams(int seconds) {
        return jams(seconds * 1_000, seconds * 550, seconds * 125, 1_500);
    }

    private boolean recoveryJams() {
        boolean jammed = false;
        for (int[] half : RECOVERY) {
            jammed |= jams(500, half[0], half[1], half[2]);
        }
        return jammed;
    }

    /** Spreads so many orders and answers evenly over this time. */
    private boolean jams(int millis, int offered, int answers, int tookMillis) {
        boolean jammed = false;
        for (int at = 1, sent = 0, heard = 0; at <= millis; at++) {
            nowNs += MILLIS;
            for (; sent < offered * at / millis; sent++) {
                detector.offered(nowNs);
            }
            for (; heard < answers * at / millis; heard++) {
                jammed |= detector.answered(tookMillis * MILLIS, nowNs);
            }
        }
        return jammed;
    }
}
