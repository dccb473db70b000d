package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.router.Codec;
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

    /** The version of the last of these orders that the store has too, or 0. They are in version order. */
    long lastShared(List<PackedOrder> orders) {
        for (int i = orders.size() - 1; i >= 0; i--) {
            if (orders.get(i).version() <= store.through() && holds(orders.get(i))) {
                return orders.get(i).version();
            }
        }
        return 0;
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

    /** The bytes may differ, since an earlier release may have stored the order. */
    private boolean holds(PackedOrder packed) {
        if (packed.version() <= store.position().wholeAfter()) {
            return true;
        }
        Order stored = store.series().at(packed.version());
        return stored != null
                && stored.number() == packed.number()
                && stored.updatedAtMicros()
                        == Codec.decode(packed.bytes(), Order.class).updatedAtMicros();
    }
}
