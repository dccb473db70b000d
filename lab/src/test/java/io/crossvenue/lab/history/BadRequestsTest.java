package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.buy;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import io.crossvenue.router.RouterEvent;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class BadRequestsTest {
    private static final String HALF_A_PAIR = "C0\ud83d";

    private final Routers routers = Routers.trading(1);

    @Test
    void whatCannotBeEncodedIsRefusedAndNeverReachesTheNextLeader() {
        List<Function<Front, CompletableFuture<?>>> calls = List.of(
                front -> front.submit(new OrderKey("ann", HALF_A_PAIR, "a"), buy(1)),
                front -> front.submit(Routers.key("b"), buy(0)),
                front -> front.submit(new OrderKey("ann", "C".repeat(5 << 20), "c"), buy(1)),
                front -> front.quote(Routers.ANN.name(), HALF_A_PAIR, buy(1)),
                front -> front.resume("operator", HALF_A_PAIR, front.now()),
                front -> front.change(
                        "operator", new DeskChange.PutContracts(List.of(new Contract("C1", HALF_A_PAIR, List.of())))));
        Routers.Node follower = routers.follower();

        for (Function<Front, CompletableFuture<?>> call : calls) {
            assertThat(routers.refusal(follower.send(call::apply))).isIn(Refusal.Kind.INVALID, Refusal.Kind.NOT_FOUND);
        }
        routers.leader().router.handOver();
        routers.runFor(1_000);

        assertAllTrade();
    }

    /** No parser makes such terms. They stand for any request that trips a bug in the leader. */
    @Test
    void aCallThatFailsOnTheLeaderGetsAnErrorAndIsTriedOnce() {
        Terms broken = new Terms(null, null, 1_00, 5_000, TimeInForce.IOC, 0);
        long term = routers.leader().status().term();

        assertThat(routers.refusal(routers.follower().send(front -> front.submit(Routers.key("a"), broken))))
                .isEqualTo(Refusal.Kind.UNAVAILABLE);
        assertThat(routers.leader().status().term()).isEqualTo(term);
        routers.leader().router.handOver();
        routers.runFor(1_000);

        assertThat(routers.count(RouterEvent.CALL_FAILED)).isEqualTo(1);
        assertAllTrade();
    }

    private void assertAllTrade() {
        assertThat(routers.nodes).allMatch(node -> node.host.alive());
        assertThat(routers.trade("good", 5).filled()).isEqualTo(5_00);
    }
}
