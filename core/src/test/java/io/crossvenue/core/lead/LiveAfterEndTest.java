package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.ScriptedVenue.fill;
import static io.crossvenue.core.order.ChildState.CANCELLED;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.ChildState.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.venue.VenueReport;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A child of 100 has filled 40, and one report ends it with a larger total. */
class LiveAfterEndTest {
    private final TestShard shard = new TestShard(Finality.NONE);
    private final long order = shard.restOnA();

    @ParameterizedTest
    @CsvSource({"WORKING,100", "FILLED,100", "WORKING,1000000"})
    void aChildThatIsStillLiveIsCancelledAndFreesNothing(ChildState said, long total) {
        shard.a.reports(said, total, fill("x", 40));
        answersLive();
        answersLive();

        assertThat(shard.ledger.quarantine("A")).isNotEmpty();
        assertThat(shard.a.cancels).containsExactly(shard.a.child());

        shard.a.reports(CANCELLED, 40);
        shard.waitMillis(1_000);
        assertThat(shard.order(order).reserved()).isEqualTo(Sizes.of(total));
        assertThat(shard.order(order).childCount()).isEqualTo(1);
    }

    @Test
    void itsCancelIsRepeatedUntilItsVenueEndsIt() {
        foundLive();
        answersLive();
        assertThat(shard.a.cancels).hasSize(2);

        shard.a.drop();
        shard.a.logOn();
        assertThat(shard.a.cancels).hasSize(3);

        shard.a.reports(CANCELLED, 40);
        shard.waitMillis(1_000);
        shard.a.answers(CANCELLED, 40);
        shard.a.drop();
        shard.a.logOn();
        assertThat(shard.a.cancels).hasSize(3);
    }

    @Test
    void aNewLeaderFindsItToo() {
        shard.a.reports(WORKING, 100, fill("x", 40));
        shard.newLeader();
        answersLive();
        answersLive();

        assertThat(shard.ledger.quarantine("A")).contains("answered that it is live");
        assertThat(shard.a.cancels).containsExactly(shard.a.child());
    }

    @Test
    void itCanBeSettledOnlyOnceItsVenueHasEndedIt() {
        foundLive();
        List<Optional<Refusal>> answered = shard.settle(order, false);
        shard.a.answers(WORKING, 40);
        List<Optional<Refusal>> unanswered = shard.settle(order, false);
        shard.waitMillis(3_500);
        List<Optional<Refusal>> cancelled = shard.settle(order, false);
        shard.a.answers(CANCELLED, 40);

        assertThat(answered.get(0).orElseThrow()).hasMessageContaining("still reports");
        assertThat(unanswered.get(0).orElseThrow()).hasMessageContaining("last reported");
        assertThat(cancelled).containsExactly(Optional.empty());
        assertThat(shard.order(order).isFinal()).isTrue();
        assertThat(shard.order(order).filled()).isEqualTo(40_00);
    }

    @Test
    void olderNewsContradictsNothing() {
        shard.a.drop();
        shard.a.logOn();
        shard.waitMillis(1_000);
        long earlierQuery = shard.a.lastQuery();
        long earlier = shard.a.now();
        shard.waitMillis(10);
        shard.a.reports(FILLED, 100, fill("y", 60));
        shard.waitMillis(1_000);

        saysLive(earlierQuery, earlier - 1, earlier - 1);
        saysLive(earlierQuery, earlier, earlier);
        saysLive(0, earlier, earlier);
        for (int i = 0; i < 2; i++) { // From a status store that lags.
            saysLive(shard.a.lastQuery(), shard.a.now(), earlier + i);
            shard.waitMillis(1_000);
        }
        shard.a.answers(FILLED, 100, fill("x", 40));

        assertThat(shard.ledger.quarantine("A")).isEmpty();
        assertThat(shard.a.cancels).isEmpty();
        assertThat(shard.order(order).filled()).isEqualTo(100_00);
    }

    private void foundLive() {
        shard.a.reports(WORKING, 100, fill("x", 40));
        answersLive();
        answersLive();
    }

    private void answersLive() {
        shard.waitMillis(1_000);
        shard.a.answers(WORKING, 40, fill("x", 40));
    }

    private void saysLive(long queryId, long atMicros, long asOfMicros) {
        shard.a.says(new VenueReport.Found(
                shard.a.child().childId(),
                atMicros,
                queryId,
                asOfMicros,
                WORKING,
                0,
                List.of(),
                VenueReport.Trouble.NONE,
                ""));
    }
}
