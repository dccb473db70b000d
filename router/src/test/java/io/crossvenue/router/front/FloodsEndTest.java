package io.crossvenue.router.front;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import org.junit.jupiter.api.Test;

/** The rates are about those of a real cluster that shares five cores with its load. */
class FloodsEndTest {
    private static final int ATTEMPTS_PER_SEC = 12_000;
    private static final int ORDERS_PER_SEC = 1_000;
    private static final long NEVER = Long.MAX_VALUE;

    /** As in the audit. */
    private static final long GRACE_NS = 30_000 * Time.MILLIS;

    @Test
    void aFloodEndsIfItsClientsDropWhatIsStale() {
        assertThat(openAfterTheGrace(new FloodModel(ATTEMPTS_PER_SEC, ORDERS_PER_SEC, 100 * Time.MILLIS)))
                .isZero();
    }

    @Test
    void aFloodOfClientsThatQueueEndsIfTheyAreRefusedBeforeTheyLosePatience() {
        assertThat(openAfterTheGrace(new FloodModel(18_000, ORDERS_PER_SEC, NEVER)))
                .isZero();
    }

    @Test
    void aFloodOfClientsThatQueueEndsThoughTheyHaveLostPatience() {
        assertThat(openAfterTheGrace(new FloodModel(ATTEMPTS_PER_SEC, ORDERS_PER_SEC, NEVER)))
                .isZero();
    }

    private static int openAfterTheGrace(FloodModel model) {
        model.runUntil(FloodModel.FLOOD_ENDS_NS);
        assertThat(model.refused()).isGreaterThan(100_000);
        model.runUntil(FloodModel.TRAFFIC_ENDS_NS + GRACE_NS);
        return model.open();
    }
}
