package io.crossvenue.lab.cluster;

import io.crossvenue.api.process.RouterProcess;
import io.crossvenue.lab.Packaged;
import io.crossvenue.lab.client.Floor;
import io.crossvenue.lab.load.Load;
import io.crossvenue.lab.load.LoadConfig;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.RealHost;
import io.crossvenue.router.config.RouterConfig;
import io.crossvenue.venue.Venue;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Warms this JVM up for leading. A throwaway cluster of one router, with simulated venues and traders, trades inside the
 * process and restarts once, so that the code of a leader and of a takeover is loaded and compiled. It has its own
 * identity, keys, temporary folder and loopback ports, and knows of the real cluster only which ports to avoid.
 */
public final class Rehearsal {
    private static final String SCENARIO = "scenarios/rehearsal.yaml";
    private static final int ORDERS_PER_SEC_PER_CORE = 300;
    private static final int CORES_MAX = 6;

    private static final String FOLDER_PREFIX = "crossvenue-rehearsal";

    private final Duration time;
    private final Set<Integer> realPorts;
    private final CountDownLatch cutShort = new CountDownLatch(1);

    /**
     * @param time how long to trade, which leaves out starting and stopping
     * @param real its router dials venues while they are down, and must not find a simulated one in their place
     */
    public Rehearsal(Duration time, RouterConfig real) {
        this.time = time;
        realPorts = Stream.concat(
                        real.venues().values().stream().flatMap(venue -> Stream.of(venue.orders(), venue.feed())),
                        real.routers().stream()
                                .flatMap(router -> Stream.of(router.peer(), router.http(), router.fix())))
                .map(Address::port)
                .collect(Collectors.toSet());
    }

    /** Blocks, and returns how many orders were sent. It deletes its folder, and those of killed rehearsals. */
    public long run() throws IOException, InterruptedException {
        int cores = Math.min(CORES_MAX, Runtime.getRuntime().availableProcessors());
        String speedUp = "events=[{atSec: %d, do: rate, perSec: %d}]"
                .formatted((time.toSeconds() + 1) / 2, cores * ORDERS_PER_SEC_PER_CORE);
        Scenario scenario = ScenarioFile.parse(Packaged.text(SCENARIO), SCENARIO, List.of(speedUp));
        Path dir = Files.createTempDirectory(FOLDER_PREFIX);
        ClusterFolder.deleteAbandoned(Objects.requireNonNull(dir.getParent()), FOLDER_PREFIX, Files.getOwner(dir));
        List<Venue> venues = new ArrayList<>();
        try (ClusterFolder folder = new ClusterFolder(dir, true);
                Ports ports = new Ports(dir.toString(), realPorts);
                RealHost market = new RealHost()) {
            long startMicros = market.wallMicros();
            // Its syncs would queue with those of the real log.
            Map<String, ?> throwaway = Map.of("unsafeNoSync", true, "witnessDir", folder.scratch());
            Blueprint plan = Blueprint.write(scenario, folder, ports, startMicros, throwaway);
            plan.venues().forEach(venue -> venues.add(new Venue(market, venue)));
            return trade(scenario, plan, dir, startMicros);
        } finally {
            venues.forEach(Venue::closeFiles);
            Folders.delete(dir);
        }
    }

    /** Makes {@link #run} return soon. Any thread may call it. */
    public void cutShort() {
        cutShort.countDown();
    }

    @SuppressWarnings("try")
    private long trade(Scenario scenario, Blueprint plan, Path dir, long marketStartMicros)
            throws IOException, InterruptedException {
        RouterConfig config = plan.routers();
        LoadConfig.Router address = new LoadConfig.Router(
                URI.create(config.httpUrl(0)), config.routers().get(0).fix());
        try (Load load =
                new Load(scenario, Floor.Plan.WHOLE, List.of(address), plan.keys(), null, dir.resolve("heard"))) {
            try (RouterProcess first = RouterProcess.start(config, 0)) {
                load.connect();
                load.begin(marketStartMicros);
                if (cutShort.await(time.toMillis() / 3, TimeUnit.MILLISECONDS)) {
                    return load.sent();
                }
            }
            try (RouterProcess successor = RouterProcess.start(config, 0)) {
                var unused = cutShort.await(time.toMillis() * 2 / 3, TimeUnit.MILLISECONDS);
                return load.sent();
            }
        }
    }
}
