package io.crossvenue.lab.policy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.testkit.TestVenue;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.OtherOrders;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.kalshi.DeskKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A simulated venue on real sockets, for the adapters' contract. */
final class ContractVenue implements TestVenue {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final RealHost host = new RealHost();
    private final Path record;
    private final VenueConfig config;
    private final Venue venue;

    ContractVenue(Path record, Map<String, Object> settings) {
        this.record = record;
        Map<String, Object> keys = Map.of(
                "name",
                "alder",
                "fix",
                "127.0.0.1:0",
                "feed",
                "127.0.0.1:0",
                "record",
                record.toString(),
                "contracts",
                1,
                "venue",
                settings);
        config = JSON.convertValue(keys, VenueConfig.class);
        venue = new Venue(host, config);
    }

    @Override
    public VenueAddress address() {
        return new VenueAddress(
                "alder",
                venue.fixAddress(),
                venue.feedAddress(),
                config.venue().protocol() == VenueSettings.Protocol.KALSHI ? kalshiSettings() : Map.of());
    }

    private Map<String, String> kalshiSettings() {
        try {
            Path key = Files.writeString(record.resolveSibling("key.pem"), DeskKey.privatePem(config));
            return Map.of(
                    "keyId",
                    "desk",
                    "keyFile",
                    key.toString(),
                    "userStream",
                    venue.fixAddress().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String symbol() {
        return "C0";
    }

    @Override
    public void offer(long size) {
        onLoop(() -> venue.setBook(
                "C0", new OtherOrders(List.of(), List.of(new OtherOrders.Order(new BigDecimal("0.50"), size)))));
    }

    @Override
    public void dropConnections() {
        onLoop(() -> {
            venue.play(new VenueEvent.Cut(null));
            venue.play(new VenueEvent.Undo());
        });
    }

    @Override
    public void loseAcknowledgements(boolean on) {
        onLoop(() -> venue.setFaults(JSON.convertValue(Map.of("lostAck", on ? 1 : 0), Faults.class)));
    }

    @Override
    public List<Order> ordersRead() {
        onLoop(venue::flushRecord);
        try {
            return JSON.readerFor(JsonNode.class).<JsonNode>readValues(record.toFile()).readAll().stream()
                    .filter(line -> line.path("event").asText().equals("order"))
                    .map(line -> new Order(
                            line.path("id").asText(),
                            line.path("side").asText().equals("buy") ? Side.BUY : Side.SELL,
                            new BigDecimal(line.path("price").asText())
                                    .movePointRight(4)
                                    .intValueExact(),
                            line.path("size").asLong(),
                            line.path("timeInForce").asText().equals("ioc")))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        host.close();
        venue.closeFiles();
    }

    private void onLoop(Runnable task) {
        CompletableFuture.runAsync(task, venue.loop()).join();
    }
}
