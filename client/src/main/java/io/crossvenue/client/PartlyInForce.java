package io.crossvenue.client;

import java.io.IOException;

/** A change of the desk is saved, and the routers have yet to bring it to some shard. It must not be repeated. */
public final class PartlyInForce extends IOException {
    private static final long serialVersionUID = 1;

    PartlyInForce(String detail) {
        super(detail);
    }
}
