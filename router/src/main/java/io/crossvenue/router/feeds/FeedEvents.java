package io.crossvenue.router.feeds;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.router.feeds.ShardFeeds.Subscription;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** What the feeds have said for one shard. Each event is two numbers, a head and a value, so the usual ones allocate nothing. */
final class FeedEvents {
    private static final int FIRST_WORDS = 1 << 10;
    private static final int KEPT_WORDS = 1 << 17;

    /** A head holds, from the top, the book's key in 32 bits, the venue in 14, the kind in 2 and the price in 16. */
    private static final int KEY_SHIFT = 32;

    private static final int VENUE_SHIFT = 18;
    private static final int KIND_SHIFT = 16;
    private static final int BID = 0;
    private static final int ASK = 1;
    private static final int CAUGHT_UP = 2;
    private static final int OTHER = 3;

    /** About as many ladders as the nearest cache keeps until they are used. */
    private static final int FETCHED_AHEAD = 64;

    private final List<Consumer<Subscription>> others = new ArrayList<>();
    private long[] words = new long[FIRST_WORDS];
    private int size;

    /** Only keeps the compiler from dropping the reads that fetch ladders. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    int size() {
        return size;
    }

    /** No book has a level outside the prices of a contract. */
    void addLevel(int venue, int key, boolean bid, int price, long levelSize) {
        if (price > 0 && price < Dollars.ONE) {
            add(((long) key << KEY_SHIFT) | head(venue, bid ? BID : ASK) | price, levelSize);
        }
    }

    void addCaughtUp(int venue, long venueMicros) {
        add(head(venue, CAUGHT_UP), venueMicros);
    }

    void addOther(int venue, Consumer<Subscription> news) {
        add(head(venue, OTHER), others.size());
        others.add(news);
    }

    /**
     * Most ladders are not in the cache. Reading several before changing any lets the processor wait for them all at once.
     */
    void apply(int from, int to, Subscription[] subscriptions) {
        for (int first = from; first < to; first += FETCHED_AHEAD) {
            int end = Math.min(to, first + FETCHED_AHEAD);
            long sum = 0;
            for (int event = first; event < end; event++) {
                long head = words[2 * event];
                sum += subscriptions[venue(head)].books.fetch(key(head), kind(head) & ASK);
            }
            fetched = sum;
            for (int event = first; event < end; event++) {
                apply(words[2 * event], words[2 * event + 1], subscriptions);
            }
        }
    }

    void clear() {
        size = 0;
        others.clear();
        words = words.length > KEPT_WORDS ? new long[FIRST_WORDS] : words;
    }

    private void apply(long head, long value, Subscription[] subscriptions) {
        Subscription subscription = subscriptions[venue(head)];
        int kind = kind(head);
        if (kind <= ASK) {
            subscription.books.level(key(head), kind == BID, (int) head & 0xFFFF, value);
        } else if (kind == CAUGHT_UP) {
            subscription.books.caughtUp(value);
        } else {
            others.get((int) value).accept(subscription);
        }
    }

    private void add(long head, long value) {
        if (2 * size == words.length) {
            words = Arrays.copyOf(words, 2 * words.length);
        }
        words[2 * size] = head;
        words[2 * size + 1] = value;
        size++;
    }

    private static long head(int venue, int kind) {
        return ((long) venue << VENUE_SHIFT) | ((long) kind << KIND_SHIFT);
    }

    private static int key(long head) {
        return (int) (head >>> KEY_SHIFT);
    }

    private static int venue(long head) {
        return (int) head >>> VENUE_SHIFT;
    }

    private static int kind(long head) {
        return ((int) head >>> KIND_SHIFT) & 3;
    }
}
