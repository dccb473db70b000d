package io.crossvenue.core.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Which ids an order knows that it has spent, and what that costs it. */
class TrimmedTest {
    @Test
    void numbersThatWereSkippedOrAreWrittenOtherwiseAreNotSpent() {
        Trimmed trimmed = spend(IntStream.range(0, 3_000).filter(n -> n < 500 || n % 3 == 0));

        assertThat(IntStream.range(0, 3_100))
                .allMatch(n -> trimmed.hasSpent("q-" + n) == (n < 500 || (n < 3_000 && n % 3 == 0)));
        assertThat(trimmed.hasSpent("q-0100")).isFalse();
    }

    @Test
    void anIdThatArrivesLateDoesNotMakeTheEarlierOnesNew() {
        Trimmed trimmed =
                spend(IntStream.concat(IntStream.range(0, 200).filter(n -> n != 100), IntStream.of(100, 200)));

        assertThat(IntStream.rangeClosed(0, 200)).allMatch(n -> trimmed.hasSpent("q-" + n));
        assertThat(trimmed.hasSpent("q-201")).isFalse();
    }

    @Test
    void aCounterWithGapsOrWithEveryPairSwappedStopsCostingMemory() {
        for (int[] numbers : List.of(
                IntStream.range(0, 30_000).map(n -> 7 * n).toArray(),
                IntStream.range(0, 30_000).map(n -> n ^ 1).toArray())) {
            Trimmed trimmed = spend(IntStream.of(numbers));

            assertThat(IntStream.of(numbers)).allMatch(n -> trimmed.hasSpent("q-" + n));
            assertThat(trimmed.idHashes()).hasSizeLessThan(Trimmed.EXACT_HASHES_MAX + 200);
        }
    }

    @Test
    void evenThenAStartTimeAndACounterAreNewAfterARestart() {
        Trimmed trimmed = spend(
                LongStream.range(1, 30_000).mapToObj(n -> "1799400000" + 7 * n).toList());

        assertThat(IntStream.range(1, 2_000)).noneMatch(n -> trimmed.hasSpent("1799403600" + n));
    }

    @Test
    void randomNumbersAreNotTakenForACounter() {
        Trimmed trimmed = spend(new SplittableRandom(1).ints(100_000, 0, 1_000_000));

        assertThat(trimmed.ids()).noneMatch(IdRange::isCounter);
    }

    private static Trimmed spend(IntStream numbers) {
        return spend(numbers.mapToObj(n -> "q-" + n).toList());
    }

    private static Trimmed spend(List<String> ids) {
        Trimmed trimmed = Trimmed.NONE;
        for (int at = 0; at < ids.size(); at += 32) {
            trimmed = trimmed.plusSpent(ids.subList(at, Math.min(ids.size(), at + 32)));
        }
        return trimmed;
    }
}
