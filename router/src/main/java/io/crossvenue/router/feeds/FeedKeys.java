package io.crossvenue.router.feeds;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Which shard's book each key of one connection stands for. A key is the book's key above the shard's place, since a table
 * would cost a cache miss for each update.
 *
 * <p>An adapter need serve a symbol only under its newest key. But shards learn of a new desk at their own pace, so the
 * newest key may be for the contract that has lost the symbol. What comes under a key therefore goes to every book that
 * asked for the symbol earlier too, and a shard ignores a book that it has dropped.
 */
final class FeedKeys {
    static final int NONE = -1;

    private final int shardBits;
    private final Map<String, Integer> newest = new HashMap<>();
    private final Map<Integer, Integer> older = new HashMap<>();
    private final BitSet hasOlder = new BitSet();

    FeedKeys(int shards) {
        shardBits = Integer.SIZE - Integer.numberOfLeadingZeros(shards - 1);
    }

    int size() {
        return newest.size() + older.size();
    }

    /** Takes a shard's symbols by its books' keys, and returns them by the connection's. */
    Map<Integer, String> add(int shard, Map<Integer, String> symbolsByBook) {
        Map<Integer, String> symbolsByKey = new LinkedHashMap<>();
        symbolsByBook.forEach((book, symbol) -> {
            int key = (book << shardBits) | shard;
            Integer before = newest.put(symbol, key);
            if (before != null) {
                older.put(key, before);
                hasOlder.set(key);
            }
            symbolsByKey.put(key, symbol);
        });
        return symbolsByKey;
    }

    /** The key that the symbol had before this one, or {@link #NONE}. */
    int older(int key) {
        return hasOlder.get(key) ? older.getOrDefault(key, NONE) : NONE;
    }

    int shard(int key) {
        return key & ((1 << shardBits) - 1);
    }

    int book(int key) {
        return key >> shardBits;
    }
}
