package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venue.runtime.VenueBranch;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four shards at a venue that gives the account three sessions, which the desk has not been told. */
class FewSessionsTest {
    private final Routers routers = Routers.sharded(1, 4);

    @Test
    void theShardThatIsLeftOutRaisesAnAlertAndRedialsRarely() {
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
