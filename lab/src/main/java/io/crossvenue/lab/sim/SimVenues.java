package io.crossvenue.lab.sim;

import io.crossvenue.adapter.VenueAdapter;
import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.config.VenueEntry;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Execution;
import io.crossvenue.core.order.LiquidityFlag;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Restatement;
import io.crossvenue.lab.scenario.PublishedTerms;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Disk;
import io.crossvenue.router.RouterSettings;
import io.crossvenue.venue.Venue;
import io.crossvenue.venue.VenueStats;
import io.crossvenue.venue.book.BestWatcher;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.kalshi.DeskKey;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuekalshi.KalshiAdapter;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.crossvenue.virtual.Machine;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;

/** The scenario's venues, each on a machine of its own. */
final class SimVenues {
    private static final Path RECORD = Path.of("/record.jsonl");

    private final Map<String, Running> venues = new LinkedHashMap<>();

    private record Running(VirtualHost host, Venue venue, RouterSettings.VenueEndpoint endpoint) {}

    SimVenues(World world, Scenario scenario, VenueAdapter adapter) {
        scenario.venueNames().forEach(name -> {
            String machine = "venue-" + name;
            VirtualHost host = world.machine(machine).start();
            Address orders = new Address(machine, 1);
            Address feed = new Address(machine, 2);
            VenueConfig config =
                    scenario.venueConfig(name, Scenario.PRICES_WAIT, orders, feed, new Address(machine, 3), RECORD);
            VenueEntry entry = PublishedTerms.of(config, Path.of("/key.pem"));
            VenueTerms terms = entry.terms(name);
            venues.put(
                    name,
                    new Running(
                            host,
                            new Venue(host, config),
                            new RouterSettings.VenueEndpoint(
                                    terms,
                                    entry.adapter() == null
                                            ? adapter
                                            : new KalshiAdapter(SigningKey.ofPem(DeskKey.privatePem(config))),
                                    new VenueAddress(
                                            name, orders, feed, Objects.requireNonNullElse(entry.settings(), Map.of())),
                                    null)));
        });
    }

    List<RouterSettings.VenueEndpoint> endpoints() {
        return venues.values().stream().map(Running::endpoint).toList();
    }

    List<Machine> machines() {
        return venues.values().stream().map(running -> running.host.machine()).toList();
    }

    Map<String, Machine> machinesByName() {
        Map<String, Machine> machines = new LinkedHashMap<>();
        venues.forEach((name, running) -> machines.put(name, running.host.machine()));
        return machines;
    }

    VirtualHost process(String name) {
        return Objects.requireNonNull(venues.get(name)).host;
    }

    int restingAt(String name) {
        return Objects.requireNonNull(venues.get(name)).venue.stats().restingChildren();
    }

    long sum(ToLongFunction<VenueStats> figure) {
        return venues.values().stream()
                .map(running -> running.venue.stats())
                .mapToLong(figure)
                .sum();
    }

    /** The venue's own record of the child, in the prices of the order's outcome. A correction follows its fill. */
    List<Execution> executionsOf(Order order, Child child) {
        Outcome listed = child.intent().listing().outcome();
        return Objects.requireNonNull(venues.get(child.venue())).venue.tradesOf(child.id()).stream()
                .map(trade -> {
                    Reply.Correction how = trade.correction();
                    return new Execution(
                            trade.execId(),
                            listed.price(trade.price(), order.terms().outcome()),
                            trade.size(),
                            trade.feeMicros(),
                            trade.atMicros(),
                            LiquidityFlag.UNKNOWN,
                            how == null ? null : new Restatement(how.id(), how.bust(), how.atMicros()));
                })
                .toList();
    }

    /** The ids of the children that had reached their venues by this time, and have since been cancelled by hand. */
    List<String> cancelledByHand(long enteredByMicros) {
        return venues.values().stream()
                .flatMap(running -> running.venue.cancelledByHand(enteredByMicros).stream())
                .toList();
    }

    void watchBest(BestWatcher watcher) {
        venues.values().forEach(running -> running.venue.watchBest(watcher));
    }

    void setCash(String name, BigDecimal dollars) {
        Venue venue = Objects.requireNonNull(venues.get(name)).venue;
        venue.loop().execute(() -> venue.setSettings(SettingsChange.ofCash(dollars)));
    }

    void play(String name, VenueEvent event) {
        Venue venue = Objects.requireNonNull(venues.get(name)).venue;
        venue.loop().execute(() -> venue.play(event));
    }

    /** Copies their records from the simulated disks to the real folder. */
    void export(Path folder) throws IOException {
        for (Map.Entry<String, Running> each : venues.entrySet()) {
            Running running = each.getValue();
            if (running.host.alive()) {
                running.venue.flushRecord();
            }
            ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
            try (Disk.File record = running.host.machine().start().disk().open(RECORD);
                    FileChannel copy = FileChannel.open(
                            folder.resolve(each.getKey() + ".jsonl"),
                            StandardOpenOption.CREATE_NEW,
                            StandardOpenOption.WRITE)) {
                while (record.read(buffer.clear(), copy.position()) > 0) {
                    copy.write(buffer.flip());
                }
            }
        }
    }
}
