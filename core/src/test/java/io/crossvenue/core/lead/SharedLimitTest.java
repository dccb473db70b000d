package io.crossvenue.core.lead;

import static io.crossvenue.core.lead.TestOrders.terms;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** This is one of four shards, which share the 60 messages a second of A, the cheaper venue. It gets 150 orders at once. */
class SharedLimitTest {
    private static final int SHARDS = 4;
    private static final int ORDERS = 150;

    private final TestShard shard = new TestShard(venue("A", 60), Outcome.YES);

    @ParameterizedTest
    @ValueSource(ints = {3_000, 400, 200})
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
    @ExpectedToFail(
            value = "A shard counts on only its own part of the dearer venue",
            withExceptions = MultipleFailuresError.class)
    void allWaitEvenIfTheDearerVenueIsAsTight() {
        burst(60, 0.97 * 45);

        assertSoftly(promise -> {
            promise.assertThat(shard.a.orders.size()).isEqualTo(ORDERS);
            promise.assertThat(shard.b.orders.size()).isZero();
        });
    }

    private void burst(int limitOfB, double sparedPerSec) {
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
            shard.leader.gateway("A").limitShares().get(0).receive(sparedPerSec / 1_000);
            a.tick();
            b.tick();
            shard.waitMillis(1);
        }
    }

    private static VenueTerms venue(String name, int messagesPerSec) {
        return new VenueTerms(name, Finality.ORDERED, 100, messagesPerSec, 0, Fees.FREE);
    }
}
