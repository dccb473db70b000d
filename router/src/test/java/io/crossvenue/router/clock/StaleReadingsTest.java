package io.crossvenue.router.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a pause or a partition, or on a slow link, the others' readings are old when they come. */
class StaleReadingsTest {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("clock");
    private final MajorityClock clock = new MajorityClock(loop);
    private final PeerClock others = new PeerClock();

    @Test
    void readingsThatAreOnlyOldNeverSetTheTimeBack() {
        for (long heldMicros : new long[] {0, 150_000, 150_000, 0, 150_000, 150_000, 150_000, 900_000, 150_000}) {
            assertThat(lagOnHearing(0, heldMicros)).isZero();
        }
    }

    @Test
    void othersThatStaySlowStillOutvoteThisClock() {
        lagOnHearing(0, 0);
        lagOnHearing(150_000, 0);
        lagOnHearing(150_000, 0);

        assertThat(lagOnHearing(150_000, 0)).isEqualTo(150_000);
    }

    @Test
    void aSlowLinkLetsNoFastClockMoveTheAgreedTime() {
        lagOnHearing(150_000, 0);

        for (int i = 0; i < 5; i++) {
            assertThat(lagOnHearing(150_000, 400_000)).isEqualTo(150_000);
        }
    }

    @Test
    void aSmallCorrectionMovesTheTimeNoFurtherWhileOnlyAnswersAreSlow() {
        lagOnHearing(0, 0);

        for (int i = 0; i < 5; i++) {
            assertThat(lagOnHearing(2_000, 0, 200_000)).isLessThanOrEqualTo(2_000);
        }
    }

    private long lagOnHearing(long behindMicros, long eachWayMicros) {
        return lagOnHearing(behindMicros, eachWayMicros, eachWayMicros);
    }

    private long lagOnHearing(long behindMicros, long questionMicros, long answerMicros) {
        world.runFor(Duration.ofMillis(200));
        long nowNs = loop.nowNs();
        long own = loop.wallMicros() - nowNs / 1_000;
        others.heard(
                loop.wallMicros() - behindMicros - answerMicros,
                nowNs - 1_000 * (questionMicros + answerMicros),
                nowNs);
        long theirs = others.offsetMicros(clock.presumedOffsetMicros(own));
        clock.agree(List.of(own, theirs, theirs), 3, MajorityClock.UNKNOWN);
        return own - clock.offsetMicros();
    }
}
