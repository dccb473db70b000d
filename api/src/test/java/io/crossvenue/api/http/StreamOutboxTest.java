package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.TimeInForce;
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
    private final Deque<Runnable> held = new ArrayDeque<>();
    private final Deque<Runnable> offLoop = new ArrayDeque<>();
    private final List<String> cursors = new ArrayList<>();
    private final StreamOutbox outbox =
            new StreamOutbox(new HandLoop(), this, text -> CompletableFuture.supplyAsync(text, offLoop::add));
    private Buffer message = Buffer.buffer();
    private int bytes;

    @Test
    void anImmediateOrdersStatesWithNoTradeWaitForItsEndButNotForEver() {
        add(immediate(1, 0, Status.WORKING), 1);
        runAll(tasks);
        assertThat(cursors).isEmpty();

        add(immediate(1, 0, Status.CANCELLED), 2);
        runAll(tasks);
        assertThat(cursors).containsExactly("K1@2");

        add(immediate(2, 0, Status.WORKING), 3);
        runAll(held);
        assertThat(cursors).containsExactly("K1@2", "K2@3");
    }

    @Test
    void aFillIsNotHeldAndItsCursorDoesNotOvertakeAHeldState() {
        add(immediate(1, 0, Status.WORKING), 1);
        add(immediate(2, 1, Status.WORKING), 2);
        runAll(tasks);

        assertThat(cursors).containsExactly("K1@1", "K2@2");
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

    private static Order immediate(int number, int fills, Status status) {
        return ScriptedFront.order(number, "a", fills, TimeInForce.IOC, status);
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
            (delayNs == 0 ? tasks : held).add(task);
            return () -> held.remove(task);
        }

        @Override
        public void inSlices(BooleanSupplier step) {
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
