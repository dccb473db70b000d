package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Note;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptAlertsTest {
    private static final Note PRECIOUS = new Note(0, "operator", "by phone");
    private static final List<Note> NOISE = IntStream.range(0, 150)
            .mapToObj(at -> new Note(at, "alder", "A-1: bust of what a venue's own words may say"))
            .toList();

    @ParameterizedTest
    @CsvSource({"SETTLEMENT, OTHER", "CORRECTION, OTHER", "SETTLEMENT, CORRECTION"})
    void alertsPushOutOnlyOlderOnesOfTheirKind(AlertKind precious, AlertKind noise) {
        List<Note> kept = after(precious, noise, LedgerRules.CURRENT);

        assertThat(kept).startsWith(PRECIOUS);
        assertThat(kept.subList(1, kept.size())).isEqualTo(NOISE.subList(50, 150));
    }

    @Test
    void anOlderLogReplaysToTheLastHundredOfAll() {
        assertThat(after(AlertKind.SETTLEMENT, AlertKind.OTHER, LedgerRules.FROM_0_4))
                .isEqualTo(NOISE.subList(50, 150));
    }

    @Test
    void thoseOfAnOlderSnapshotCountAsOthers() {
        KeptAlerts old = new KeptAlerts(NOISE.subList(0, 100), List.of());

        assertThat(old.plus(NOISE.get(100), AlertKind.OTHER, LedgerRules.CURRENT)
                        .notes())
                .isEqualTo(NOISE.subList(1, 101));
    }

    private static List<Note> after(AlertKind precious, AlertKind noise, LedgerRules rules) {
        KeptAlerts kept = new KeptAlerts(List.of(), List.of()).plus(PRECIOUS, precious, rules);
        for (Note alert : NOISE) {
            kept = kept.plus(alert, noise, rules);
        }
        return kept.notes();
    }
}
