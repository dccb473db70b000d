package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.EvenPass;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvenPassTest {
    private final ManualTime time = new ManualTime();
    private final List<Long> nextBeganNs = new ArrayList<>();
    private int taken;

    @ParameterizedTest
    @CsvSource({"0, 1", "10, 11", "100, 51", "2000, 201"})
    void aLongPassIsSpreadAndTheNextBeginsOnTime(int steps, int takenIn100Millis) {
        EvenPass.run(time, steps, () -> taken++ < steps, 2_000 * Time.MILLIS, () -> nextBeganNs.add(time.nowNs()));

        time.advance(100, () -> {});
        assertThat(taken).isEqualTo(takenIn100Millis);

        time.advance(900, () -> {});
        assertThat(taken).isEqualTo(steps + 1);

        time.advance(5_000, () -> {});
        assertThat(nextBeganNs).containsExactly(2_000 * Time.MILLIS);
    }
}
