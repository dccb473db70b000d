package io.crossvenue.core.ledger;

import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Order;

/**
 * A final version of an order as a ledger keeps it: its bytes, and what evicting it needs. The collector then copies two
 * objects where the order had dozens.
 */
final class EndedOrder {
    final byte[] bytes;
    final long number;
    final long version;
    final long updatedAtMicros;
    final String trader;
    final String contract;
    final long keyHash;
    final boolean hasOtherKeys;

    EndedOrder(Order order, byte[] bytes) {
        this.bytes = bytes;
        number = order.number();
        version = order.version();
        updatedAtMicros = order.updatedAtMicros();
        trader = order.key().trader();
        contract = order.key().contract();
        keyHash = KeyHashes.of(order.key());
        hasOtherKeys =
                !order.amendments().isEmpty() || !order.timeline().cancelId().isEmpty();
    }

    Order unpack() {
        return OrderFormat.unpack(bytes);
    }
}
