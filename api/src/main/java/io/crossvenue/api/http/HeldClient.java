package io.crossvenue.api.http;

import io.crossvenue.platform.Loop;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Tells since when the router has kept a connection's client from sending, as in a TLS handshake or behind a full window.
 * That goes for the request that waited, and for each that the client can have sent before it heard the answer to that one.
 */
final class HeldClient {
    /** What a client sent before an answer reached it has come within this time of the answer. */
    static final long IN_FLIGHT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private final Loop loop;
    private OptionalLong sinceNs = OptionalLong.empty();
    /** Empty until the last request that waited has been answered. */
    private OptionalLong answeredNs = OptionalLong.empty();

    HeldClient(Loop loop) {
        this.loop = loop;
    }

    OptionalLong sinceNs() {
        return sinceNs;
    }

    /** The next request has begun to come. */
    void began(long cameNs) {
        if (answeredNs.isPresent() && cameNs - answeredNs.getAsLong() > IN_FLIGHT_NS) {
            sinceNs = OptionalLong.empty();
        }
    }

    /** The request that is being read has waited for the router since this time. */
    void waited(long fromNs) {
        sinceNs = OptionalLong.of(sinceNs.orElse(fromNs));
        answeredNs = OptionalLong.empty();
    }

    void answered() {
        if (sinceNs.isPresent() && answeredNs.isEmpty()) {
            answeredNs = OptionalLong.of(loop.nowNs());
        }
    }
}
