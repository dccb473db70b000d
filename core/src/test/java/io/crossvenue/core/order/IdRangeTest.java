package io.crossvenue.core.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdRangeTest {
    @Test
    void anIdThatArrivesLateDoesNotMakeTheEarlierOnesNew() {
        IdRange range = fold(IntStream.concat(IntStream.range(0, 200).filter(n -> n != 100), IntStream.of(100, 200)));

        assertThat(IntStream.rangeClosed(0, 200)).allMatch(n -> range.covers("q-" + n));
        assertThat(range.covers("q-201")).isFalse();
    }

    @Test
    void aCounterIsKnownThoughEveryPairOfItsIdsIsSwapped() {
        IdRange range = fold(IntStream.range(0, 200).map(n -> n ^ 1));

        assertThat(IntStream.range(0, 200)).allMatch(n -> range.covers("q-" + n));
    }

    @Test
    void randomNumbersAreNotTakenForACounter() {
        IdRange range = fold(new SplittableRandom(1).ints(100_000, 0, 1_000_000));

        assertThat(range.covers("q-" + range.to())).isFalse();
    }

    private static IdRange fold(IntStream numbers) {
        List<IdRange> ranges = List.of();
        for (int number : numbers.toArray()) {
            ranges = IdRange.plus(ranges, "q-" + number);
        }
        assertThat(ranges).hasSize(1);
        return ranges.get(0);
    }
}
