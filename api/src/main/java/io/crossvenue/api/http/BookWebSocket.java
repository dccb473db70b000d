package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.plan.MergedBook;
import io.vertx.core.buffer.Buffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Some contracts' merged books on one WebSocket. Only the latest of each waits for a slow reader. */
final class BookWebSocket extends StreamSocket {
    static final int CONTRACTS_MAX = 100;
    private static final int USUAL_DEPTH = 10;

    /** It is small because whatever waits in a buffer can no longer be replaced by a newer book. */
    private static final int KERNEL_BYTES = 32 << 10;

    private final BookReaders readers;
    private final Set<BookFeed.Topic> topics = new LinkedHashSet<>();
    private final Map<BookFeed.Topic, Buffer> waiting = new LinkedHashMap<>();
    private final Runnable giveBack;

    BookWebSocket(ApiThread apiThread, Capacity capacity, HttpCall call, BookReaders readers) {
        super(apiThread, capacity, call, new Pings(true), KERNEL_BYTES);
        this.readers = readers;
        Query query = call.query("contracts", "outcome", "depth");
        int depth = query.number("depth", MergedBook.DEPTH_MAX, USUAL_DEPTH);
        List<String> names = List.of(query.text("contracts").split(",", -1));
        Refusal.require(
                names.size() <= CONTRACTS_MAX && !names.contains(""),
                "contracts must be 1 to " + CONTRACTS_MAX + " names, separated by commas");
        for (String name : names) {
            topics.add(new BookFeed.Topic(
                    DeskEditor.contract(apiThread.front().desk(), name).name(), query.outcome(), depth));
        }
        giveBack = readers.feed.admit(call.trader().name(), topics);
        topics.forEach(topic -> readers.join(topic, this));
    }

    void offer(BookFeed.Topic topic, Buffer text) {
        waiting.put(topic, text);
        writeSoon();
    }

    /** Returns how many bytes it wrote. */
    int writeWaiting() {
        int bytes = 0;
        while (!waiting.isEmpty() && writable()) {
            Buffer text = Objects.requireNonNull(
                    waiting.remove(waiting.keySet().iterator().next()));
            bytes += text.length();
            write(text, true, true);
        }
        flush();
        return bytes;
    }

    @Override
    void writeSoon() {
        if (!waiting.isEmpty() && writable()) {
            readers.giveTurn(this);
        }
    }

    @Override
    boolean shouldLeave(List<Integer> lostShards) {
        return topics.stream()
                .anyMatch(topic -> lostShards.contains(apiThread.front().shardOf(topic.contract())));
    }

    @Override
    void release() {
        topics.forEach(topic -> readers.leave(topic, this));
        giveBack.run();
    }
}
