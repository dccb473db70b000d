package io.crossvenue.router.front;

import io.crossvenue.core.order.Order;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Finds a time in one shard's finished orders by halving, since their times rise with their versions. */
final class Seek {
    /** More changes than a shard makes in a century. A longer history would only be read from further back. */
    private static final long FIRST_STEP = 1L << 49;

    private Seek() {}

    /**
     * A version through which every order finished before the time.
     *
     * @param firstAfter the first order, if any, to finish after a version
     */
    static CompletableFuture<Long> before(long micros, LongFunction<CompletableFuture<List<Order>>> firstAfter) {
        CompletableFuture<Long> found = CompletableFuture.completedFuture(0L);
        for (long step = FIRST_STEP; step > 0; step /= 2) {
            long ahead = step;
            found = found.thenCompose(version -> firstAfter
                    .apply(version + ahead - 1)
                    .thenApply(next ->
                            !next.isEmpty() && next.get(0).updatedAtMicros() < micros ? version + ahead : version));
        }
        return found;
    }
}
