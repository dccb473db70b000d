package io.crossvenue.core.cancel;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.OrderKey;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DismissedIdsTest {
    @Test
    void itHasTheIdsThatWereAddedUntilTheirTimeAndNoOthers() {
        List<Long> early = ids("ann", 0, 50_000);
        List<Long> late = ids("ann", 40_000, 90_000);
        DismissedIds first = DismissedIds.NONE.plus(early, 100).plus(early, 100);
        DismissedIds both = first.plus(late, 200);

        assertThat(first.room()).isEqualTo(DismissedIds.IDS_MAX - early.size());
        assertThat(ids("ann", 0, 90_000)).allMatch(both.aged(100)::has);
        assertThat(ids("ann", 50_000, 90_000)).noneMatch(first::has);
        assertThat(ids("bob", 0, 90_000)).noneMatch(both::has);
        assertThat(ids("ann", 0, 100_000).stream()
                        .filter(both.aged(100).aged(25)::has)
                        .toList())
                .isEqualTo(late);
        assertThat(both.aged(250)).isEqualTo(DismissedIds.NONE);
    }

    private static List<Long> ids(String trader, int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(n -> DismissedIds.fingerprint(new OrderKey(trader, "C" + n % 7, "o" + n / 7)))
                .toList();
    }
}
