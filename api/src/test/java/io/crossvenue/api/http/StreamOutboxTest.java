package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Cursor;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.json.JsonObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class StreamOutboxTest implements StreamOutbox.Socket {
    private final Deque<Runnable> tasks = new ArrayDeque<>();
    private final Deque<Runnable> offLoop = new ArrayDeque<>();
    private final List<String> cursors = new ArrayList<>();
    private final StreamOutbox outbox =
            new StreamOutbox(new HandLoop(), this, text -> CompletableFuture.supplyAsync(text, offLoop::add), false);
    private Buffer message = Buffer.buffer();
    private int bytes;

    @Test
    void aTurnWritesOnlyTheNewestStateOfEachOrderAndNoCursorOvertakesAnother() {
        add(ScriptedFront.order(1, "a", 0), 1);
        add(ScriptedFront.order(2, "b", 0), 2);
        add(ScriptedFront.order(1, "a", 1), 3);
        assertThat(cursors).isEmpty();

        runAll(tasks);

        assertThat(cursors).containsExactly("K2@2", "K1@3");
    }

    @Test
    void aLongOrderIsRenderedOffTheLoopAndWrittenOverManyTurnsWithNothingBetweenItsFrames() {
        add(ScriptedFront.order(1, "a", 60_000), 1);
        runAll(tasks);
        add(ScriptedFront.order(2, "b", 0), 2);
        runAll(tasks);
        assertThat(bytes).isZero();

        runAll(offLoop);
        while (!tasks.isEmpty()) {
            bytes = 0;
            tasks.remove().run();
            assertThat(bytes).isLessThan(512 << 10);
        }

        assertThat(cursors).containsExactly("K1@1", "K2@2");
    }

    @Test
    void liveFollowsEveryOpeningOrderThoughOneChangesWhileItWaits() {
        add(ScriptedFront.order(1, "a", 0), 1);
        add(ScriptedFront.order(2, "b", 0), 2);
        outbox.addAfterAll(
                () -> new JsonObject().put("orderId", "live").put("cursor", "2").toBuffer());
        add(ScriptedFront.order(1, "a", 1), 3);

        runAll(tasks);

        assertThat(cursors).containsExactly("K1@1", "K2@2", "live@2", "K1@3");
    }

    private void add(Order order, long position) {
        outbox.add(order, new Cursor(List.of(position)));
    }

    private static void runAll(Deque<Runnable> queue) {
        while (!queue.isEmpty()) {
            queue.remove().run();
        }
    }

    @Override
    public boolean writable() {
        return true;
    }

    @Override
    public void write(Buffer text, boolean first, boolean last) {
        assertThat(first).isEqualTo(message.length() == 0);
        bytes += text.length();
        message.appendBuffer(text);
        if (last) {
            JsonObject order = message.toJsonObject();
            cursors.add(order.getString("orderId") + "@" + order.getString("cursor"));
            message = Buffer.buffer();
        }
    }

    @Override
    public void failed(Throwable cause) {
        throw new AssertionError(cause);
    }

    private final class HandLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Timer schedule(long delayNs, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public void inSlices(Class<?> kind, BooleanSupplier step) {
            throw new AssertionError("an outbox paces itself");
        }

        @Override
        public long nowNs() {
            return 0;
        }

        @Override
        public long wallMicros() {
            return 0;
        }
    }
}
