package io.crossvenue.core.cancel;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.OrderKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ids under which no order may enter, because a flood has refused their submits for good. A flood can leave
 * hundreds of thousands, so only a fingerprint of each is kept. Another id with the same fingerprint is refused too,
 * and is truly told that it never entered. It is immutable, and stored.
 *
 * @param generations the oldest first
 */
public record DismissedIds(List<Generation> generations) {
    public static final DismissedIds NONE = new DismissedIds(List.of());

    /** They take eight bytes each. */
    public static final int IDS_MAX = 2_000_000;

    /** Ids are forgotten in this many steps for each period for which they are kept. */
    private static final int GENERATIONS = 4;

    private static final int BUCKETS = 4_096;

    /** These bits of a fingerprint come from the trader's name alone, so nobody can choose an id that bars a colleague's. */
    private static final long TRADER_BITS = -1L << 40;

    /** Ids that are forgotten together. They are in buckets, so that adding a few copies little. */
    public record Generation(long leftMicros, int size, List<Bucket> buckets) {
        boolean has(long fingerprint) {
            return buckets.get(bucketOf(fingerprint)).has(fingerprint);
        }

        Generation plus(List<Long> fingerprints) {
            List<Bucket> next = new ArrayList<>(buckets);
            fingerprints.forEach(
                    each -> next.set(bucketOf(each), next.get(bucketOf(each)).plus(each)));
            return new Generation(leftMicros, size + fingerprints.size(), Collections.unmodifiableList(next));
        }

        private static int bucketOf(long fingerprint) {
            return (int) (fingerprint & (BUCKETS - 1));
        }
    }

    /** Fingerprints in rising order. */
    @SuppressWarnings("ArrayRecordComponent") // The array is never changed.
    public record Bucket(long[] sorted) {
        boolean has(long fingerprint) {
            return Arrays.binarySearch(sorted, fingerprint) >= 0;
        }

        Bucket plus(long absent) {
            int place = -Arrays.binarySearch(sorted, absent) - 1;
            long[] next = Arrays.copyOf(sorted, sorted.length + 1);
            System.arraycopy(sorted, place, next, place + 1, sorted.length - place);
            next[place] = absent;
            return new Bucket(next);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Bucket bucket && Arrays.equals(sorted, bucket.sorted);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(sorted);
        }
    }

    /** Stored data depends on it, so it may never change. A flood runs it in cold code, where a digest would be too slow. */
    public static long fingerprint(OrderKey key) {
        long trader = mix(1, key.trader());
        return (trader & TRADER_BITS) | (mix(mix(trader, key.contract()), key.clientOrderId()) & ~TRADER_BITS);
    }

    private static long mix(long seed, String text) {
        return Fingerprint.quick(seed + text.length(), text);
    }

    public boolean has(long fingerprint) {
        for (Generation generation : generations) {
            if (generation.has(fingerprint)) {
                return true;
            }
        }
        return false;
    }

    /** How many more may be added. */
    public int room() {
        return IDS_MAX - generations.stream().mapToInt(Generation::size).sum();
    }

    /** With these too, which are kept until they have {@link #aged} by at least this much. */
    public DismissedIds plus(List<Long> fingerprints, long forMicros) {
        List<Generation> next = new ArrayList<>(generations);
        if (next.isEmpty() || next.get(next.size() - 1).leftMicros < forMicros) {
            next.add(new Generation(
                    forMicros + forMicros / GENERATIONS, 0, Collections.nCopies(BUCKETS, new Bucket(new long[0]))));
        }
        Generation last = next.remove(next.size() - 1);
        next.add(last.plus(
                fingerprints.stream().distinct().filter(each -> !last.has(each)).toList()));
        return new DismissedIds(List.copyOf(next));
    }

    /** After the shard has run for this much longer. No wall clock ages them, so a wrong one cannot free an id early. */
    public DismissedIds aged(long byMicros) {
        return new DismissedIds(generations.stream()
                .filter(each -> each.leftMicros > byMicros)
                .map(each -> new Generation(each.leftMicros - byMicros, each.size, each.buckets))
                .toList());
    }

    /** The answer to every submit with such an id. */
    public static Refusal refusal() {
        return new Refusal(
                RefusalCode.DISMISSED,
                "an overloaded shard has refused this order for good: no order that is kept has its id, and no copy can enter;"
                        + " if you still want it, give it a new id");
    }

    public boolean has(OrderKey key) {
        return !generations.isEmpty() && has(fingerprint(key));
    }

    public void requireNone(OrderKey key) {
        if (has(key)) {
            throw refusal();
        }
    }
}
