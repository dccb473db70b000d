package io.crossvenue.router.format;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.ledger.FrozenOrders;
import io.crossvenue.core.ledger.LedgerRules;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.position.PositionState;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.SettlementPage;
import java.util.List;

/**
 * The binary form of a snapshot: its small parts as {@link Cbor}, and then the orders. From 0.7.0 the customers' positions and the
 * settlements follow, since there can be millions, and {@link Cbor} would copy them all several times.
 */
public final class SnapshotFormat {
    private static final int ORDER_BYTES = 256;
    private static final int CUSTOMER_BYTES = 128;

    private SnapshotFormat() {}

    public static int expectedBytes(LedgerState state) {
        long bytes = ORDER_BYTES * (1L + state.orders().size())
                + (long) CUSTOMER_BYTES * state.positions().customers().size()
                + state.positions().settlements().stream()
                        .mapToLong(page -> page.bytes().length)
                        .sum();
        return (int) Math.min(1 << 30, bytes);
    }

    public static void write(ByteWriter out, LedgerState state) {
        PositionState positions = state.positions();
        out.block(
                Cbor.encode(state.with(List.of(), hasTail(state) ? positions.with(List.of(), List.of()) : positions)));
        if (state.orders() instanceof FrozenOrders frozen) {
            frozen.write(out);
        } else {
            out.list(state.orders(), OrderFormat::write);
        }
        if (hasTail(state)) {
            out.number(positions.customers().size());
            positions
                    .customers()
                    .forEach(each -> out.text(each.holder())
                            .list(each.contracts(), ByteWriter::text)
                            .list(each.rows(), ByteWriter::block));
            out.list(
                    positions.settlements(),
                    (to, page) -> to.number(page.start().number())
                            .number(page.start().hash())
                            .number(page.count())
                            .signed(page.fullAtMicros())
                            .block(page.bytes()));
        }
    }

    public static LedgerState read(ByteReader in) {
        LedgerState state = Cbor.decode(in.block(), LedgerState.class).with(in.list(OrderFormat::read));
        if (!hasTail(state)) {
            return state;
        }
        List<PositionState.OfCustomer> customers = in.list(from ->
                new PositionState.OfCustomer(from.text(), from.list(ByteReader::name), from.list(ByteReader::block)));
        List<SettlementPage> settlements = in.list(from -> new SettlementPage(
                new SettlementMark(from.number(), from.number()), from.intNumber(), from.signed(), from.block()));
        return state.with(state.orders(), state.positions().with(customers, settlements));
    }

    private static boolean hasTail(LedgerState state) {
        return state.rules().atLeast(LedgerRules.FROM_0_7);
    }
}
