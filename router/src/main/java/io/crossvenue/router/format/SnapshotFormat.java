package io.crossvenue.router.format;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.ledger.FrozenOrders;
import io.crossvenue.core.ledger.LedgerState;
import java.util.List;

/** The binary form of a snapshot: all but the orders as {@link Cbor}, and then the orders. */
public final class SnapshotFormat {
    private SnapshotFormat() {}

    public static void write(ByteWriter out, LedgerState state) {
        out.block(Cbor.encode(state.with(List.of())));
        if (state.orders() instanceof FrozenOrders frozen) {
            frozen.write(out);
        } else {
            out.list(state.orders(), OrderFormat::write);
        }
    }

    public static LedgerState read(ByteReader in) {
        return Cbor.decode(in.block(), LedgerState.class).with(in.list(OrderFormat::read));
    }
}
