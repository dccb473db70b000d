package io.crossvenue.lab.client;

/** Hears, at most once, how one request ended. */
public interface Answer {
    /** The order, as it was at some time after the request began. */
    void order(Heard order);

    /** This request saved nothing, and asking again would not help. */
    void refused(String reason);

    /** This request saved nothing, because its router could not serve it. */
    void unavailable(String reason);

    /** It may have been saved. */
    void unknown(String reason);
}
