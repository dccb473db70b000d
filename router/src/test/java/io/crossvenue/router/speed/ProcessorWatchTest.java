package io.crossvenue.router.speed;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.ProcessorTimes;
import io.crossvenue.router.speed.SpeedMessage.Processors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessorWatchTest {
    private ProcessorTimes sum = new ProcessorTimes(1, 1, 1, 1);
    private final ProcessorWatch watch = new ProcessorWatch(() -> sum);

    @ParameterizedTest
    @CsvSource({
        "its own load fills the machine, 100, 0, 0, 0, AMPLE",
        "the host withholds a tenth, 45, 0, 5, 50, AMPLE",
        "the host withholds half, 20, 0, 20, 60, SHORT",
        "others take half of a full machine, 50, 50, 0, 0, SHORT",
        "others take half and leave room, 20, 50, 0, 30, FAIR",
        "nothing is known, 0, 0, 0, 0, FAIR"
    })
    void onlyWhatOthersTakeCounts(String story, int own, int others, int stolen, int idle, Processors verdict) {
        assertThat(after(11, own, others, stolen, idle)).as(story).isEqualTo(verdict);
    }

    @Test
    void oneBadSecondCountsForTen() {
        after(11, 50, 0, 0, 50);
        after(1, 25, 0, 25, 50);

        assertThat(after(9, 50, 0, 0, 50)).isEqualTo(Processors.FAIR);
        assertThat(after(1, 50, 0, 0, 50)).isEqualTo(Processors.AMPLE);
    }

    private Processors after(int seconds, int own, int others, int stolen, int idle) {
        sum = new ProcessorTimes(sum.own() + own, sum.others() + others, sum.stolen() + stolen, sum.idle() + idle);
        Processors verdict = watch.take();
        return seconds == 1 ? verdict : after(seconds - 1, own, others, stolen, idle);
    }
}
