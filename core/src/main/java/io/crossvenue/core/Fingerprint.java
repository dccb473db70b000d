package io.crossvenue.core;

import java.util.UUID;

/** Eight bytes that stand for many. Stored data depends on this, so it may never change. */
public final class Fingerprint {
    private Fingerprint() {}

    public static long of(String text) {
        byte[] bytes = new byte[2 * text.length()];
        for (int at = 0; at < text.length(); at++) {
            bytes[2 * at] = (byte) (text.charAt(at) >> 8);
            bytes[2 * at + 1] = (byte) text.charAt(at);
        }
        return of(bytes);
    }

    public static long of(byte[] bytes) {
        UUID digest = UUID.nameUUIDFromBytes(bytes);
        return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
    }

    /** Far cheaper than a digest. It has no families of colliding texts that a program could run into, but one could be made to collide. */
    public static long quick(long seed, String text) {
        long hash = seed;
        for (int i = 0; i < text.length(); i++) {
            hash = (hash + text.charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 32;
        }
        return hash;
    }
}
