package io.crossvenue.api.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PastedTextTest {
    @Test
    void aReportLosesItsTimesAndOwnIdsButNotWhatAnOperatorOrATraderTyped() {
        assertThat(pasted(
                        "35=8|37=ORDER|11=ORDER7|17=ORDER-1:typed|198=ORDER-1|60=20270110-09:00:35.313|527=9.9|", true))
                .isEqualTo("35=8|37=|11=ORDER7|17=|-1:typed|198=|-1|60=|527=|");
    }

    @Test
    void aRequestLosesOnlyTimesThatAreInTheirOwnFields() {
        String kept =
                "37=ORDER|17=ORDER|527=a|1=20270110-09:00:35|60=20270110-09:00:35+a-key|126=2027011009003500000|x|";

        assertThat(pasted("52=20270110-09:00:35|" + kept, false)).isEqualTo("52=|" + kept);
    }

    private static String pasted(String message, boolean ours) {
        String pasted = PastedText.of(message.replace('|', '\1'), ours);
        assertThat(pasted).hasSameSizeAs(message);
        return pasted.replaceAll("\1+", "|");
    }
}
