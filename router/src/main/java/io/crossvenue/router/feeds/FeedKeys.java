package io.crossvenue.router.feeds;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Which shard's book each key of one connection stands for. An adapter need serve a symbol only under its newest key. But
 * shards learn of a new desk at their own pace, so the newest key may be for the contract that has lost the symbol. What
 * comes under it therefore goes to every book that has asked for the symbol, and a shard ignores a book that it has dropped.
 */
final class FeedKeys {
    static final int NONE = -1;

    /** Each key has three cells, side by side. */
    private static final int CELLS = 3;

    private static final int SHARD = 0;
    private static final int BOOK = 1;
    private static final int OLDER = 2;

    private final Map<String, Integer> newest = new HashMap<>();

    /** The shard of a key that has been superseded is stored as its complement. */
    private int[] cells = new int[0];

    private int size;

    int size() {
        return size;
    }

    /** Takes a shard's symbols by its books' keys, and returns them by new keys of the connection. */
    Map<Integer, String> add(int shard, Map<Integer, String> symbolsByBook) {
        int needed = CELLS * (size + symbolsByBook.size());
        cells = needed <= cells.length ? cells : Arrays.copyOf(cells, needed + needed / 2);
        Map<Integer, String> symbolsByKey = new LinkedHashMap<>();
        symbolsByBook.forEach((book, symbol) -> {
            int key = size++;
            Integer older = newest.put(symbol, key);
            cells[CELLS * key + SHARD] = shard;
            cells[CELLS * key + BOOK] = book;
            cells[CELLS * key + OLDER] = older == null ? NONE : older;
            if (older != null) {
                cells[CELLS * older + SHARD] = ~shard(older);
            }
            symbolsByKey.put(key, symbol);
        });
        return symbolsByKey;
    }

    /** The key itself if it is the newest of its symbol, or else {@link #NONE}. */
    int ifNewest(int key) {
        return key >= 0 && key < size && cells[CELLS * key + SHARD] >= 0 ? key : NONE;
    }

    /** The key that the symbol had before this one, or {@link #NONE}. */
    int older(int key) {
        return cells[CELLS * key + OLDER];
    }

    int shard(int key) {
        int stored = cells[CELLS * key + SHARD];
        return stored < 0 ? ~stored : stored;
    }

    int book(int key) {
        return cells[CELLS * key + BOOK];
    }
}
