package io.crossvenue.lab.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.crossvenue.lab.policy.Policy;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.lab.scenario.ScenarioFile;
import io.crossvenue.replication.Options;
import io.crossvenue.router.AnswerOptions;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.router.Batching;
import io.crossvenue.router.QueueLimits;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.virtual.Conditions;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Draws the cluster, the venues' habits and the machines' speed that one seed of a campaign runs with. */
public final class SetupGenerator {
    /** Routers, replicas and shards. */
    private static final int[][] CLUSTERS = {
        {3, 3, 1}, {3, 3, 1}, {3, 3, 1}, {3, 3, 2}, {3, 3, 3}, {5, 5, 1}, {5, 5, 2}, {4, 3, 2}, {5, 3, 3}
    };

    private static final int RAISED_PERCENT_MAX = 25;
    private static final double LONG_TASK_SHARE = 0.2;

    private static final ObjectMapper JSON = new ObjectMapper();

    private final Scenario base;
    private final long seed;
    private final RandomGenerator random;
    private final List<String> sets = new ArrayList<>();

    private SetupGenerator(Scenario base, long seed) {
        this.base = base;
        this.seed = seed;
        random = new SplittableRandom(~seed);
        sets.add("seed=" + seed);
    }

    public static Setup draw(Scenario base, long seed, Policy policy) {
        return new SetupGenerator(base, seed).draw(policy);
    }

    private Setup draw(Policy policy) {
        // Events that name routers or take disks were written for the scenario's own cluster.
        if (base.events().stream()
                .noneMatch(event -> event instanceof ScenarioEvent.AtRouters || event instanceof ScenarioEvent.Place)) {
            int[] cluster = CLUSTERS[random.nextInt(CLUSTERS.length)];
            sets.add("cluster={routers: " + cluster[0] + ", replicas: " + cluster[1] + ", shards: " + cluster[2] + "}");
            if (new SplittableRandom(seed ^ "zones".hashCode()).nextInt(3) == 0) {
                sets.add("cluster.zones=3");
            }
            // Each router needs a feed and each shard a session, so a dead router's connection takes the last place.
            if (new SplittableRandom(seed ^ "sessions".hashCode()).nextInt(8) == 0) {
                base.venueNames().forEach(name -> sets.add("venues." + name + ".sessions=" + cluster[0]));
            }
        }
        Faults raised = Faults.NONE;
        for (Fault fault : Fault.OF_MESSAGES) {
            if (random.nextInt(5) == 0) {
                raised = raised.with(fault, random.nextInt(RAISED_PERCENT_MAX) / 100.0);
            }
        }
        // From a stream of their own, so that a seed's other draws stay what they were before there were corrections.
        RandomGenerator corrections = new SplittableRandom(seed ^ "corrections".hashCode());
        if (corrections.nextInt(4) == 0) {
            raised = raised.with(Fault.BUST, corrections.nextInt(RAISED_PERCENT_MAX) / 100.0)
                    .with(Fault.PRICE_CORRECTION, corrections.nextInt(RAISED_PERCENT_MAX) / 100.0);
        }
        sets.add("faults=" + JSON.valueToTree(raised));
        perhaps(0.5, "faults.lateMs", List.of(1, 1 + random.nextInt(500)));
        perhaps(0.5, "orders.repeatShare", 0.3);
        perhaps(0.3, "market.listedShare", 0.6);
        base.venueNames().forEach(this::drawVenue);
        // Not the seed's main generator, whose later draws would all change.
        RandomGenerator pacing = new SplittableRandom(Long.rotateLeft(seed, 17)).split();
        Options replication = Options.DEFAULT
                .withGathering(new Options.Gathering(pacing.nextLong(6_000_000), pacing.nextInt(3)))
                .withSnapshotEntries(pick(20, 100, 500, 50_000))
                .withSegmentBytes(pick(4 << 10, 32 << 10, 256 << 10));
        if (new SplittableRandom(seed ^ "lasting".hashCode()).nextInt(6) == 0) {
            replication = replication.withLastingWitnessDir(Storage.SECOND_DEVICE);
        }
        Conditions conditions = conditions();
        long keepInMemoryMillis = pick(0, 0, 200, 5_000);
        ArchiveOptions archive = random.nextDouble() < 0.15
                ? ArchiveOptions.DEFAULT.withQueues(pick(1, 5, 20), pick(1, 2, 8))
                : ArchiveOptions.DEFAULT;
        boolean burst = base.events().isEmpty()
                && base.durationSec() > 2 * RareFaults.BURST_AT_SEC
                && random.nextDouble() < 0.05;
        List<String> events = new ArrayList<>();
        base.source().path("events").forEach(event -> events.add(event.toString()));
        if (burst) {
            events.add("{atSec: " + RareFaults.BURST_AT_SEC + ", do: burst, contract: " + Scenario.contractName(0)
                    + ", orders: 150, withinMs: 20, side: buy}");
        }
        base.venueNames().forEach(this::drawTerms);
        QueueLimits queue = burst ? new QueueLimits(40, pick(15, 90), 90, 100, 1_000, 0) : QueueLimits.DEFAULT;
        AnswerOptions answers = new AnswerOptions(pick(1, 20, 200), pick(0, 0, 1_000), pick(0, 2, 32), queue);
        // A campaign has tens of orders a second, so the rates that count as busy are scaled down to those.
        int quietPerSec = pick(0, 0, 10, Batching.DEFAULT.quietPerSec());
        Batching batching = new Batching(
                quietPerSec,
                quietPerSec + pick(1, 30, 100),
                1_000L * pick(0, 500, 2_000, 5_000),
                pick(3, 5, 20),
                1_000L * pacing.nextInt(3_000));
        int unindexedMax = pick(1, 7, 60, archive.unindexedMax());
        boolean closelyPaced = random.nextDouble() < 0.3 && policy.equals(Policy.STANDARD);
        base.venueNames().forEach(name -> perhaps(0.6, "venues." + name + ".expiry", pick("exact", "seconds")));
        base.venueNames().forEach(name -> perhaps(0.6, "venues." + name + ".reduces", true));
        Hardships.draw(base, seed, sets, events);
        drawNewShards(events);
        if (!events.isEmpty()) {
            sets.add("events=" + events);
        }
        return new Setup(
                ScenarioFile.of(base.source(), sets),
                closelyPaced ? Policy.CLOSELY_PACED : policy,
                conditions,
                replication,
                archive.withUnindexedMax(unindexedMax),
                answers,
                batching,
                keepInMemoryMillis,
                true,
                burst);
    }

