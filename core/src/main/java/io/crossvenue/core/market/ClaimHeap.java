package io.crossvenue.core.market;

import static io.crossvenue.core.market.Claims.NEVER;

import java.util.Arrays;

/** Claims by a time, the earliest first. Each knows its place, so a removal needs no search. */
final class ClaimHeap {
    private static final Claim[] NO_CLAIMS = {};
    private static final long[] NO_KEYS = {};

    private final boolean ofDoubts;
    Claim[] claims = NO_CLAIMS;
    private long[] keys = NO_KEYS;
    int size;
    long first = NEVER;

    ClaimHeap(boolean ofDoubts) {
        this.ofDoubts = ofDoubts;
    }

    void add(Claim claim, long key) {
        if (size == keys.length) {
            claims = Arrays.copyOf(claims, 2 * size + 4);
            keys = Arrays.copyOf(keys, claims.length);
        }
        settle(size++, claim, key);
    }

    @SuppressWarnings("NullAway")
    void remove(Claim claim) {
        int place = ofDoubts ? claim.placeInDoubts : claim.placeInTimed;
        Claim last = claims[--size];
        claims[size] = null;
        if (place < size) {
            settle(place, last, keys[size]);
        } else if (size == 0) {
            first = NEVER;
        }
    }

    private void settle(int from, Claim claim, long key) {
        int place = from;
        while (place > 0 && keys[(place - 1) / 2] > key) {
            put(place, claims[(place - 1) / 2], keys[(place - 1) / 2]);
            place = (place - 1) / 2;
        }
        for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
            child += child + 1 < size && keys[child + 1] < keys[child] ? 1 : 0;
            if (keys[child] >= key) {
                break;
            }
            put(place, claims[child], keys[child]);
            place = child;
        }
        put(place, claim, key);
        first = keys[0];
    }

    private void put(int place, Claim claim, long key) {
        claims[place] = claim;
        keys[place] = key;
        if (ofDoubts) {
            claim.placeInDoubts = place;
        } else {
            claim.placeInTimed = place;
        }
    }
}
