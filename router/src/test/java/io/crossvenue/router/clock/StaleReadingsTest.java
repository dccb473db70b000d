package io.crossvenue.router.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a pause or a partition, the others' readings are old, so their clocks all seem slow until the next ones come. */
class StaleReadingsTest {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("clock");
    private final MajorityClock clock = new MajorityClock(loop);

    @Test
    void othersThatSeemSlowForOneReadingDoNotSetTheTimeBack() {
        for (long behindMicros : new long[] {0, 150_000, 150_000, 0, 150_000, 150_000}) {
            assertThat(lagOnHearing(behindMicros)).isZero();
        }
    }

    @Test
    void othersThatStaySlowStillOutvoteThisClock() {
        lagOnHearing(0);
        lagOnHearing(150_000);
        lagOnHearing(150_000);

        assertThat(lagOnHearing(150_000)).isEqualTo(150_000);
    }

    private long lagOnHearing(long behindMicros) {
        world.runFor(Duration.ofMillis(200));
        long own = loop.wallMicros() - loop.nowNs() / 1_000;
        clock.agree(List.of(own, own - behindMicros, own - behindMicros), 3, MajorityClock.UNKNOWN);
        return own - clock.offsetMicros();
    }
}
