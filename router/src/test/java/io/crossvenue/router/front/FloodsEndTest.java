package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import io.crossvenue.router.QueueLimits;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class FloodsEndTest {
    private static final long NEVER = Long.MAX_VALUE;

    /** As in the audit. */
    private static final long GRACE_NS = 30_000 * Time.MILLIS;

    @Test
    void aFloodEndsIfItsClientsDropWhatIsStale() {
        assertThat(openAfterTheGrace(4, 100 * Time.MILLIS, QueueLimits.DEFAULT.dismissAfterMillis(), true))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 9})
    void aFloodOfClientsThatQueueEnds(int cores) {
        assertThat(openAfterTheGrace(cores, NEVER, QueueLimits.DEFAULT.dismissAfterMillis(), true))
                .isZero();
    }

    /** Real routers that dismissed only repeats, after 5 s, left 8,542 open on four cores. */
    @Test
    void theModelIsNoKinderThanRealProcesses() {
        assertThat(openAfterTheGrace(4, NEVER, 5_000, false)).isGreaterThanOrEqualTo(8_542);
    }

    private static int openAfterTheGrace(
            int cores, long dropAfterNs, long dismissAfterMillis, boolean dismissesFirstAttempts) {
        FloodModel model = new FloodModel(
                FloodModel.Costs.onCores(cores), dropAfterNs, dismissAfterMillis, dismissesFirstAttempts);
        model.runUntil(FloodModel.FLOOD_ENDS_NS);
        assertThat(model.refused()).isGreaterThan(100_000);
        model.runUntil(FloodModel.TRAFFIC_ENDS_NS + GRACE_NS);
        return model.open();
    }
}
