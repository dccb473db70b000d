package io.crossvenue.core.gateway;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentTripsTest {
    private final RecentTrips trips = new RecentTrips();
    private long nowNs;

    @Test
    void theMedianFollowsAVenueThatSlowsDownAndLapsesWhenNothingIsSent() {
        assertThat(trips.medianNs(nowNs)).isZero();
        travel(300, 6);
        travel(1, 400);
        assertThat(trips.medianNs(nowNs)).isEqualTo(6 * MILLIS);

        travel(7, 400);
        assertThat(trips.medianNs(nowNs)).isEqualTo(400 * MILLIS);

        nowNs += 10_000 * MILLIS;
        assertThat(trips.medianNs(nowNs)).isZero();
        travel(1, 20);
        assertThat(trips.medianNs(nowNs)).isEqualTo(20 * MILLIS);
    }

    private void travel(int times, long millis) {
        for (int trip = 0; trip < times; trip++) {
            nowNs += millis * MILLIS;
            trips.add(nowNs - millis * MILLIS, nowNs);
        }
    }
}
