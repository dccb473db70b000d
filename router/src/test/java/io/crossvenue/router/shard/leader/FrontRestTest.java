package io.crossvenue.router.shard.leader;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FrontRestTest {
    private long nowNs;
    private long cycleNs = 3 * MILLIS;
    private final FrontRest rest = new FrontRest(() -> nowNs, () -> cycleNs / 3, () -> cycleNs);

    @Test
    void onABusyRouterTurnsStretchWithTheThreadsOwnLoadAndShrinkAgain() {
        assertThat(turnAfterWorking(0.05)).isEqualTo(MILLIS);
        assertThat(turnAfterWorking(0.2)).isBetween(19 * MILLIS / 10, 21 * MILLIS / 10);
        assertThat(turnAfterWorking(0.9)).isEqualTo(3 * MILLIS);
        assertThat(turnAfterWorking(0.05)).isEqualTo(MILLIS);
    }

    @Test
    void aQuietRouterNeverRestsHoweverHardOneCallerWorksItsThread() {
        cycleNs = 0;

        assertThat(turnAfterWorking(0.9)).isZero();
    }

    private long turnAfterWorking(double share) {
        long turnNs = 0;
        for (int turn = 0; turn < 5_000; turn++) {
            nowNs += MILLIS;
            turnNs = rest.turnNs(nowNs - Math.round(share * MILLIS));
        }
        return turnNs;
    }
}
