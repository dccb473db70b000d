package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.router.Codec;
import java.util.Arrays;
import java.util.List;

/**
 * Tells how much of a store belongs to a history. Each term's versions start from the clock, so two histories share no
 * version after they part, and a store that has one of a history's orders has all the earlier ones too. Calls block.
 */
record Ancestry(OrderStore store) {
    /** Whether a history whose order has this version passes through the store. One that was removed gets the benefit of the doubt. */
    boolean reaches(long version) {
        return version <= store.position().wholeAfter() || store.series().has(version);
    }

    /** The version through which the store has these orders too, or 0. They are in version order. */
    long lastShared(List<PackedOrder> orders) {
        return orders.stream()
                .takeWhile(order -> order.version() <= store.through() && holds(order))
                .mapToLong(PackedOrder::version)
                .max()
                .orElse(0);
    }

    /** Whether a peer may add this store's orders to its own. One that has yet to be checked gets no benefit of the doubt. */
    boolean continues(ArchiveMessage.WantOrders peer) {
        return passes(peer.after(), peer.checked()) && passes(peer.counted(), peer.checked());
    }

    private boolean passes(long version, boolean checked) {
        boolean has = store.series().has(version);
        ArchivePosition position = store.position();
        return has
                || version > position.through()
                || version <= position.lostThrough()
                || (checked ? version <= position.wholeAfter() : version == position.wholeAfter());
    }

    private boolean holds(PackedOrder packed) {
        if (packed.version() <= store.position().wholeAfter()) {
            return true;
        }
        byte[] stored = store.series().encodedAt(packed.version());
        return stored != null
                && (Arrays.equals(stored, packed.bytes()) || gist(stored).equals(gist(packed.bytes())));
    }

    /** What every release stores alike. The rest may differ, and that is no reason to write a whole archive again. */
    private static List<Object> gist(byte[] encoded) {
        Order order = Codec.decode(encoded, Order.class);
        return List.of(
                order.number(), order.key(), order.updatedAtMicros(), order.terms(), order.status(), order.netFills());
    }
}
