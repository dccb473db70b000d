package io.crossvenue.lab.history;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import java.util.List;

/** Another program that logs on to the venue under shard 0's default name. */
final class Stranger implements OrderClient.Listener {
    private final OrderClient session;
    private final List<Request> requests;

    private Stranger(Routers routers, Host host, Loop loop, List<Request> requests) {
        this.requests = requests;
        session = OrderClient.connect(
                host.network(null),
                loop,
                loop::wallMicros,
                routers.venue.fixAddress(),
                "CROSSVENUE-0",
                "alder",
                null,
                this);
    }

    /** Stays until it is thrown off. */
    static void logOn(Routers routers) {
        start(routers, List.of());
    }

    /** Rests one child, and goes away. */
    static void rest(Routers routers, String childId) {
        start(routers, List.of(new Request.NewOrder(childId, "C0", true, 4_000, 10_00, false, 0)));
    }

    private static void start(Routers routers, List<Request> requests) {
        Host host = routers.world.machine("stranger " + routers.world.nowNs()).start();
        Loop loop = host.newLoop("stranger");
        loop.execute(() -> new Stranger(routers, host, loop, requests));
    }

    @Override
    public void loggedOn(long venueMicros) {
        requests.forEach(session::send);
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
