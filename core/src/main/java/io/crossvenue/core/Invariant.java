package io.crossvenue.core;

/** Our own broken promises stop the replica. Java's {@code assert} is off by default, so these throw. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalStateException(otherwise);
        }
    }
}
