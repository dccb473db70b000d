package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Fees;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.TimeInForce;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This is one of four shards, which share the 60 messages a second of A, the cheaper venue. It gets 150 orders at once. */
class SharedLimitTest {
    private static final int SHARDS = 4;
    private static final int ORDERS = 150;

    private final TestShard shard = new TestShard(venue("A", 60), Outcome.YES);

    @ParameterizedTest
    @ValueSource(ints = {3_000, 400, 200, 60, 20})
    void allWaitForTheCheapVenueWhileTheOtherShardsPassTheirPartsOn(int limitOfB) {
        burst(limitOfB, 0.97 * 45);

        assertThat(shard.a.orders).hasSize(ORDERS);
        assertThat(shard.b.orders).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 200, 100, 70})
    void noneIsLeftUnfilledIfTheOtherShardsSpareNothing(int limitOfB) {
        burst(limitOfB, 0);

        assertThat(shard.a.orders).hasSizeGreaterThan(60);
        assertThat(shard.a.orders.size() + shard.b.orders.size()).isEqualTo(ORDERS);
    }

    @Test
    void norIfTheyStopSparingHalfWay() {
        burst(60, 0.97 * 45, 1_500);

        assertThat(shard.a.orders.size() + shard.b.orders.size()).isEqualTo(ORDERS);
    }

    private void burst(int limitOfB, double sparedPerSec) {
        burst(limitOfB, sparedPerSec, Integer.MAX_VALUE);
    }

    private void burst(int limitOfB, double sparedPerSec, int sparedUntilMillis) {
        shard.change(new DeskChange.PutVenues(List.of(venue("B", limitOfB))));
        shard.standby = new Leader(shard.ledger, shard.market, SHARDS, shard.time, Tactics.STANDARD, shard);
        shard.newLeader();
        ModelVenue a = new ModelVenue(shard.a, shard, new Random(1), 0);
        ModelVenue b = new ModelVenue(shard.b, shard, new Random(1), 0);
        a.asks.put(4_000, 100_000L);
        b.asks.put(5_000, 100_000L);
        for (int ms = 0; ms < 6_000; ms++) {
            for (int i = 0; ms == 500 && i < ORDERS; i++) {
                shard.submit(terms(Side.BUY, 1, 5_000, TimeInForce.IOC));
            }
            shard.leader.gateway("A").limitShares().get(0).receive(ms < sparedUntilMillis ? sparedPerSec / 1_000 : 0);
            a.tick();
            b.tick();
            shard.waitMillis(1);
        }
    }

    private static VenueTerms venue(String name, int messagesPerSec) {
        return new VenueTerms(name, Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE);
    }
}
