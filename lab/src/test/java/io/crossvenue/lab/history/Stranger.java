package io.crossvenue.lab.history;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;

/** Rests one child on the shard's session, and goes away. */
final class Stranger implements OrderClient.Listener {
    private final OrderClient session;
    private final String childId;

    private Stranger(Routers routers, Host host, Loop loop, String childId) {
        this.childId = childId;
        session = OrderClient.connect(
                host.network(null), loop, routers.venue.fixAddress(), "CROSSVENUE-0", "alder", this);
    }

    static void rest(Routers routers, String childId) {
        Host host = routers.world.machine("stranger").start();
        Loop loop = host.newLoop("orders");
        loop.execute(() -> new Stranger(routers, host, loop, childId));
    }

    @Override
    public void loggedOn(long venueMicros) {
        session.send(new Request.NewOrder(childId, "C0", true, 4_000, 10, false, 0));
    }

    @Override
    public void heartbeat(long venueMicros) {}

    @Override
    public void received(Reply reply) {
        session.close();
    }

    @Override
    public void closed(String why) {}
}