    /** From a stream of its own. The command refuses where a venue has too few sessions. */
    private void drawNewShards(List<String> events) {
        RandomGenerator own = new SplittableRandom(seed ^ "new shards".hashCode()).split();
        Scenario drawn = ScenarioFile.of(base.source(), sets);
        int count = own.nextInt(6) == 0 ? own.nextInt(1, 3) : 0;
        if (drawn.venues().values().stream()
                .allMatch(venue -> venue.sessions() == null
                        || venue.sessions() >= drawn.cluster().firstShards() + count)) {
            own.doubles(count, 0, base.durationSec() / 2)
                    .forEach(atSec -> events.add("{atSec: " + atSec + ", do: addShard, contracts: 2}"));
        }
    }

    private void drawVenue(String name) {
        String key = "venues." + name + ".";
        perhaps(0.03, key + "finality", "none");
        perhaps(0.2, key + "secondLogon", "refused");
        perhaps(0.2, key + "cancelOnDisconnect", true);
        perhaps(0.2, key + "clockOffsetMs", random.nextInt(-60_000, 60_000));
        perhaps(0.15, key + "statusLagMs", pick(50, 300, 1_500));
        perhaps(0.1, key + "feedLagMs", pick(0, 100, 400));
        perhaps(
                0.1,
                key + "messagesPerSec",
                Math.max(30, Math.round(base.orders().perSec())));
        perhaps(
                0.1,
                key + "queriesPerSec",
                Math.max(15, Math.round(base.orders().perSec() / 2)));
    }

    /** Terms that the desk is not told of, and has to learn from the venue. */
    private void drawTerms(String name) {
        String key = "venues." + name + ".";
        perhaps(0.3, key + "selfTrade", "cancel-resting");
        perhaps(0.2, key + "listings.C0.minSize", pick(5, 50, 500));
        perhaps(0.2, key + "listings.C0.tick", "'0.001'");
        boolean kalshi = Objects.requireNonNull(base.venues().get(name)).protocol() == VenueSettings.Protocol.KALSHI;
        perhaps(
                0.2,
                key + "listings.C0.fee",
                kalshi
                        ? Hardships.KALSHI_LISTING_FEE
                        : "{taker: {quadratic: '0.1'}, maker: {flat: '0.01'}, roundTo: '0.01'}");
    }

    private Conditions conditions() {
        Conditions calm = Conditions.CALM;
        return new Conditions(
                rough(pick(calm.network(), calm.network(), Delay.micros(200, 4_000))),
                rough(calm.handoff()),
                rough(pick(calm.worker(), Delay.micros(10, 5_000))),
                rough(pick(calm.sync(), Delay.micros(500, 8_000))),
                pick(0.0, 0.05, 0.5),
                new SplittableRandom(seed ^ "long tasks".hashCode()).nextInt(3) == 0 ? LONG_TASK_SHARE : 0);
    }

    private Delay rough(Delay delay) {
        return random.nextInt(3) == 0 ? delay.withSpikes(0.002, Duration.ofMillis(pick(10, 100))) : delay;
    }

    private void perhaps(double chance, String key, Object value) {
        if (random.nextDouble() < chance) {
            sets.add(key + "=" + value);
        }
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
