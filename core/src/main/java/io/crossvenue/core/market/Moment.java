package io.crossvenue.core.market;

/**
 * When something happens to a book, on its venue's clock. A feed that is between the two times may or may not show it.
 *
 * @param venueMicros it has happened by then
 */
public record Moment(long earliestMicros, long venueMicros) {
    /** @param exact if not, it may have happened at any earlier time */
    public Moment(long venueMicros, boolean exact) {
        this(exact ? venueMicros : Long.MIN_VALUE, venueMicros);
    }

    public boolean exact() {
        return earliestMicros == venueMicros;
    }

    /** The same, for something that cannot have happened before this time. */
    public Moment notBefore(long micros) {
        return new Moment(Math.min(venueMicros, Math.max(earliestMicros, micros)), venueMicros);
    }
}
