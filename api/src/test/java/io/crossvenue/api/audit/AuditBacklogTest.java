package io.crossvenue.api.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Desk;
import org.junit.jupiter.api.Test;

class AuditBacklogTest {
    private static final String SLOW = "";
    private static final String QUICK = AuditEntry.RESCUE_KEY;

    private final AuditBacklog backlog = new AuditBacklog();

    @Test
    void aSenderWhoseLinesAreSlowToWriteWaitsUntilTheOthersHaveHadAsLong() {
        for (int n = 0; n < 20; n++) {
            offerABatch(SLOW);
            offerABatch(QUICK);
        }
        StringBuilder turns = new StringBuilder();

        for (int turn = 0; turn < 12; turn++) {
            AuditBacklog.Turn first = backlog.nextBatch().get(0);
            boolean slow = first.entry().sender().equals(SLOW);
            first.sender().charge(slow ? 95 : 10);
            turns.append(slow ? 'S' : 'q');
        }

        assertThat(turns).hasToString("SqqqqqqqqqqS");
    }

    @Test
    void aSenderWhoHasLongKeptUpIsNotBehindANewcomer() {
        for (int n = 0; n < 100; n++) {
            offerABatch(QUICK);
            backlog.nextBatch().get(0).sender().charge(10);
        }
        offerABatch(SLOW);
        offerABatch(SLOW);
        offerABatch(QUICK);

        backlog.nextBatch().get(0).sender().charge(95);

        assertThat(backlog.nextBatch()).map(turn -> turn.entry().sender()).containsExactly(QUICK);
    }

    private void offerABatch(String sender) {
        backlog.offer(
                sender, new AuditEntry(0, "http", Desk.EMPTY, sender, sender, "", "", 64 << 10, (out, scrub) -> {}));
    }
}
