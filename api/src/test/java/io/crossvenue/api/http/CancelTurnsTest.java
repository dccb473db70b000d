package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CancelTurnsTest {
    private static final int BATCH = 100;

    private final CancelTurns turns = new CancelTurns(Runnable::run);
    private final Deque<Runnable> underWay = new ArrayDeque<>();

    @Test
    void manyBatchesAllGoAFewAtATimeAndHoldUpNoOtherTrader() {
        List<CompletableFuture<Boolean>> many =
                IntStream.range(0, 600).mapToObj(n -> send("ann")).toList();
        assertThat(underWay).hasSize(CancelTurns.UNDER_WAY_MAX / BATCH);

        assertThat(send("bob")).isDone();
        while (!underWay.isEmpty()) {
            underWay.remove().run();
            assertThat(underWay).hasSizeLessThanOrEqualTo(CancelTurns.UNDER_WAY_MAX / BATCH);
        }

        assertThat(many).allMatch(CompletableFuture::isDone);
    }

    private CompletableFuture<Boolean> send(String trader) {
        return turns.inTurn(trader, () -> CompletableFuture.completedFuture(underWay.add(turns.began(trader, BATCH))));
    }
}
