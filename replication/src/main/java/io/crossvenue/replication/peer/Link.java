package io.crossvenue.replication.peer;

/**
 * Whole frames, in order and with no gaps, between two routers. Used only on its loop. A link closes when it has been
 * silent for two seconds despite keep-alives, or when 64 MiB wait to be written besides its longest frame.
 */
public interface Link {
    /** The router at the other end. */
    int router();

    /** Never blocks. A frame has any length but 0. Does nothing on a closed link. */
    void send(byte[] frame);

    /** Makes what was sent leave now, and not at the end of this turn of the loop. */
    void flush();

    /** See {@link io.crossvenue.platform.Connection#poll}. */
    default void poll() {}

    void close();

    /** What happens on a link. */
    interface Handler {
        void opened(Link link);

        void received(byte[] frame);

        void closed();
    }
}
