package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.orders.Request;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    private static final long SECOND = 1_000_000;

    @Test
    void aChildEndsAtItsExpiryWithNobodyLoggedOnAndTradesNoMore() {
        Rig rig = new Rig("venue: {expiry: 'exact', clockOffsetMs: -30000}");
        DeskConnection desk = rig.logOn();
        desk.send(bid("A-1", now(desk) + 2 * SECOND));
        desk.disconnect();

        rig.run(1_000);
        assertThat(rig.recorded("done")).isEmpty();
        rig.run(1_000);
        rig.book("bids: [], asks: [['0.40', 100]]");
        rig.run(100);

        assertThat(rig.recorded("done", "id", "status", "reason")).containsExactly("A-1 cancelled expired");
        assertThat(rig.recorded("fill")).isEmpty();
    }

    @Test
    void anExactVenueRejectsAnExpiryThatHasPassed() {
        DeskConnection desk = new Rig("venue: {expiry: 'exact'}").logOn();

        assertThat(desk.send(bid("A-1", now(desk))).news()).containsExactly("A-1 REJECTED 0 TOO_LATE");
    }

    @Test
    void aVenueOfWholeSecondsRunsAPastExpiryAsImmediateAndRefusesAFraction() {
        Rig rig = new Rig("venue: {expiry: 'seconds'}");
        DeskConnection desk = rig.logOn();
        rig.book("bids: [], asks: [['0.50', 4]]");
        long second = now(desk) / SECOND * SECOND;

        assertThat(desk.send(bid("A-1", second)).news())
                .containsExactly("A-1 WORKING 0", "A-1 WORKING 4 4@50", "A-1 CANCELLED 4");
        assertThat(desk.send(bid("A-2", second + 9 * SECOND + 1)).news()).containsExactly("A-2 REJECTED 0 INVALID");
    }

    @Test
    void aVenueThatOffersNoExpiryRefusesOne() {
        DeskConnection desk = new Rig("").logOn();

        assertThat(desk.send(bid("A-1", now(desk) + SECOND)).news()).containsExactly("A-1 REJECTED 0 INVALID");
    }

    private static long now(DeskConnection desk) {
        long micros = desk.query("none").last().atMicros();
        desk.news();
        return micros;
    }

    private static Request bid(String id, long expireMicros) {
        return new Request.NewOrder(id, "C0", true, 5_000, 10_00, false, 0, false, expireMicros);
    }
}
