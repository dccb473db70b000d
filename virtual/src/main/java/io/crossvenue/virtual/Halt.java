package io.crossvenue.virtual;

import org.jspecify.annotations.Nullable;

/** A process stopped itself, or one of its tasks threw. */
public record Halt(
        VirtualHost process,
        long atNs,
        String why,
        @Nullable Throwable cause) {
    @Override
    public String toString() {
        return process.machine().name() + " halted at " + atNs / 1_000_000 + " ms: " + why
                + (cause == null ? "" : ": " + cause);
    }
}
