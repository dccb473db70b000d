package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static io.crossvenue.core.order.ChildState.FILLED;
import static io.crossvenue.core.order.Side.BUY;
import static io.crossvenue.core.order.TimeInForce.IOC;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.core.order.Saving;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The saving compares the same size on both sides. */
class SavingTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @ParameterizedTest
    @ValueSource(ints = {5_210, 9_900})
    void theSameFillsSaveTheSameUnderAnyLimit(int limit) {
        shard.a.asks(5_000, 60);
        shard.b.asks(5_200, 80);
        Saving againstB = new Saving(80_00, 60 * 20_000);

        assertThat(shard.leader.quote("T", "C", terms(BUY, 140, limit, IOC)).saving())
                .isEqualTo(againstB);
        long order = shard.submit(terms(BUY, 140, limit, IOC));
        shard.a.reports(FILLED, 60, new Execution("a", 5_000, 60_00, 0));
        shard.b.reports(FILLED, 80, new Execution("b", 5_200, 80_00, 0));

        assertThat(shard.order(order).saving()).isEqualTo(againstB);
    }

    @Test
    void afterABustWhatStandsIsComparedWithAsMuchOfTheVenuesBestLevels() {
        shard.a.asks(5_000, 20);
        shard.a.asks(5_300, 20);
        shard.a.asks(5_900, 60);
        shard.b.asks(5_100, 30);
        long order = shard.submit(terms(BUY, 70, 9_900, IOC));
        Execution second = new Execution("a2", 5_300, 20_00, 0);
        shard.a.reports(FILLED, 40, new Execution("a1", 5_000, 20_00, 0), second);
        shard.b.reports(FILLED, 30, new Execution("b", 5_100, 30_00, 0));
        assertThat(shard.order(order).saving()).isEqualTo(new Saving(70_00, 30 * 80_000));

        shard.a.reports(FILLED, 40, ScriptedVenue.restated(second, new Restatement("c", true, 5)));

        // B's 30 at 0.51 stand in for A's 20 at 0.53 and 10 at 0.59.
        assertThat(shard.order(order).saving()).isEqualTo(new Saving(50_00, 20 * 20_000 + 10 * 80_000));
    }

    @Test
    void anOrderThatHasFilledNothingHasLostNothing() {
        shard.a.asks(5_000, 100);

        assertThat(shard.order(shard.submit(terms(BUY, 100, 9_900, IOC))).saving())
                .isEqualTo(new Saving(0, 0));
    }
}
