package io.crossvenue.router.shard.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Invariant;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.ledger.DeskCommand;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.platform.Host;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.virtual.World;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaReadsTest {
    @Test
    void aReadThatBreaksAnInvariantIsRefusedAndStopsNothing() {
        Host host = new World(1).machine("router").start();
        Ledger ledger = new Ledger(new OrderIds("K7Q2M9XA", 0), order -> {});
        ledger.apply(new DeskCommand.Revise(new Revision(1, 0, "init", 0, new DeskChange.Together(List.of()))), 0);
        ReplicaReads reads = new ReplicaReads(
                1,
                host,
                host.newLoop("shard"),
                Runnable::run,
                new CommittedLedger(() -> ledger),
                null,
                () -> 0,
                contract -> {
                    Invariant.check(false, "the time is not known");
                    return null;
                });
        ToldNotices front = new ToldNotices();

        reads.take(front.caller(new Call.ShowBook("C0", Outcome.YES, 10)));

        assertThat(front.told)
                .containsExactly(new Notice.Refused(
                        ToldNotices.CALL,
                        RefusalCode.UNAVAILABLE,
                        "a replica failed on this request, and has logged why"));
    }
}
