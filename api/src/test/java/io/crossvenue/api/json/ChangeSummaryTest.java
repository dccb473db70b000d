package io.crossvenue.api.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Limits;
import org.junit.jupiter.api.Test;

class ChangeSummaryTest {
    @Test
    void aTimeOfDayKeepsItsColon() {
        assertThat(ChangeSummary.of(new DeskChange.SetLimits("", Limits.DEFAULT)))
                .contains("messagesPerSec 2000, children none", "dayStarts 00:00, zone UTC");
    }
}
