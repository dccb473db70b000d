package io.crossvenue.core;

import java.util.UUID;

/** Eight bytes that stand for many. Stored data depends on this, so it may never change. */
public final class Fingerprint {
    private Fingerprint() {}

    public static long of(byte[] bytes) {
        UUID digest = UUID.nameUUIDFromBytes(bytes);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }
}
