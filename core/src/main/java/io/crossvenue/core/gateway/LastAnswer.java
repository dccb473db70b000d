package io.crossvenue.core.gateway;

/**
 * What a venue last said of a child, for an operator who may have to settle it.
 *
 * @param heldAtNs when that was true, which is earlier than the answer if the venue's store lags
 */
public record LastAnswer(Said said, long heldAtNs) {
    /** The answer's gist. */
    public enum Said {
        NOT_FOUND,

        /** It was not found, and its fence had been closed, so it can no longer enter. */
        SHUT_OUT,
        LIVE,

        /** It has ended, and some of its fills are still missing. */
        ENDED
    }

    boolean found() {
        return said == Said.LIVE || said == Said.ENDED;
    }
}
