package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.front.Front;
import io.crossvenue.venue.config.VenueSettings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Four shards share a venue that takes 100 messages a second. */
@Tag("slow")
class SharedLimitsTest {
    private static final int LIMIT = 100;

    private Routers routers;
    private int orders;

    @BeforeEach
    void startFourShards() {
        start(4);
    }

    private void start(int shards) {
        routers = Routers.sharded(1, shards);
        routers.venueContracts = 100;
        routers.restartVenueAs(VenueSettings.Finality.ORDERED);
        VenueTerms terms = routers.ask(Front::confirmDesk).venue("alder");
        routers.ask(front -> front.change(
                "ops", new DeskChange.PutVenues(List.of(terms.with(terms.finality(), terms.tick(), LIMIT, 0)))));
        routers.runFor(2_000);
    }

    @Test
    void oneBusyShardGetsWhatALoneShardWould() {
        sendTwiceTheLimit();

        long ofFour = routers.childrenAtVenue();
        start(1);
        sendTwiceTheLimit();

        assertThat(ofFour).isBetween(routers.childrenAtVenue() * 9 / 10, 6L * LIMIT);
    }

    @Test
    void alsoWhenItsOrdersAllArriveAtOnce() {
        rest(1_500, "C0");
        routers.runFor(5_000);

        long ofFour = routers.childrenAtVenue();
        start(1);
        rest(1_500, "C0");
        routers.runFor(5_000);

        assertThat(ofFour).isBetween(routers.childrenAtVenue() * 9 / 10, 6L * LIMIT);
    }

    @Test
    void anotherShardStillSendsAndCancelsAtOnce() {
        rest(1_500, "C0");
        routers.runFor(2_000);

        OrderRef order = rest(1, Routers.onAnotherShard(4));
        routers.runFor(20);
        assertThat(routers.ask(front -> front.order(Routers.ANN, order)).children())
                .hasSize(1);
        routers.ask(front -> front.cancel(Routers.ANN, order));
        routers.runFor(20);

        assertThat(routers.ask(front -> front.order(Routers.ANN, order)).isFinal())
                .isTrue();
    }

    @Test
    void shardsThatLoseSightOfEachOtherStayWithinTheLimit() {
        rest(1_000, "C0");
        rest(1_000, Routers.onAnotherShard(4));

        for (Routers.Node node : routers.nodes) {
            long before = routers.childrenAtVenue();
            routers.runFor(1_000);
            routers.partition(node);
            routers.runFor(1_000);
            routers.world.healAll();

            assertThat(routers.childrenAtVenue() - before).isBetween((long) LIMIT, 3L * LIMIT);
        }
    }

    private void sendTwiceTheLimit() {
        for (int ms = 0; ms < 5_000; ms += 5) {
            rest(1, "C0");
            routers.runFor(5);
        }
    }

    /** Returns the last. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private OrderRef rest(int count, String contract) {
        List<OrderKey> keys = Stream.generate(() -> new OrderKey(Routers.ANN.name(), contract, "o" + orders++))
                .limit(count)
                .toList();
        keys.forEach(key -> routers.send(front -> front.submit(key, Routers.RESTING)));
        return new OrderRef.ByKey(keys.get(count - 1));
    }
}
