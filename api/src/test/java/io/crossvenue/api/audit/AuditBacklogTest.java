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
            backlog.offer(batchFilledBy(SLOW));
            backlog.offer(batchFilledBy(QUICK));
        }
        StringBuilder turns = new StringBuilder();

        for (int turn = 0; turn < 12; turn++) {
            String sender = backlog.nextBatch().get(0).sender();
            backlog.charge(sender, sender.equals(SLOW) ? 95 : 10);
            turns.append(sender.equals(SLOW) ? 'S' : 'q');
        }

        assertThat(turns).hasToString("SqqqqqqqqqqS");
    }

    @Test
    void aSenderWhoHasLongKeptUpIsNotBehindANewcomer() {
        for (int n = 0; n < 100; n++) {
            backlog.offer(batchFilledBy(QUICK));
            backlog.charge(backlog.nextBatch().get(0).sender(), 10);
        }
        backlog.offer(batchFilledBy(SLOW));
        backlog.offer(batchFilledBy(SLOW));
        backlog.offer(batchFilledBy(QUICK));

        backlog.charge(backlog.nextBatch().get(0).sender(), 95);

        assertThat(backlog.nextBatch()).map(AuditEntry::sender).containsExactly(QUICK);
    }

    private static AuditEntry batchFilledBy(String sender) {
        return new AuditEntry(0, "http", Desk.EMPTY, sender, "", "", 64 << 10, (out, scrub) -> {});
    }
}
