package io.crossvenue.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimesTest {
    /** Only the general parser reads an offset, so it is the referee. */
    @Test
    void aTimeInUtcIsReadOrRefusedAsTheSameTimeWithAnOffsetIs() {
        Random random = new Random(1);
        for (int round = 0; round < 50_000; round++) {
            StringBuilder time =
                    new StringBuilder("2028-02-29T23:59:50.0123456789".substring(0, 18 + random.nextInt(13)));
            for (int edits = random.nextInt(3); edits > 0; edits--) {
                time.setCharAt(random.nextInt(time.length()), "01234567890123456789-:.".charAt(random.nextInt(23)));
            }

            assertThat(read(time + "Z")).as("%s", time).isEqualTo(read(time + "+00:00"));
        }
    }

    private static String read(String time) {
        try {
            return Long.toString(Times.micros("at", time, "it"));
        } catch (Refusal refusal) {
            return refusal.detail();
        }
    }
}
