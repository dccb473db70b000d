package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.MarketJson;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.Time;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.front.Front;
import io.vertx.core.buffer.Buffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The books that a router's streams follow. One API thread reads and encodes each of them, however many readers it has, and hands
 * the bytes to each thread that has a reader. It reads at a bounded pace, and admits no more books than it can read in a second.
 */
final class BookFeed {
    /** As many reads as the pace allows in a second. */
    static final int TOPICS_MAX = 2_000;

    static final int OF_TRADER_MAX = 500;

    private static final long EVERY_NS = 100 * Time.MILLIS;

    /** A book that has not changed is sent again, which shows its readers that it is still current. */
    private static final long REPEAT_NS = 1_000 * Time.MILLIS;

    private static final long TICK_NS = 10 * Time.MILLIS;
    private static final int READS_PER_TICK = 20;

    /** A deep book counts as one more read for each so many levels. */
    private static final int LEVELS_PER_READ = 50;

    private final Loop loop;
    private final Front front;
    private final Map<Topic, Followed> followed = new HashMap<>();

    /** Those that are not being read, in the order in which they fall due. */
    private final Set<Followed> resting = new LinkedHashSet<>();

    /** How many streams follow each topic, in all and for each trader. Only these two are shared between threads. */
    private final Map<Topic, Integer> streams = new HashMap<>();

    private final Map<String, Map<Topic, Integer>> streamsByTrader = new HashMap<>();
    private boolean ticking;

    /** One view of one book. */
    record Topic(String contract, Outcome outcome, int depth) {
        int reads() {
            return 1 + depth / LEVELS_PER_READ;
        }
    }

    private static final class Followed {
        final Topic topic;
        final Set<BookReaders> threads = new HashSet<>();
        List<Object> sent = List.of();
        long sentNs;
        long dueNs;

        Followed(Topic topic, long dueNs) {
            this.topic = topic;
            this.dueNs = dueNs;
        }
    }

    BookFeed(ApiThread apiThread) {
        loop = apiThread.loop();
        front = apiThread.front();
    }

    /** Any thread may call it. Returns what gives the room back, or throws a {@link Refusal}. */
    synchronized Runnable admit(String trader, Set<Topic> topics) {
        Map<Topic, Integer> own = streamsByTrader.computeIfAbsent(trader, name -> new HashMap<>());
        if (sumWith(own, topics, topic -> 1) > OF_TRADER_MAX) {
            throw new Refusal(
                    RefusalCode.TOO_MANY, "a trader may follow at most " + OF_TRADER_MAX + " books on one router");
        } else if (sumWith(streams, topics, Topic::reads) > TOPICS_MAX) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY,
                    "this router is at its limit of " + TOPICS_MAX
                            + " followed books, of which a deep one counts once more for each " + LEVELS_PER_READ
                            + " levels");
        }
        count(own, topics, 1);
        return () -> count(own, topics, -1);
    }

    private static int sumWith(Map<Topic, Integer> counts, Set<Topic> topics, ToIntFunction<Topic> weight) {
        return Stream.concat(counts.keySet().stream(), topics.stream().filter(topic -> !counts.containsKey(topic)))
                .mapToInt(weight)
                .sum();
    }

    private synchronized void count(Map<Topic, Integer> own, Set<Topic> topics, int change) {
        for (Map<Topic, Integer> counts : List.of(own, streams)) {
            topics.forEach(topic -> counts.merge(topic, change, (was, more) -> was + more == 0 ? null : was + more));
        }
    }

    /** Any thread may call it. The next reading is sent even if the book has not changed. */
    void follow(Topic topic, BookReaders thread) {
        loop.execute(() -> {
            Followed book = followed.computeIfAbsent(topic, first -> new Followed(topic, loop.nowNs()));
            if (book.threads.isEmpty()) {
                rest(book);
            }
            book.threads.add(thread);
            book.sent = List.of();
        });
    }

    /** Any thread may call it. */
    void leave(Topic topic, BookReaders thread) {
        loop.execute(() -> {
            Followed book = Objects.requireNonNull(followed.get(topic));
            book.threads.remove(thread);
            if (book.threads.isEmpty()) {
                followed.remove(topic);
                resting.remove(book);
            }
        });
    }

    private void rest(Followed book) {
        resting.add(book);
        tickSoon();
    }

    private void tickSoon() {
        if (!ticking && !resting.isEmpty()) {
            ticking = true;
            loop.schedule(TICK_NS, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long nowNs = loop.nowNs();
        for (int reads = 0; reads < READS_PER_TICK && !resting.isEmpty(); ) {
            Followed book = resting.iterator().next();
            if (book.dueNs - nowNs > 0) {
                break;
            }
            resting.remove(book);
            book.dueNs = nowNs + EVERY_NS;
            reads += book.topic.reads();
            read(book);
        }
        tickSoon();
    }

    /** A read fails while its shard has no leader. Readers then hear nothing, by which they know that the book is stale. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void read(Followed book) {
        Topic topic = book.topic;
        long askedMicros = front.clockMicros();
        front.book(topic.contract, topic.outcome, topic.depth).whenComplete((merged, failure) -> {
            if (!book.threads.isEmpty()) {
                rest(book);
                if (failure == null) {
                    send(book, merged, askedMicros);
                }
            }
        });
    }

    private void send(Followed book, MergedBook merged, long askedMicros) {
        Topic topic = book.topic;
        List<String> loggedOn = MarketCalls.loggedOn(front, topic.contract);
        List<Object> content = List.of(merged, loggedOn);
        if (!content.equals(book.sent) || loop.nowNs() - book.sentNs >= REPEAT_NS) {
            book.sent = content;
            book.sentNs = loop.nowNs();
            Buffer text = JsonOut.render(merged, (out, shown) -> {
                MarketJson.book(topic.contract, topic.outcome, loggedOn).write(out, shown);
                out.time("t", askedMicros);
            });
            book.threads.forEach(thread -> thread.publish(topic, text));
        }
    }
}
