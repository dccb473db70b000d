package io.crossvenue.core;

/** Our own broken promises end a leader's term, or stop the replica. Java's {@code assert} is off by default, so these throw. */
public final class Invariant {
    private Invariant() {}

    public static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new Broken(otherwise);
        }
    }

    /** Unlike any other failure in a request, this one always ends the leader's term. */
    public static final class Broken extends IllegalStateException {
        private static final long serialVersionUID = 1;

        private Broken(String promise) {
            super(promise);
        }
    }
}
