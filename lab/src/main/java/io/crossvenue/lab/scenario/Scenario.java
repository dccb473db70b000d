package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.config.LimitsEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Role;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.platform.Address;
import io.crossvenue.replication.Membership;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.MarketSettings;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A market, the desk's orders, the venues' faults and timed events, with every default filled in.
 *
 * @param venues in the file's order
 * @param source what was given on top of the defaults; saved as a file, it reads back as this scenario
 */
public record Scenario(
        long seed,
        double warmupSec,
        double durationSec,
        Cluster cluster,
        int traders,
        int contracts,
        MarketSettings market,
        OrderFlow orders,
        @Nullable StandingOrders standing,
        @Nullable LimitsEntry limits,
        @Nullable Readers readers,
        Faults faults,
        Map<String, VenueSettings> venues,
        List<ScenarioEvent> events,
        JsonNode source) {

    /** As a venue's start: its fair prices stand still until it is told when to start them. */
    public static final long PRICES_WAIT = Long.MAX_VALUE;

    public Scenario {
        Bounds.within("warmupSec", warmupSec, 0, 1e6);
        Bounds.within("durationSec", durationSec, 0.001, 1e7);
        Bounds.within("traders", traders, 1, 1_000_000);
        Bounds.within("contracts", contracts, 1, 1_000_000);
        Bounds.present("cluster", cluster);
        for (String own : cluster.ownShards()) {
            Bounds.require(
                    own.matches("C(0|[1-9][0-9]{0,6})") && Integer.parseInt(own.substring(1)) < contracts,
                    "cluster.ownShards names " + own + ", and the contracts are C0 to C" + (contracts - 1));
        }
        Bounds.present("market", market);
        Bounds.present("orders", orders);
        Bounds.require(
                orders.accounts() == 0 || orders.accounts() >= traders,
                "orders.accounts must be 0, or give each of the traders one");
        Bounds.within("orders.rampSec", orders.rampSec(), 0, warmupSec);
        Bounds.require(venues != null && !venues.isEmpty() && venues.size() <= 64, "venues must name 1 to 64 venues");
        for (String name : venues.keySet()) {
            Bounds.require(
                    name.matches("\\w[\\w.-]{0,31}") && !name.equals(ScenarioEvent.ALL),
                    "venues cannot name one " + name);
        }
        faults = Objects.requireNonNullElse(faults, Faults.NONE);
        try {
            deskLimits(limits);
        } catch (Refusal wrong) {
            throw new IllegalArgumentException("limits are wrong: " + wrong.detail(), wrong);
        }
    }

    /** Of all its traders. */
    public Role role() {
        return orders.accounts() == 0 ? Role.TRADER : Role.BROKER;
    }

    public Limits deskLimits() {
        return deskLimits(limits);
    }

    private static Limits deskLimits(@Nullable LimitsEntry limits) {
        return limits == null ? Limits.DEFAULT : limits.over(Limits.DEFAULT);
    }

    /** All the venues' message limits together, and at least 1. Infinite if one has none. */
    public double venueMessagesPerSec() {
        return Math.max(
                1,
                venues.values().stream()
                        .mapToDouble(
                                venue -> Objects.requireNonNullElse(venue.messagesPerSec(), Double.POSITIVE_INFINITY))
                        .sum());
    }

    /** How long cancelling the standing orders takes at the venues' message limits. */
    public long cancelAllMicros() {
        return standing == null ? 0 : micros(standing.orders() / venueMessagesPerSec());
    }

    public static String traderName(int trader) {
        return "T" + trader;
    }

    public static String contractName(int contract) {
        return "C" + contract;
    }

    public static int contractNumber(String name) {
        return Integer.parseInt(name, 1, name.length(), 10);
    }

    /** With those that events list. The venues have them all from the start. */
    public int allContracts() {
        return contracts
                + NewShard.of(this).stream().mapToInt(NewShard::contracts).sum();
    }

    public int shardOf(String contract) {
        int number = contractNumber(contract);
        if (number >= contracts) {
            return NewShard.of(this).stream()
                    .filter(added -> added.has(number))
                    .findFirst()
                    .orElseThrow()
                    .shard();
        }
        int own = cluster.ownShards().indexOf(contract);
        return own >= 0 ? cluster.shards() + own : OrderIds.shardOfContract(contract, cluster.shards());
    }

    public static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    /** When an event's {@code atSec} comes, counted from the first order of the warm-up. */
    public long sinceStartMicros(double atSec) {
        return micros(warmupSec) + micros(atSec);
    }

    /** When new orders stop, on the same clock. */
    public long endMicros() {
        return sinceStartMicros(durationSec);
    }

    public List<String> venueNames() {
        return List.copyOf(venues.keySet());
    }

    /** Whether some venue's "not found" proves nothing, so that an order may be left paused for an operator. */
    public boolean mayLeaveOrdersPaused() {
        return venues.values().stream().anyMatch(venue -> venue.finality() == VenueSettings.Finality.NONE);
    }

    /** Whether some venue may bust a fill or change its price, and so have news after an order's end. */
    public boolean correctsFills() {
        Stream<Faults> set = events.stream()
                .map(event ->
                        event instanceof ScenarioEvent.AtVenues at && at.event() instanceof VenueEvent.SetFaults change
                                ? change.set()
                                : Faults.NONE);
        return Stream.concat(venues.values().stream().map(venue -> faults.with(venue.faults())), set)
                .anyMatch(shares -> shares.share(Fault.BUST) > 0 || shares.share(Fault.PRICE_CORRECTION) > 0);
    }

    /** With other events, which {@code source} does not show. */
    public Scenario withEvents(List<ScenarioEvent> others) {
        return new Scenario(
                seed,
                warmupSec,
                durationSec,
                cluster,
                traders,
                contracts,
                market,
                orders,
                standing,
                limits,
                readers,
                faults,
                venues,
                others,
                source);
    }

    public VenueConfig venueConfig(
            String name, long startMicros, Address fix, Address feed, Address control, Path record) {
        return new VenueConfig(
                name,
                seed,
                startMicros,
                fix,
                feed,
                control,
                null,
                record,
                allContracts(),
                null,
                venues.size(),
                venueNames().indexOf(name),
                market,
                Objects.requireNonNull(venues.get(name)),
                faults);
    }

    /**
     * The routers.
     *
     * @param replicas how many hold each shard, if the scenario says
     * @param tls whether their links to traders and to each other are inside TLS, on real processes
     * @param zones how many the routers are in, or 0 if they name none
     * @param zoneDelayMs one way, between routers of different zones
     * @param ownShards contracts that each have a reserved shard, beside {@code shards}
     */
    public record Cluster(
            int routers,
            int shards,
            @Nullable Integer replicas,
            boolean tls,
            int spares,
            int zones,
            double zoneDelayMs,
            List<String> ownShards) {

        public Cluster {
            ownShards = Objects.requireNonNullElse(ownShards, List.of());
            Bounds.require(Set.copyOf(ownShards).size() == ownShards.size(), "ownShards names a contract twice");
            Bounds.require(
                    ownShards.size() <= Membership.ADDED_SHARDS_MAX,
                    "ownShards may name at most " + Membership.ADDED_SHARDS_MAX + " contracts");
            Bounds.within("routers", routers, 1, 64);
            Bounds.within("shards", shards, 1, 1024);
            Bounds.within("spares", spares, 0, routers - 1);
            Bounds.within("zones", zones, 0, routers - spares);
            Bounds.within("zoneDelayMs", zoneDelayMs, 0, zones > 1 ? 1_000 : 0);
            Bounds.require(
                    replicas == null || (replicas >= 1 && replicas % 2 == 1 && replicas <= routers - spares),
                    "replicas must be odd and at most the " + (routers - spares) + " routers, not " + replicas);
        }

        /** The first routers are numbered zone by zone, and later ones go to the zones in turn. Empty if there are none. */
        public String zoneOf(int router) {
            return zones == 0
                    ? ""
                    : "zone-" + (router < founders() ? router * zones / founders() : (router - founders()) % zones);
        }

        /** With the reserved ones. */
        public int firstShards() {
            return shards + ownShards.size();
        }

        public List<Integer> routersIn(String zone, int count) {
            return IntStream.range(0, count)
                    .filter(router -> zoneOf(router).equals(zone))
                    .boxed()
                    .toList();
        }

        public double delayMsBetween(int router, int other) {
            return zoneOf(router).equals(zoneOf(other)) ? 0 : zoneDelayMs;
        }

        public int replicasOfEachShard() {
            if (replicas != null) {
                return replicas;
            }
            return founders() == 5 ? 5 : founders() < 3 ? 1 : 3;
        }

        /** The routers that the cluster is made with. The spares come after them, and hold nothing until they are added. */
        public int founders() {
            return routers - spares;
        }
    }
}
