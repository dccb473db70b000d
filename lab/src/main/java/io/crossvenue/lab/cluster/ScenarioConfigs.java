package io.crossvenue.lab.cluster;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.config.Keys;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.config.YamlFile;
import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.load.LoadConfig;
import io.crossvenue.lab.load.TraderKeys;
import io.crossvenue.lab.scenario.PublishedTerms;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.replication.Membership;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.kalshi.DeskKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A scenario, written out as the files that routers and venues start from.
 *
 * @param keys the traders', by number
 */
record ScenarioConfigs(
        Path routersFile,
        RouterConfig routers,
        List<VenueConfig> venues,
        List<String> keys,
        ClusterInit.Result created) {
    /** Creates the cluster, unless the folder holds one. The ports are always chosen afresh.  */
    static ScenarioConfigs write(Scenario scenario, ClusterFolder folder, Addresses ports, long pricesStartMicros)
            throws IOException {
        boolean resumed = Files.exists(folder.created());
        if (resumed) {
            checkSameDesk(scenario, ScenarioFile.read(folder.scenario(), List.of()), folder);
        } else {
            Folders.writePrivately(
                    folder.traderKeys(),
                    TraderKeys.text(
                            Stream.generate(Keys::newKey)
                                    .limit(scenario.traders())
                                    .toList(),
                            scenario.role()));
        }
        Files.writeString(folder.scenario(), scenario.source().toPrettyString() + "\n");
        List<String> keys = TraderKeys.read(folder.traderKeys(), scenario.traders());

        List<Map<String, Object>> routers = new ArrayList<>();
        for (int id = 0; id < scenario.cluster().routers(); id++) {
            // Sorted, since Map.of would write the keys in another order at each run.
            routers.add(new TreeMap<>(Map.of(
                    "http",
                    ports.forRouter(id),
                    "fix",
                    ports.forRouter(id),
                    "peer",
                    ports.forRouter(id),
                    "dataDir",
                    folder.dataDir(id),
                    "added",
                    id >= scenario.cluster().founders())));
            if (scenario.cluster().zones() > 0) {
                routers.get(id).put("zone", scenario.cluster().zoneOf(id));
            }
        }
        List<VenueConfig> venues = new ArrayList<>();
        for (String name : scenario.venueNames()) {
            VenueConfig venue = scenario.venueConfig(
                    name,
                    pricesStartMicros,
                    ports.forVenue(venues.size()),
                    ports.forVenue(venues.size()),
                    ports.forVenue(venues.size()),
                    folder.venueRecord(name));
            YamlFile.write(venueFile(folder, name), venue);
            venues.add(venue);
        }
        Path routersFile = folder.config("routers.yaml");
        Map<String, Object> routerKeys = routerKeys(scenario, routers, venues, folder);

        RouterConfig config = RouterConfig.write(routersFile, routerKeys);
        if (!resumed) {
            Folders.writePrivately(folder.created(), JsonCalls.JSON.writeValueAsString(ClusterInit.inPlace(config)));
        }
        return new ScenarioConfigs(
                routersFile,
                config,
                venues,
                keys,
                JsonCalls.JSON.readValue(folder.created().toFile(), ClusterInit.Result.class));
    }

    void writeLoadConfig(ClusterFolder folder) throws IOException {
        Path operatorKey = folder.config("operator.key");
        Folders.writePrivately(operatorKey, created.operatorKey() + "\n");
        YamlFile.write(
                folder.loadConfig(),
                new LoadConfig(
                        folder.scenario().toString(),
                        IntStream.range(0, routers.routers().size())
                                .mapToObj(id -> new LoadConfig.Router(
                                        URI.create(routers.httpUrl(id)),
                                        routers.routers().get(id).fix()))
                                .toList(),
                        folder.traderKeys().toString(),
                        venues.stream()
                                .collect(Collectors.toMap(
                                        VenueConfig::name, venue -> URI.create("http://" + venue.control()))),
                        folder.root().resolve(Audit.CLIENT_RECORD).toString(),
                        routers.usesTls() ? routers.credentials().authority().toString() : null,
                        operatorKey.toString()));
    }

    static Path venueFile(ClusterFolder folder, String name) {
        return folder.config("venue-" + name + ".yaml");
    }

    private static Map<String, Object> routerKeys(
            Scenario scenario, List<Map<String, Object>> routers, List<VenueConfig> venues, ClusterFolder folder)
            throws IOException {
        Map<String, Object> venueEntries = new LinkedHashMap<>();
        for (VenueConfig venue : venues) {
            Path keyFile = folder.config("key-" + venue.name() + ".pem");
            if (venue.venue().protocol() == VenueSettings.Protocol.KALSHI) {
                Folders.writePrivately(keyFile, DeskKey.privatePem(venue));
            }
            venueEntries.put(venue.name(), PublishedTerms.of(venue, keyFile));
        }
        Map<String, Object> keys = new LinkedHashMap<>();
        keys.put("routers", routers);
        keys.put("shards", scenario.cluster().shards());
        keys.put("maxShards", maxShards(scenario.cluster(), venues));
        keys.put("replicas", scenario.cluster().replicasOfEachShard());
        keys.put("tls", scenario.cluster().tls());
        keys.put("faultHooks", true);
        keys.put("witnessDir", Path.of("/dev/shm"));
        keys.put("tradersFile", folder.traderKeys());
        keys.put(
                "contractsFile",
                Files.write(
                        folder.config("contracts.csv"),
                        Stream.concat(
                                        Stream.of("name"),
                                        IntStream.range(0, scenario.contracts())
                                                .mapToObj(Scenario::contractName)
                                                .filter(name -> !scenario.cluster()
                                                        .ownShards()
                                                        .contains(name)))
                                .toList()));
        keys.put("venues", venueEntries);
        if (scenario.limits() != null) {
            keys.put("limits", scenario.limits());
        }
        return keys;
    }

    /** Leaves all the room for added shards that the venues have sessions for. */
    private static int maxShards(Scenario.Cluster cluster, List<VenueConfig> venues) {
        return venues.stream()
                .map(venue -> venue.venue().sessions())
                .filter(Objects::nonNull)
                .map(sessions -> Math.max(sessions, cluster.firstShards()))
                .reduce(cluster.shards() + Membership.ADDED_SHARDS_MAX, Math::min);
    }

    /** The routers took these from the first scenario and will not read them again. */
    private static void checkSameDesk(Scenario now, Scenario before, ClusterFolder folder) {
        if (!desk(now).equals(desk(before))) {
            throw new IllegalArgumentException(
                    folder.root() + " holds a cluster with other routers, traders, contracts,"
                            + " limits or venue terms; leave the scenario out to resume it, or choose another folder");
        }
    }

    private static List<Object> desk(Scenario scenario) {
        return List.of(
                scenario.cluster(),
                scenario.traders(),
                scenario.role(),
                scenario.contracts(),
                scenario.deskLimits(),
                scenario.venueNames(),
                scenario.venues().values().stream()
                        .map(venue -> List.of(venue.finality(), venue.tick(), venue.fee()))
                        .toList());
    }
}
