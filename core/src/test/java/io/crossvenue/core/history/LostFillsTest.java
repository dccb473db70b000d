package io.crossvenue.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ledger.HistoryCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Side;
import org.junit.jupiter.api.Test;

class LostFillsTest {
    private final Ledger ledger = new Ledger(new OrderIds("cv", 0), order -> {});

    @Test
    void whatAVenueListedAfterARestoreUnderAnEarlierReleaseIsUnknown() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_5), 100);
        ledger.apply(new HistoryCommand.HistoryLost(0, 7, "restored"), 200);
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 300);

        assertThat(whyUnmarked()).contains("before its upgrade", "unknown").doesNotContain("has not listed");
    }

    @Test
    void afterALaterLossTheVenueHasNotListedIt() {
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 100);
        ledger.apply(new HistoryCommand.HistoryLost(0, 7, "restored"), 200);

        assertThat(whyUnmarked()).startsWith("alder has not listed");
    }

    private String whyUnmarked() {
        return new LostFills("K-1", "alder", "C0", Side.BUY, 7_00)
                .whyUnmarked(ledger.history(), ledger.positions().marks().recordsSinceMicros());
    }
}
