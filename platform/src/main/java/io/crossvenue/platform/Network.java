package io.crossvenue.platform;

import java.util.List;
import java.util.function.Supplier;

/** Ordered byte streams between processes. Every callback comes on the loop given, and never during the call. */
public interface Network {
    /**
     * Binds before it returns. Each accepted connection gets a new handler. Call it from outside any loop.
     *
     * @throws java.io.UncheckedIOException if the address cannot be bound
     */
    Listener listen(Loop loop, Address address, Supplier<Connection.Handler> handlers);

    /** The same, but a connection may open on any of the loops, so that they share the cost of TLS handshakes. */
    default Listener listen(List<Loop> loops, Address address, Supplier<Connection.Handler> handlers) {
        return listen(loops.get(0), address, handlers);
    }

    /** Tries once, giving TCP a second to connect. The handler hears {@code opened}, or else only {@code closed}. */
    void connect(Loop loop, Address address, Connection.Handler handler);

    /** A bound port. */
    interface Listener {
        /** With the port that was chosen, if 0 was asked for. */
        Address address();

        void close();
    }
}
