package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** "Not found" frees a child only if the finality under which it left, and today's, both allow that. */
class FinalityChangeTest {
    static List<String[]> changes() {
        return List.of(
                new String[] {"ORDERED", "ORDERED", "true"},
                new String[] {"ORDERED", "DEADLINE", "false"},
                new String[] {"ORDERED", "NONE", "false"},
                new String[] {"DEADLINE", "ORDERED", "true"},
                new String[] {"DEADLINE", "DEADLINE", "true"},
                new String[] {"DEADLINE", "NONE", "false"},
                new String[] {"NONE", "ORDERED", "false"},
                new String[] {"NONE", "DEADLINE", "false"},
                new String[] {"NONE", "NONE", "false"});
    }

    @ParameterizedTest
    @MethodSource("changes")
    void underThisLeaderAndTheNext(Finality then, Finality today, boolean freed) {
        for (boolean takeover : List.of(false, true)) {
            TestShard shard = new TestShard(then);
            long order = sendAndChange(shard, today);
            if (takeover) {
                shard.newLeader();
            }

            assertThat(afterNotFound(shard, order, 0)).isEqualTo(freed ? ChildState.LOST : ChildState.PENDING);
        }
    }

    @ParameterizedTest
    @MethodSource("changes")
    void forAChildThatWasSettledByHand(Finality then, Finality today, boolean freed) {
        TestShard shard = new TestShard(then);
        long order = sendAndChange(shard, today);
        shard.waitMillis(11_000);
        shard.settle(order, false);
        shard.waitMillis(4_000);
        assertThat(shard.ledger.followUps().strays()).hasSize(1);

        afterNotFound(shard, order, 0);

        assertThat(shard.ledger.followUps().strays()).hasSize(freed ? 0 : 1);
    }

    @ParameterizedTest
    @MethodSource("changes")
    void forAChildThatAnOlderReleaseSent(Finality then, Finality today, boolean freed) {
        TestShard shard = new TestShard(then);
        shard.a.drop();
        shard.b.drop();
        long order = shard.buy(TimeInForce.GTC);
        Intent old = new Intent(
                new Listing("A", "C.A", Outcome.YES),
                5_000,
                100_00,
                true,
                then == Finality.DEADLINE ? shard.a.now() : 0);
        shard.ledger.apply(new Command.Route(order, old), shard.time.wallMicros());
        shard.standby.follow(shard.order(order));
        shard.newLeader();
        change(shard, today);

        assertThat(afterNotFound(shard, order, 0)).isEqualTo(freed ? ChildState.LOST : ChildState.PENDING);
    }

    @ParameterizedTest
    @CsvSource({"DEADLINE", "ORDERED"})
    void aDeadlineMustHavePassedWhateverHoldsToday(Finality today) {
        TestShard shard = new TestShard(Finality.DEADLINE);

        assertThat(afterNotFound(shard, sendAndChange(shard, today), 2_000)).isEqualTo(ChildState.PENDING);
    }

    private static long sendAndChange(TestShard shard, Finality today) {
        shard.a.asks(5_000, 100);
        long order = shard.buy(TimeInForce.IOC);
        change(shard, today);
        return order;
    }

    private static void change(TestShard shard, Finality today) {
        shard.change(new DeskChange.PutVenues(List.of(new VenueTerms("A", today, 100, 3_000, 0, Fees.FREE))));
    }

    private static ChildState afterNotFound(TestShard shard, long order, long lagMillis) {
        shard.waitMillis(2_000);
        shard.a.doesNotFind(shard.order(order).children().get(0).id(), shard.a.lastQuery(), lagMillis);
        return shard.order(order).children().get(0).state();
    }
}
