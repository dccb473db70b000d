package io.crossvenue.router.speed;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.gateway.ReplyWait;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReplyWaitsTest {
    private static final List<String> VENUES = List.of("alder", "birch", "cedar");
    private static final long LATE_NS = 20_000_000;

    private final ReplyWaits waits = new ReplyWaits();

    @Test
    void oneSickVenueIsNotHeldAgainstTheRouter() {
        assertThat(IntStream.range(0, 30).mapToLong(second -> secondLateAt(1))).containsOnly(0L);
    }

    @Test
    void norAreTwoThatAreSickOneAfterTheOther() {
        long counted = IntStream.range(0, 60)
                .mapToLong(second -> secondLateAt(second / 30))
                .filter(waitNs -> waitNs > 0)
                .count();

        assertThat(counted).isLessThan(SpeedRanking.SECONDS_KEPT / 2);
    }

    @Test
    void stallsAtSeveralVenuesAre() {
        assertThat(IntStream.range(0, 10).mapToLong(second -> secondLateAt(0, 1 + second % 2)))
                .containsOnly(LATE_NS);
    }

    @Test
    void aRouterThatHasHandedOverKeepsItsFigureForFiveMinutesAndThenForTen() {
        for (long keptSeconds : List.of(300L, 600L)) {
            IntStream.range(0, 3).forEach(second -> secondLateAt(0, 1));

            assertThat(LongStream.generate(waits::takeNs)
                            .takeWhile(waitNs -> waitNs == LATE_NS)
                            .limit(10_000)
                            .count())
                    .isEqualTo(keptSeconds);
        }
    }

    private long secondLateAt(int... late) {
        VENUES.forEach(venue -> waits.add(venue, new ReplyWait(10, 0)));
        IntStream.of(late).forEach(venue -> waits.add(VENUES.get(venue), new ReplyWait(0, 10 * LATE_NS)));
        return waits.takeNs();
    }
}
