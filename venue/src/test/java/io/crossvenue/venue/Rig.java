package io.crossvenue.venue;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venuefix.feed.FeedClient;
import io.crossvenue.venuefix.orders.OrderClient;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One venue and its customers, on virtual time. */
final class Rig {
    final World world = new World(7);
    final VenueConfig config;
    VirtualHost customers = world.machine("desk").start();
    VirtualHost host;
    Venue venue;

    Rig(String keys) {
        config = Configs.venue(keys);
        start();
    }

    void start() {
        host = world.machine("alder").start();
        venue = new Venue(host, config);
        run(1);
    }

    void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    DeskConnection logOn() {
        return logOn("S0");
    }

    DeskConnection logOn(String session) {
        Loop loop = customers.newLoop("orders");
        DeskConnection desk = new DeskConnection(
                this,
                loop,
                listener -> OrderClient.connect(
                        customers.network(null),
                        loop,
                        loop::wallMicros,
                        config.fix(),
                        session,
                        "alder",
                        null,
                        listener));
        world.runUntil(() -> desk.loggedOnMicros != 0 || desk.closed != null, Duration.ofSeconds(5));
        return desk;
    }

    /** Subscribes to the first contracts, and waits for their snapshots. */
    Screen watch(int contracts) {
        Screen screen = new Screen();
        Loop loop = customers.newLoop("feed");
        Map<Integer, String> symbols =
                IntStream.range(0, contracts).boxed().collect(Collectors.toMap(key -> key, key -> "C" + key));
        loop.execute(() -> FeedClient.connect(customers.network(null), loop, config.feed(), screen)
                .subscribe(symbols));
        world.runUntil(() -> screen.trading.size() == contracts, Duration.ofSeconds(5));
        return screen;
    }

    void book(String orders) {
        control(() -> venue.setBook("C0", Configs.read("{" + orders + "}", OtherOrders.class)));
    }

    void faults(String shares) {
        control(() -> venue.setFaults(Configs.read("{" + shares + "}", Faults.class)));
    }

    void play(String event) {
        control(() -> venue.play(Configs.read("{" + event + "}", VenueEvent.class)));
    }

    void control(Runnable call) {
        venue.loop().execute(call);
        run(1);
    }

    /** The record's lines of one event, as they are on disk now. */
    List<JsonNode> recorded(String event) {
        Disk.File file = host.disk().open(config.record());
        ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
        file.read(bytes, 0);
        return new String(bytes.array(), StandardCharsets.UTF_8)
                .lines()
                .map(line -> Configs.read(line, JsonNode.class))
                .filter(line -> line.get("event").asText().equals(event))
                .toList();
    }

    /** The values of these keys in each such line. */
    List<String> recorded(String event, String... keys) {
        return recorded(event).stream()
                .map(line -> Stream.of(keys)
                        .map(key -> line.path(key).asText())
                        .collect(Collectors.joining(" "))
                        .strip())
                .toList();
    }
}
