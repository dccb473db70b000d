package io.crossvenue.lab.history;

import static io.crossvenue.lab.history.Routers.ANN;
import static io.crossvenue.lab.history.Routers.buy;
import static io.crossvenue.lab.history.Routers.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.Lease;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.router.front.Front;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each queue is sent one call more than it holds. */
class FullQueuesTest {
    private final Routers routers = Routers.trading(1);
    private final List<CompletableFuture<?>> answers = new ArrayList<>();

    @Test
    void reads() {
        assertOnlyTheLastIsRefusedAndACancelPasses(20_000, front -> front.book("C0", Outcome.YES, 1));
    }

    @Test
    void quotes() {
        assertOnlyTheLastIsRefusedAndACancelPasses(2_000, front -> front.quote(ANN.name(), "C0", buy(1)));
    }

    @Test
    void renewals() {
        Lease lease = new Lease(new Lease.Id(ANN.name(), "bot"), 60_000);
        assertOnlyTheLastIsRefusedAndACancelPasses(30_000, front -> front.renewLease(lease, front.now()));
    }

    @Test
    void ordersThatWaitForAShardToReopen() {
        routers.nodes.forEach(node -> routers.world.partition(node.machine, routers.world.machine("alder")));
        routers.nodes.forEach(node -> node.machine.powerOff());
        routers.nodes.forEach(Routers.Node::start);
        Routers.Node leader = routers.leader();

        IntStream.rangeClosed(0, 5_000)
                .forEach(n -> answers.add(leader.send(front -> front.submit(key("o" + n), buy(1)))));
        routers.runFor(500);

        assertThat(answers).filteredOn(CompletableFuture::isDone).containsExactly(answers.get(5_000));
        assertThat(routers.refused(answers.get(5_000))).hasMessageContaining("until every venue has listed");
    }

    /** Each barred id is an entry of its own. The leader adds a few entries meanwhile, so the bound is checked to within ten. */
    @Test
    void entriesThatHaveNotCommitted() {
        routers.rest("open");
        routers.runFor(100);
        Routers.Node leader = routers.leader();
        routers.others(leader).forEach(node -> node.machine.disk().hangFor(1_000_000_000L));
        OrderRef open = new OrderRef.ByKey(key("open"));
        IntConsumer bar = n -> answers.add(sendAlone(leader, front -> front.cancelOrBar(key("c" + n))));

        IntStream.range(0, 4_990).forEach(bar);
        CompletableFuture<?> last = sendAlone(leader, front -> front.submit(key("last"), buy(1)));
        routers.runFor(20);
        IntStream.range(4_990, 5_000).forEach(bar);
        CompletableFuture<?> order = sendAlone(leader, front -> front.submit(key("late"), buy(1)));
        CompletableFuture<?> amendment =
                sendAlone(leader, front -> front.amend(ANN, open, new Amendment("more", 200_00, 0)));
        CompletableFuture<?> cancel = sendAlone(leader, front -> front.cancel(ANN, open));

        for (CompletableFuture<?> refused : List.of(order, amendment)) {
            assertThat(routers.refused(refused)).hasMessageContaining("log is behind");
            assertThat(routers.refused(refused).code()).isEqualTo(RefusalCode.NO_CAPACITY);
        }
        answers.forEach(routers::result);
        routers.result(last);
        routers.result(cancel);
        routers.await(() -> routers.liveAtVenue() == 0);
        assertThat(routers.trade("afterwards", 1).filled()).isEqualTo(1_00);
    }

    private <T> CompletableFuture<T> sendAlone(Routers.Node node, Function<Front, CompletableFuture<T>> call) {
        CompletableFuture<T> answer = node.send(call);
        routers.world.runFor(Duration.ofNanos(100_000));
        return answer;
    }

    private void assertOnlyTheLastIsRefusedAndACancelPasses(int room, Function<Front, CompletableFuture<?>> call) {
        routers.rest("open");

        routers.ask(front -> {
            IntStream.rangeClosed(0, room)
                    .forEach(n -> answers.add(call.apply(front).copy()));
            return front.cancel(ANN, new OrderRef.ByKey(key("open")));
        });

        routers.await(() -> routers.liveAtVenue() == 0);
        answers.subList(0, room).forEach(routers::result);
        assertThat(routers.refused(answers.get(room)).code()).isEqualTo(RefusalCode.NO_CAPACITY);
    }
}
