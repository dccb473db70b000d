package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.OrderJson;
import io.crossvenue.api.json.OrderParts;
import io.crossvenue.core.ledger.OrderWeight;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Cursor;
import io.vertx.core.buffer.Buffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one stream has yet to write. Only the newest state of each order waits, in the order of the last changes, so each cursor
 * covers only what was written before it. All that a turn of the loop adds leaves in one write.
 */
final class StreamOutbox {
    private static final int BATCH_MAX = 128;
    private static final int FRAME_BYTES_MAX = 64 << 10;
    private static final int TURN_BYTES_MAX = 256 << 10;

    private final Loop loop;
    private final Socket socket;
    private final Function<Supplier<Buffer>, CompletableFuture<Buffer>> offLoop;
    private final @Nullable SmallUpdates small;
    /** A message is made at its turn, since a small one depends on those that were written before it. */
    private final Map<String, Entry> waiting = new LinkedHashMap<>();

    /** These go first, and nothing replaces them. */
    private final Deque<Entry> settled = new ArrayDeque<>();

    /** The message that is being written, from {@link #written} on. Nothing else may come between its frames. */
    private @Nullable Buffer current;

    private long waitingBytes;
    private int written;
    private boolean rendering;
    private boolean due;

    /** Where frames go. */
    interface Socket {
        boolean writable();

        void write(Buffer text, boolean first, boolean last);

        /** Follows each turn of writing. */
        default void flush() {}

        void failed(Throwable cause);

        /** About how much heap is still taken after a turn of writing. */
        default void waits(long bytes) {}
    }

    private record Entry(Supplier<Message> message, long bytes) {}

    private record Message(Supplier<Buffer> text, boolean heavy) {}

    StreamOutbox(
            Loop loop, Socket socket, Function<Supplier<Buffer>, CompletableFuture<Buffer>> offLoop, boolean small) {
        this.small = small ? new SmallUpdates() : null;
        this.loop = loop;
        this.socket = socket;
        this.offLoop = offLoop;
    }

    int size() {
        return settled.size() + waiting.size();
    }

    long bytes() {
        return waitingBytes + (current == null ? 0 : current.length());
    }

    void add(Order order, Cursor after) {
        put(order.id(), new Entry(() -> messageOf(order, after), OrderWeight.of(order)));
        if (size() >= BATCH_MAX) {
            write();
        } else {
            writeSoon();
        }
    }

    /** A message that is no order. It replaces any that waits under this name. */
    void add(String name, Supplier<Buffer> text) {
        put(name, new Entry(() -> new Message(text, false), 0));
        writeSoon();
    }

    /** A message that follows every order that now waits, even one that changes again meanwhile. */
    void addAfterAll(Supplier<Buffer> text) {
        settled.addAll(waiting.values());
        waiting.clear();
        settled.add(new Entry(() -> new Message(text, false), 0));
        writeSoon();
    }

    void clear() {
        settled.clear();
        waiting.clear();
        waitingBytes = 0;
        current = null;
    }

    void writeSoon() {
        if (!due) {
            due = true;
            loop.execute(this::write);
        }
    }

    private Message messageOf(Order order, Cursor after) {
        OrderParts parts = small == null ? OrderParts.all(order) : small.next(order);
        return new Message(
                () -> JsonOut.render(parts, (out, shown) -> {
                    OrderJson.write(out, shown);
                    out.text("cursor", after.text());
                }),
                parts.heavy());
    }

    private void put(String name, Entry entry) {
        Entry replaced = waiting.remove(name);
        waiting.put(name, entry);
        waitingBytes += entry.bytes - (replaced == null ? 0 : replaced.bytes);
    }

    /** A write can call back into this class, so no iterator is held across one. */
    private void write() {
        due = false;
        int bytes = 0;
        while (!rendering && (current != null || size() > 0) && socket.writable()) {
            if (bytes >= TURN_BYTES_MAX) {
                due = true;
                loop.schedule(0, this::write); // Unlike a queued task, a timer lets the loop read its sockets first.
                break;
            } else if (current == null) {
                renderOldest();
            } else {
                bytes += writeFrame(current);
            }
        }
        socket.flush();
        socket.waits(bytes());
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void renderOldest() {
        Iterator<Entry> oldest = (settled.isEmpty() ? waiting.values() : settled).iterator();
        Entry entry = oldest.next();
        oldest.remove();
        waitingBytes -= entry.bytes;
        Message message = entry.message.get();
        written = 0;
        if (!message.heavy()) {
            current = message.text().get();
            return;
        }
        rendering = true;
        offLoop.apply(message.text()).whenComplete((text, failure) -> {
            if (failure == null) {
                rendering = false;
                current = text;
                writeSoon();
            } else {
                socket.failed(failure);
            }
        });
    }

    private int writeFrame(Buffer text) {
        int from = written;
        written = Math.min(text.length(), from + FRAME_BYTES_MAX);
        boolean last = written == text.length();
        int bytes = written - from;
        if (last) {
            current = null;
        }
        socket.write(from == 0 && last ? text : text.slice(from, written), from == 0, last);
        return bytes;
    }
}
