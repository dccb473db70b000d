package io.crossvenue.router.call;

import io.crossvenue.router.Codec;
import java.io.UncheckedIOException;

/** The bytes of messages between routers. Nothing stores them, so they may change with the peer protocol's version. */
public final class WireCodec {
    private WireCodec() {}

    public static byte[] encode(Object message) {
        return Codec.encode(message);
    }

    /** Throws {@link UncheckedIOException} if the bytes are anything else. */
    public static <T> T decode(byte[] frame, Class<T> type) {
        return Codec.decode(frame, type);
    }
}
