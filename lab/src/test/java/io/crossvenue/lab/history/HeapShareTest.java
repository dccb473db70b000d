package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.replication.placement.PlacementPlanner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeapShareTest {
    @Test
    void retiredRoutersTakeNoShareOfTheShards() {
        Routers shrunk = Routers.spread(1, 2, 6);
        for (Routers.Node leaver : shrunk.nodes.subList(3, 6)) {
            shrunk.result(shrunk.nodes
                    .get(0)
                    .router
                    .placementKeeper()
                    .change(now -> PlacementPlanner.retire(now, leaver.id)));
            shrunk.await(() -> !shrunk.nodes.get(0).router.placement().inUse().contains(leaver.id));
            shrunk.runFor(5_000);
            leaver.host.kill();
        }

        assertThat(ordersThatFit(shrunk))
                .isEqualTo(ordersThatFit(Routers.spread(1, 2, 3)))
                .isBetween(10L, 999L);
    }

    private static long ordersThatFit(Routers routers) {
        for (Routers.Node node : routers.nodes.subList(0, 3)) {
            node.machine.setHeapBytes(1 << 20);
            node.host.kill();
            node.start();
        }
        routers.awaitReady();
        return IntStream.range(0, 1_000)
                .takeWhile(n -> {
                    routers.runFor(100);
                    return routers.ask(front -> front.submit(Routers.key("o" + n), Routers.RESTING)
                            .handle((saved, failure) -> failure == null));
                })
                .count();
    }
}
