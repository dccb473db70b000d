package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Note;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeptAlertsTest {
    private static final Fill TRADE = new Fill("A-1", "E1", "alder", 5000, 100, 0, 0, 0, 0, LiquidityFlag.TAKER);
    private static final Note SETTLEMENT = new Note(0, "operator", Interventions.settled("A-1", 100, "by phone"));
    private static final List<Note> NOISE = IntStream.range(0, 150)
            .mapToObj(at -> new Note(at, "alder", "alder answers nothing"))
            .toList();

    @Test
    void otherAlertsPushOutNoCorrectionOrSettlement() {
        List<Note> precious = new ArrayList<>(List.of(SETTLEMENT));
        for (Correction.Kind kind : Correction.Kind.values()) {
            precious.add(correction(kind, 0));
        }

        List<Note> kept = after(precious, NOISE, LedgerRules.CURRENT);

        assertThat(kept.subList(0, precious.size())).isEqualTo(precious);
        assertThat(kept.subList(precious.size(), kept.size())).isEqualTo(NOISE.subList(50, 150));
    }

    @Test
    void bustsPushOutOnlyOlderCorrections() {
        List<Note> busts = IntStream.range(0, 150)
                .mapToObj(at -> correction(Correction.Kind.BUST, at))
                .toList();

        assertThat(after(List.of(SETTLEMENT), busts, LedgerRules.CURRENT))
                .hasSize(101)
                .startsWith(SETTLEMENT, busts.get(50));
    }

    @Test
    void anOlderLogReplaysToTheLastHundredOfAll() {
        assertThat(after(List.of(SETTLEMENT), NOISE, LedgerRules.FROM_0_4)).isEqualTo(NOISE.subList(50, 150));
    }

    private static Note correction(Correction.Kind kind, long atMicros) {
        return new Note(atMicros, "alder", "A-1: " + new Correction(kind, "X1", TRADE).describe());
    }

    private static List<Note> after(List<Note> before, List<Note> raised, LedgerRules rules) {
        List<Note> kept = before;
        for (Note alert : raised) {
            kept = KeptAlerts.plus(kept, alert, rules);
        }
        return kept;
    }
}
