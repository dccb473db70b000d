package io.crossvenue.router.venues;

import static io.crossvenue.core.Time.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither new orders nor venues' reports starve the other. TLS hands a read over in parts of 16 KB. */
@Tag("slow")
class LateReportsTest {
    private static final int PEAK_PER_SEC = 667;
    private static final int SECONDS = 30;

    @ParameterizedTest(name = "parts of {0} bytes, {1} children an order, {2} orders a second")
    @CsvSource({
        "16384, 2, 1900, 2",
        "65536, 2, 1900, 2",
        "16384, 2, 20000, 1",
        "65536, 2, 20000, 1",
        "16384, 4, 1900, 5",
        "65536, 4, 1900, 5"
    })
    void aLeaderThatWorksOffABacklogGoesOnHearingItsVenue(int partBytes, int children, int perSec, int withinSec) {
        BusyLeader leader = new BusyLeader(partBytes, children);

        leader.run(SECONDS, perSec, 2 * MILLIS);

        assertThat(leader.longestAnswerNs).isLessThan(withinSec * 1_000L * MILLIS);
        assertThat(leader.admitted).isGreaterThan(PEAK_PER_SEC * SECONDS);
    }

    @ParameterizedTest(name = "parts of {0} bytes, {1} ms of other work in a turn")
    @CsvSource({"16384, 1", "65536, 1", "16384, 30", "65536, 30"})
    void thePeakIsCarriedThoughTurnsAreLong(int partBytes, int otherWorkMillis) {
        BusyLeader leader = new BusyLeader(partBytes, 1);

        leader.run(SECONDS, PEAK_PER_SEC, otherWorkMillis * MILLIS);

        assertThat(leader.refused).isZero();
        assertThat(leader.longestAnswerNs).isLessThan(500 * MILLIS);
    }

    @Test
    void venuesThatAreBrieflyBehindInTurnAreNotLate() {
        AtomicLong nowNs = new AtomicLong();
        ReportBacklog backlog = new ReportBacklog(nowNs::get, () -> false);
        backlog.fellBehind("alder");
        nowNs.set(10);
        backlog.fellBehind("birch");
        nowNs.set(15);
        assertThat(backlog.lastedNs()).isEqualTo(15);

        backlog.caughtUp("alder");

        assertThat(backlog.lastedNs()).isEqualTo(5);
    }
}
