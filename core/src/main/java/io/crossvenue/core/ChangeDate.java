package io.crossvenue.core;

/**
 * When a change was asked for, by the cluster's clock. It is a span, since a router that has been paused may not know
 * when during the pause a request reached it. It is stored.
 *
 * @param source shared by changes whose order is known without a clock, such as those of one connection; else 0
 * @param sequence its place among those of its source
 */
public record ChangeDate(long earliestMicros, long latestMicros, long source, long sequence) {
    /** For a change that nothing can overtake, and those that releases up to 0.3.0 stored. */
    public static final ChangeDate NONE = at(0);

    /** A date that its client states has a negative source. From here down, the source names a client that numbers its changes. */
    public static final long NUMBERED_SOURCES = -(1L << 60);

    public static ChangeDate at(long micros) {
        return new ChangeDate(micros, micros, 0, 0);
    }

    public boolean sharesSourceWith(ChangeDate other) {
        return source != 0 && source == other.source;
    }

    public boolean isNumbered() {
        return source <= NUMBERED_SOURCES;
    }

    /** A request can make several changes, as an upload does. */
    public boolean isOfSameRequestAs(ChangeDate other) {
        return sharesSourceWith(other) && sequence == other.sequence;
    }

    public ChangeDate noEarlierThan(long micros) {
        return new ChangeDate(Math.max(earliestMicros, micros), Math.max(latestMicros, micros), source, sequence);
    }

    public ChangeDate noLaterThan(long micros) {
        return new ChangeDate(Math.min(earliestMicros, micros), Math.min(latestMicros, micros), source, sequence);
    }
}
