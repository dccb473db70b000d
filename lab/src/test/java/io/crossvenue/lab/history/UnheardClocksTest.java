package io.crossvenue.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.plan.MergedBook;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A replica of five follows its leader, and is cut off from the other three. */
class UnheardClocksTest {
    private final Routers routers = Routers.ofFive(1);

    @Test
    void aBookReadStopsNoRouter() {
        Routers.Node leader = routers.leader();
        Routers.Node restarted = routers.follower();
        restarted.host.kill();
        routers.others(restarted).stream()
                .filter(other -> other != leader)
                .forEach(other -> routers.world.partition(restarted.machine, other.machine));
        restarted.start();
        routers.runFor(5_000);

        CompletableFuture<MergedBook> read = restarted.send(front -> front.book("C0", Outcome.YES));
        routers.await(read::isDone);

        assertThat(restarted.host.alive()).isTrue();
        assertThat(restarted.status().ready()).isFalse();
        routers.world.healAll();
        routers.awaitReady();
        routers.runFor(3_000);
        MergedBook book = routers.result(restarted.send(front -> front.book("C0", Outcome.YES)));
        assertThat(book.asks()).isNotEmpty();
    }
}
