package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Router 0 holds only shard 0, and asks whether its FIX sessions would be better off elsewhere. */
@Tag("slow")
class BetterRouterTest {
    private final Routers routers = Routers.spread(1, 2, 5);
    private final Routers.Node asker = routers.nodes.get(0);

    @Test
    void oneCutLinkToALeaderLosesItsShardThoughAMajorityIsInReach() {
        Routers three = Routers.trading(1);
        Routers.Node cut = three.follower();
        three.world.partition(cut.machine, three.leader().machine);
        three.runFor(5_000);

        assertThat(three.<List<Integer>>result(
                        cut.send(front -> CompletableFuture.completedFuture(front.shardsOutOfReach()))))
                .containsExactly(0);
        assertThat(Stream.generate(() -> three.result(cut.send(Front::anotherRouterIsBetter)))
                        .limit(5))
                .contains(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void thereIsOneOnlyIfTheLostShardIsUpForOthers(boolean upForOthers) {
        if (upForOthers) {
            routers.nodes.subList(2, 5).forEach(far -> routers.world.partition(asker.machine, far.machine));
            routers.nodes.get(2).machine.powerOff(); // So that shard 0's leader is in reach.
        } else {
            routers.majorityOnlyOf(1).forEach(node -> node.machine.powerOff());
        }
        routers.runFor(10_000);
        assertThat(routers.<List<Integer>>result(
                        asker.send(front -> CompletableFuture.completedFuture(front.shardsOutOfReach()))))
                .containsExactly(1);

        // The first answers come before the links are up.
        assertThat(Stream.generate(() -> routers.result(asker.send(Front::anotherRouterIsBetter)))
                        .limit(5)
                        .anyMatch(yes -> yes))
                .isEqualTo(upForOthers);
    }
}
