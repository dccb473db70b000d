package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class VersionGapTest {
    @Test
    void aCursorFromBeforeAnEarlierReleaseRanAgainIsNotVouchedFor() {
        Ledger ledger = LedgerTest.withOneOrder();
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_4), 0);
        ledger.apply(new ShardCommand.SkipTo(100), 0);
        // The backup is made here. An upgraded cluster gives out the cursor 250, and then 0.4.0 is restored.
        ledger.apply(new ShardCommand.SkipTo(300), 0);
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.FROM_0_5), 0);
        ledger.apply(new ShardCommand.SkipTo(400), 0);

        assertThat(ledger.skipped(250)).isTrue();
        assertThat(ledger.skipped(400)).isFalse();
        assertThat(ledger.skipped(0)).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "only the gaps of the last 1,000 terms are kept, and every older cursor is doubted",
            withExceptions = MultipleFailuresError.class)
    void aCursorOutlivesChangesOfLeader() {
        Ledger ledger = LedgerTest.withOneOrder();
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        ledger.apply(new ShardCommand.SkipTo(100), 0);
        long cursor = ledger.version();
        assertThat(ledger.skipped(cursor)).isFalse();

        for (int term = 2; term <= 1_100; term++) {
            ledger.apply(new ShardCommand.SkipTo(100L * term), 0);
        }

        assertSoftly(promise -> promise.assertThat(ledger.skipped(cursor)).isFalse());
    }

    @Test
    void aLossIsPastEveryCursorOfItsTerm() {
        Ledger ledger = LedgerTest.withOneOrder();
        ledger.apply(new ShardCommand.AdoptRules(LedgerRules.CURRENT), 0);
        ledger.apply(new OrderEdit.Annotate(1, "versions outrun numbers"), 0);
        long cursor = ledger.version();

        ledger.apply(new HistoryCommand.HistoryLost(0, 0, "a forgotten child"), 0);

        assertThat(ledger.history().lostThrough()).isGreaterThan(cursor).isLessThanOrEqualTo(ledger.version());
    }

    @Test
    void aVersionFromBeforeTheOldestGapIsOnlyInDoubt() {
        List<VersionGap> gaps = List.of(new VersionGap(50, 100));

        assertThat(VersionGap.mayHold(gaps, 50)).isTrue();
        assertThat(VersionGap.holds(gaps, 50)).isFalse();
        assertThat(VersionGap.holds(gaps, 51)).isTrue();
    }
}
