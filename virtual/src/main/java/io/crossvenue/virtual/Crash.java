package io.crossvenue.virtual;

/** Unwinds the task of a process that has just died. Code that swallows it finds that it can do nothing more. */
public final class Crash extends Error {
    private static final long serialVersionUID = 1;

    Crash() {
        super("the simulated process is dead", null, false, false);
    }
}
