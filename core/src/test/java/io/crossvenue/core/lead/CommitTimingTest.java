package io.crossvenue.core.lead;

import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.crossvenue.core.lead.routing.CommitTiming;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class CommitTimingTest {
    private static final long QUICK_NS = 3_000_000;
    private static final long SLOW_NS = 350_000_000;

    private final CommitTiming timing = new CommitTiming();
    private long nowNs;

    @Test
    @ExpectedToFail(
            value = "Its quantile is worked out at every 32nd commit",
            withExceptions = MultipleFailuresError.class)
    void aLogThatHasTurnedSlowIsAllowedForAfterAFewCommits() {
        commit(256, QUICK_NS);
        commit(8, SLOW_NS);

        assertSoftly(softly -> softly.assertThat(timing.allowedNs()).isGreaterThan(SLOW_NS));
    }

    private void commit(int times, long tookNs) {
        for (int n = 0; n < times; n++) {
            nowNs += tookNs;
            timing.committed(tookNs, nowNs);
        }
    }
}
