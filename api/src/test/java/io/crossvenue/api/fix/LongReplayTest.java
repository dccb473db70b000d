package io.crossvenue.api.fix;

import static io.crossvenue.api.fix.Bench.BUY_100;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A cancel is resent behind many replacements of another order, which are all refused. */
class LongReplayTest extends OneOrderFixture {
    @Test
    void itIsCarriedOutWhileTheirTraderHasTombstonesLeft() {
        assertThat(isCancelled()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "Refusals that wait for tombstones fill the session",
            withExceptions = MultipleFailuresError.class)
    void andOnceTheyAreUsedUp() {
        cluster.tombstonesFull = true;
        boolean cancelled = isCancelled();

        assertSoftly(promise -> promise.assertThat(cancelled).isTrue());
    }

    private boolean isCancelled() {
        enterAndReplace();
        alice.send("D", "11=other|" + BUY_100);
        String resent = "43=Y|122=" + alice.time(0) + "|";
        for (int n = 0; n < TradingSession.REQUESTS_MAX; n++) {
            alice.queue("G", resent + replace("r" + n, "41=g0", 500).replace("54=1", "54=2"));
        }
        alice.send("F", resent + "11=x|41=other|55=RAIN|54=1");
        bench.pass(20);
        return cluster.named("other").isFinal();
    }
}
