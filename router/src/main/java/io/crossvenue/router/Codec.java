package io.crossvenue.router;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.EncodingException;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.ledger.CommandBatch;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.format.Cbor;
import io.crossvenue.router.format.EntryFormat;
import io.crossvenue.router.format.SnapshotFormat;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * The bytes of all that is stored. The first byte is the format's version. Log entries, snapshots and orders are written
 * in their binary formats, and anything else as {@link Cbor}, in which those three can still be read.
 */
public final class Codec {
    private static final int ORDER_BYTES = 512;
    private static final int COMMAND_BYTES = 96;

    private Codec() {}

    /** Throws {@link UncheckedIOException} for text that is not valid Unicode. */
    public static byte[] encode(Object value) {
        try {
            ByteWriter out;
            if (value instanceof CommandBatch entry) {
                out = start(COMMAND_BYTES * (1 + entry.commands().size()));
                EntryFormat.write(out, entry);
            } else if (value instanceof Order order) {
                return OrderFormat.pack(order, new ByteWriter(ORDER_BYTES)).toBytes();
            } else if (value instanceof LedgerState state) {
                out = start(SnapshotFormat.expectedBytes(state));
                SnapshotFormat.write(out, state);
            } else {
                return Cbor.encode(value);
            }
            return out.toBytes();
        } catch (EncodingException e) {
            throw unchecked(e);
        }
    }

    /** Throws {@link UncheckedIOException} if the bytes are anything else. */
    public static <T> T decode(byte[] bytes, Class<T> type) {
        if (bytes.length == 0 || bytes[0] != OrderFormat.VERSION) {
            return Cbor.decode(bytes, type);
        }
        try {
            ByteReader in = type == LedgerState.class ? ByteReader.sharingNames(bytes) : new ByteReader(bytes);
            in.code();
            if (type == CommandBatch.class) {
                return type.cast(in.whole(EntryFormat.read(in)));
            } else if (type == Order.class) {
                return type.cast(in.whole(OrderFormat.read(in)));
            } else if (type == LedgerState.class) {
                return type.cast(in.whole(SnapshotFormat.read(in)));
            }
            throw new EncodingException(type.getSimpleName() + " is not in format version " + Cbor.VERSION);
        } catch (EncodingException e) {
            throw unchecked(e);
        }
    }

    public static UncheckedIOException unchecked(EncodingException e) {
        return new UncheckedIOException(new IOException(e.getMessage(), e));
    }

    private static ByteWriter start(int expectedSize) {
        return new ByteWriter(expectedSize).code(OrderFormat.VERSION);
    }
}
