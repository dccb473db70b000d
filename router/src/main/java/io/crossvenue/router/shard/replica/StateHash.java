package io.crossvenue.router.shard.replica;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.Codec;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A hash of a ledger that costs only what has changed: the sum of one for each order, and one for each other part. It
 * depends on the state alone, not on whether that came from a snapshot or from the log. Used on one thread.
 */
final class StateHash {
    private final Map<Long, Long> open = new HashMap<>();
    private final Map<Long, Finished> finished = new HashMap<>();
    private Desk desk = Desk.EMPTY;
    private long deskHash;
    private long ordersHash;

    private record Finished(long version, long hash) {}

    /** @param changed every order that has changed since the last call */
    long update(Collection<Order> changed, Desk newDesk, LedgerState rest) {
        for (Order order : changed) {
            Long wasOpen = open.remove(order.number());
            Finished wasFinished = finished.remove(order.number());
            long hash = of(order);
            ordersHash += hash - (wasOpen == null ? 0 : wasOpen) - (wasFinished == null ? 0 : wasFinished.hash);
            if (order.isFinal()) {
                finished.put(order.number(), new Finished(order.version(), hash));
            } else {
                open.put(order.number(), hash);
            }
        }
        finished.values().removeIf(order -> {
            boolean evicted = order.version <= rest.evictedThrough();
            ordersHash -= evicted ? order.hash : 0;
            return evicted;
        });
        if (!newDesk.equals(desk)) {
            desk = newDesk;
            deskHash = of(List.of(
                    desk.version(), desk.kills(), desk.limits(), desk.venues(), desk.contracts(), desk.traders()));
        }
        return ordersHash + deskHash + of(rest);
    }

    /** Two checksums make 64 bits. This guards against faults, not against forgery. */
    private static long of(Object value) {
        byte[] bytes = Codec.encode(value);
        CRC32C high = new CRC32C();
        CRC32 low = new CRC32();
        high.update(bytes);
        low.update(bytes);
        return (high.getValue() << Integer.SIZE | low.getValue()) * 0x9E3779B97F4A7C15L;
    }
}
