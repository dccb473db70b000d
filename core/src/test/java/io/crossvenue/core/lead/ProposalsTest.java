package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.Ledger;
import io.crossvenue.core.ledger.ShardCommand;
import io.crossvenue.core.order.OrderIds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalsTest {
    /** The first step stays within the time that commands share, and the second is as to a leader whose clock is behind. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, -900_000})
    void nothingIsDatedBeforeTheLogsClock(long stepMicros) {
        ManualTime time = new ManualTime();
        Proposals proposals = new Proposals(new Ledger(new OrderIds("X", 0), order -> {}), time, () -> {}, null);
        proposals.begin(order -> {});
        long endMicros = time.wallMicros() + 1_000;
        proposals.propose(new ShardCommand.Alert("ops", "before"));
        proposals.propose(new ShardCommand.AdvanceClock(endMicros));
        time.skewMicros = stepMicros;
        proposals.propose(new ShardCommand.Alert("ops", "after"));

        assertThat(proposals.take())
                .extracting(CommandBatch::atMicros)
                .containsExactly(ManualTime.START_MICROS, endMicros);
    }
}
