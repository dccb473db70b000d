package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router reaches the leaders of only some shards. */
class StaleDeskTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void theOnlyLeaderThatIsLeftConfirmsTheDesk(int down) {
        Routers routers = Routers.spread(1, 2, 6);
        routers.nodes.subList(3 * down, 3 * down + 3).forEach(node -> node.host.kill());
        routers.runFor(3_000);

        assertThat(routers.ask(Front::confirmDesk).trader(ANN.name())).isNotNull();
    }

    /** It reaches the leader of C0's shard, but no replica of shard 0, while a key is revoked. */
    @Test
    void aRouterThatIsBehindConfirmsNoDeskAndPassesOnNoUpdateUntilThatLeaderHasBroughtItUpToDate() {
        Routers routers = Routers.spread(1, 4, 6);
        Routers.Node behind = routers.nodes.get(5);
        routers.ask(front -> front.change("operator", new DeskChange.AddKey(ANN.name(), "stolen")));
        List<Boolean> keyValidAtUpdate = new ArrayList<>();
        routers.result(behind.send(front -> {
            CompletableFuture<Cursor> live = new CompletableFuture<>();
            front.stream(ANN.name(), Cursor.START, new Front.StreamListener() {
                @Override
                public void changed(Order order, Cursor after) {
                    keyValidAtUpdate.add(front.desk().traderWithKeyHash("stolen") != null);
                }

                @Override
                public void live(Cursor at) {
                    live.complete(at);
                }
            });
            return live;
        }));
        routers.nodes.subList(0, 3).forEach(node -> routers.world.partition(node.machine, behind.machine));
        routers.runFor(3_000);

        routers.ask(front -> front.change("operator", new DeskChange.RevokeKey(ANN.name(), "stolen")));
        CompletableFuture<Desk> confirmed = behind.send(Front::confirmDesk);
        routers.trade("secret", 5);

        assertThat(routers.result(confirmed).revoked("stolen")).isTrue();
        routers.await(() -> !keyValidAtUpdate.isEmpty());
        assertThat(keyValidAtUpdate).containsOnly(false);
    }
}
