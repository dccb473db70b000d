package io.crossvenue.router;

import io.crossvenue.core.lead.Tactics;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.wire.orders.OrderClient;
import io.crossvenue.wire.orders.OrderSession;

/** How a router trades and reaches its venues. A real router only ever has {@link #STANDARD}. */
public interface Policy {
    Policy STANDARD = new Policy() {};

    default Tactics tactics() {
        return Tactics.STANDARD;
    }

    /** Opens one order connection to a venue. */
    default OrderSession connect(
            Network network, Loop loop, Address address, String sender, String venue, OrderSession.Listener listener) {
        return OrderClient.connect(network, loop, address, sender, venue, listener);
    }
}
