package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.venue.runtime.VenueBranch;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four shards at a venue that gives the account three sessions, which the desk has not been told. */
class FewSessionsTest {
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 4", "3, 4", "4, 6", "5, 6"})
    void afterAPowerCutTheShardsTakeTurnsToListAndEveryRestingChildCanBeCancelled(long seed, int shards) {
        Routers routers = Routers.sharded(seed, shards);
        routers.venueContracts = 40;
        routers.restartVenueWith(Map.of("finality", "ordered", "sessions", 3));
        routers.runFor(5_000);
        List<OrderKey> keys = IntStream.range(0, routers.venueContracts)
                .mapToObj(contract -> new OrderKey(Routers.ANN.name(), "C" + contract, "resting " + contract))
                .toList();
        routers.ask(front -> front.change(
                "operator",
                new DeskChange.PutContracts(keys.stream()
                        .map(key -> new Contract(key.contract(), "", List.of()))
                        .toList())));
        routers.runFor(1_000);
        // A shard that has no session refuses its orders.
        List<OrderKey> taken = keys.stream()
                .filter(key -> routers.<Boolean>ask(
                        front -> front.submit(key, Routers.RESTING).handle((order, refusal) -> refusal == null)))
                .toList();
        routers.runFor(1_000);
        long live = routers.liveAtVenue();
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.runFor(60_000);

        routers.nodes.forEach(Routers.Node::start);
        routers.runFor(40_000);

        assertThat(routers.<Boolean>ask(front -> CompletableFuture.completedFuture(front.reopening())))
                .isFalse();
        assertThat(routers.liveAtVenue()).isPositive().isEqualTo(live);
        taken.forEach(key -> routers.ask(front -> front.cancel(Routers.ANN, new OrderRef.ByKey(key))));
        routers.await(() -> routers.liveAtVenue() == 0);
    }

    @Test
    void theShardThatIsLeftOutRaisesAnAlertAndRedialsRarely() {
        Routers routers = Routers.sharded(1, 4);
        routers.restartVenueWith(Map.of("finality", "ordered", "sessions", 3));
        routers.runFor(40_000);
        long refused = routers.count(VenueBranch.LOGON_REFUSED);

        routers.runFor(10_000);

        assertThat(routers.count(VenueBranch.LOGON_REFUSED) - refused).isBetween(1L, 3L);
        assertThat(IntStream.range(0, 4)
                        .boxed()
                        .flatMap(shard -> routers.ask(front -> front.health(shard)).alerts().stream()))
                .anySatisfy(alert ->
                        assertThat(alert.text()).contains("alder serves other shards", "3 of 3 order sessions"));
    }
}
