package io.crossvenue.core.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.Test;

class TakerQueriesTest {
    @Test
    void aTakersFirstReportPutsItsQueryOffUntilItsOtherReportsAreLate() {
        int silentMillis = millisUntilAsked(taking());
        TestShard shard = taking();
        shard.waitMillis(silentMillis - 1);

        shard.a.reports(ChildState.WORKING, 0);

        // That is three fifths of the 50 ms that a new leader expects of a round trip.
        assertThat(millisUntilAsked(shard)).isEqualTo(30);
    }

    private static TestShard taking() {
        TestShard shard = new TestShard(Finality.ORDERED);
        shard.a.asks(5_000, 100);
        shard.buy(TimeInForce.IOC);
        return shard;
    }

    private static int millisUntilAsked(TestShard shard) {
        int millis = 0;
        for (; shard.a.queries.isEmpty() && millis < 1_000; millis++) {
            shard.waitMillis(1);
        }
        return millis;
    }
}
