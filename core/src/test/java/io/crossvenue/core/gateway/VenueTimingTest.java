package io.crossvenue.core.gateway;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.gateway.VenueTiming.LikelyTrip;
import org.junit.jupiter.api.Test;

class VenueTimingTest {
    private final VenueTiming timing = new VenueTiming();

    @Test
    void listsTimeAVenueThatHasHadNoChildAndOneLatePageDoesNotCount() {
        timing.loggedOn(400 * MILLIS);
        timing.paged(2 * MILLIS);
        timing.paged(2_000 * MILLIS);

        assertThat(timing.likelyTrip(0)).isEqualTo(LikelyTrip.of(2 * MILLIS));
    }

    @Test
    void slowListsPutAnOldTripInDoubtButNotARecentOne() {
        timing.roundTrip(0, 2 * MILLIS);
        timing.paged(400 * MILLIS);

        assertThat(timing.likelyTrip(1_000 * MILLIS)).isEqualTo(LikelyTrip.of(2 * MILLIS));
        assertThat(timing.likelyTrip(12_000 * MILLIS)).isEqualTo(new LikelyTrip(2 * MILLIS, 400 * MILLIS));
    }
}
