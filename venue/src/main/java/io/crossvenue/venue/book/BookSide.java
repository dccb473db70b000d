package io.crossvenue.venue.book;

import io.crossvenue.venue.child.VenueChild;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One side of one contract's book, best price first. Most levels hold only the market's size, and are just a number. A
 * level gets a queue once the order within it matters.
 */
public final class BookSide {
    private final int contract;
    private final boolean bid;
    private final Watcher watcher;
    private int depth;
    private int[] prices = {};
    private long[] sizes = {};
    private @Nullable LevelQueue[] queues = {};

    BookSide(int contract, boolean bid, Watcher watcher) {
        this.contract = contract;
        this.bid = bid;
        this.watcher = watcher;
    }

    public int depth() {
        return depth;
    }

    public int price(int level) {
        return prices[level];
    }

    public long size(int level) {
        return sizes[level];
    }

    public long sizeAt(int price) {
        for (int level = 0; level < depth; level++) {
            if (prices[level] == price) {
                return sizes[level];
            }
        }
        return 0;
    }

    /** Whether an incoming order with this limit meets the best level. */
    public boolean reachedBy(int limit) {
        return depth > 0 && !better(limit, prices[0]);
    }

    /** Other firms' size on a level. */
    public long others(int level) {
        LevelQueue queue = queues[level];
        return sizes[level] - (queue == null ? 0 : queue.deskSize());
    }

    /** The best price at which other firms have size, or 0. */
    public int othersBest() {
        for (int level = 0; level < depth(); level++) {
            if (others(level) > 0) {
                return price(level);
            }
        }
        return 0;
    }

    public void setOthers(int price, long size) {
        int level = level(price);
        long by = size - others(level);
        LevelQueue queue = queues[level];
        if (queue != null) {
            queue.changeOthers(by);
        }
        change(level, by);
    }

    public void removeOthers() {
        for (int level = depth - 1; level >= 0; level--) {
            setOthers(prices[level], 0);
        }
    }

    /** Puts an order at the back of its level: a child of the desk's, or another firm's if that is null. */
    public void add(int price, @Nullable VenueChild child, long size) {
        int level = level(price);
        queue(level).add(child, size);
        change(level, size);
    }

    public void remove(VenueChild child) {
        int level = level(child.order().price());
        queue(level).remove(child);
        change(level, -child.history().left());
    }

    public void reduce(VenueChild child, long by) {
        int level = level(child.order().price());
        queue(level).reduce(child, by);
        change(level, -by);
    }

    /** The child that is first in line, or null if another firm is. */
    public @Nullable VenueChild frontChild() {
        LevelQueue queue = queues[0];
        return queue == null ? null : queue.frontChild();
    }

    public long frontSize() {
        LevelQueue queue = queues[0];
        return queue == null ? sizes[0] : queue.frontSize();
    }

    public void takeFront(long size) {
        LevelQueue queue = queues[0];
        if (queue != null) {
            queue.takeFront(size);
        }
        change(0, -size);
    }

    private boolean better(int price, int than) {
        return bid ? price > than : price < than;
    }

    private LevelQueue queue(int level) {
        LevelQueue queue = queues[level];
        if (queue == null) {
            queue = new LevelQueue();
            queue.add(null, sizes[level]);
            queues[level] = queue;
        }
        return queue;
    }

    /** Finds a price's level, or makes an empty one for {@link #change} to fill or drop. */
    private int level(int price) {
        int level = 0;
        while (level < depth && better(prices[level], price)) {
            level++;
        }
        if (level == depth || prices[level] != price) {
            if (depth == prices.length) {
                int capacity = Math.max(18, depth + depth / 2);
                prices = Arrays.copyOf(prices, capacity);
                sizes = Arrays.copyOf(sizes, capacity);
                queues = Arrays.copyOf(queues, capacity);
            }
            shift(level, level + 1);
            prices[level] = price;
            sizes[level] = 0;
            queues[level] = null;
        }
        return level;
    }

    private void change(int level, long by) {
        sizes[level] += by;
        if (by != 0) {
            watcher.level(contract, bid, prices[level], sizes[level]);
        }
        if (sizes[level] == 0) {
            shift(level + 1, level);
            queues[depth] = null;
        }
    }

    private void shift(int from, int to) {
        System.arraycopy(prices, from, prices, to, depth - from);
        System.arraycopy(sizes, from, sizes, to, depth - from);
        System.arraycopy(queues, from, queues, to, depth - from);
        depth += to - from;
    }

    /** Hears each level's new total. */
    public interface Watcher {
        void level(int contract, boolean bid, int price, long size);
    }
}
