package io.crossvenue.lab.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.adapter.OrderSession;
import io.crossvenue.adapter.VenueAccess;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.lab.scenario.PublishedTerms;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.kalshi.DeskKey;
import io.crossvenue.venuekalshi.KalshiAdapter;
import io.crossvenue.venuekalshi.wire.SigningKey;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Order sessions that share the routers' account at a venue on Kalshi's protocol. */
final class KalshiSessions {
    private KalshiSessions() {}

    /** Returns a way to call the session on its loop. Nobody listens to it. */
    static Consumer<Consumer<OrderSession>> open(Routers routers, String logonName, int shard) {
        VenueConfig config = PlainVenues.configOf(
                "alder", 1, new ObjectMapper().convertValue(Map.of("protocol", "kalshi"), VenueSettings.class));
        Host host = routers.world.machine(logonName + shard).start();
        Loop loop = host.newLoop("orders");
        VenueAddress address = new VenueAddress(
                "alder",
                config.fix(),
                config.feed(),
                PublishedTerms.of(config, Path.of("/key.pem")).settings());
        CompletableFuture<OrderSession> session = CompletableFuture.supplyAsync(
                () -> new KalshiAdapter(SigningKey.ofPem(DeskKey.privatePem(config)))
                        .openOrders(
                                new VenueAccess(address, loop, host.network(null), logonName, loop::wallMicros),
                                shard,
                                FaultyAdapter.proxy(OrderSession.Listener.class, (proxy, method, given) -> null)),
                loop);
        return call -> loop.execute(() -> call.accept(session.join()));
    }
}
