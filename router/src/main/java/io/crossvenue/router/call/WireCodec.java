package io.crossvenue.router.call;

import io.crossvenue.core.format.ByteReader;
import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.EncodingException;
import io.crossvenue.router.Codec;
import io.crossvenue.router.format.Cbor;
import java.io.UncheckedIOException;

/**
 * The bytes of messages between routers. Frequent calls and notices have binary forms, and any other message is {@link
 * Cbor}; the first byte tells which. Nothing stores them, so they may change with the peer protocol's version.
 */
public final class WireCodec {
    private static final int CALL = Cbor.VERSION + 1;
    private static final int NOTICE = Cbor.VERSION + 2;
    private static final int SMALL_BYTES = 96;
    private static final int ORDER_BYTES = 384;

    private WireCodec() {}

    /** Throws {@link UncheckedIOException} for text that is not valid Unicode. */
    public static byte[] encode(Object message) {
        ByteWriter out = new ByteWriter(message instanceof Notice.One ? ORDER_BYTES : SMALL_BYTES);
        try {
            boolean binary = message instanceof CallEnvelope call
                    ? CallFormat.write(out.code(CALL), call)
                    : message instanceof Notice notice && NoticeFormat.write(out.code(NOTICE), notice);
            return binary ? out.toBytes() : Cbor.encode(message);
        } catch (EncodingException e) {
            throw Codec.unchecked(e);
        }
    }

    /** Throws {@link UncheckedIOException} if the bytes are anything else. */
    public static <T> T decode(byte[] frame, Class<T> type) {
        try {
            ByteReader in = new ByteReader(frame);
            int form = in.code();
            if (form == CALL && type == CallEnvelope.class) {
                return type.cast(in.whole(CallFormat.read(in)));
            } else if (form == NOTICE && type == Notice.class) {
                return type.cast(in.whole(NoticeFormat.read(in)));
            }
            return Cbor.decode(frame, type);
        } catch (EncodingException e) {
            throw Codec.unchecked(e);
        }
    }
}
