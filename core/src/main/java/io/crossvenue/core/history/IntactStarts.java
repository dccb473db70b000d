package io.crossvenue.core.history;

/** The starts for which an operator states, with a waiver, that no data folder was restored or replaced. */
public enum IntactStarts {
    NONE,
    LAST,
    ALL
}
