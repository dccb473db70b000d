package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.on;
import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A is far, and offers 100 at each cent from 0.50 to 0.53. A buy of 100 with a limit of 0.52 needs only the first. */
class FreeReachTest {
    private final TestShard shard = new TestShard(Finality.ORDERED);

    @BeforeEach
    void learnThatAIsFar() {
        for (int i = 0; i < 10; i++) {
            shard.a.asks(5_000, 100);
            shard.buy(TimeInForce.IOC);
            shard.waitMillis(200);
            shard.a.reports(ChildState.FILLED, 100, ScriptedVenue.fill("x" + i, 100));
            shard.a.feedCatchesUp();
        }
        for (int price = 5_000; price <= 5_300; price += 100) {
            shard.a.asks(price, 100);
        }
    }

    @ParameterizedTest
    @CsvSource({"100, 5100, 5000", "100, 5200, 5100", "10, 5200, 5100", "100, 6000, 5100", "10, 6000, 5200"})
    void itsChildReachesWhatItWouldTakeNextAnyway(long nextOnA, int bestOnB, int price) {
        shard.a.asks(5_100, nextOnA);
        shard.a.asks(5_200, 10);
        shard.b.asks(bestOnB, 100);

        assertThat(childPrice()).isEqualTo(price);
    }

    @Test
    void itStopsShortOfAColleague() {
        shard.submit(on("A", terms(Side.SELL, 10, 5_100, TimeInForce.GTC)));
        shard.a.reports(ChildState.WORKING, 0);
        shard.a.asks(5_100, 110);
        shard.a.feedCatchesUp();

        assertThat(childPrice()).isEqualTo(5_000);
    }

    @Test
    void sizeBehindAColleagueElsewhereStillCountsAsCheaper() {
        shard.submit(on("B", terms(Side.SELL, 10, 5_000, TimeInForce.GTC)));
        shard.b.reports(ChildState.WORKING, 0);
        shard.b.asks(5_000, 10);
        shard.b.asks(5_100, 100);
        shard.b.feedCatchesUp();

        assertThat(childPrice()).isEqualTo(5_000);
    }

    private int childPrice() {
        shard.buy(TimeInForce.IOC);
        assertThat(shard.a.child().sizeHundredths()).isEqualTo(100_00);
        return shard.a.child().price();
    }
}
