package io.crossvenue.api.metrics;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.gateway.VenueAlarms;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.front.Front;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Gauges of replicas and venues. Only a shard's leader reports its venues and orders, so sums count nothing twice. */
final class ClusterGauges {
    private final MeterRegistry registry;
    private final Map<Tags, ShardHealth.Venue> lastSeen = new HashMap<>();
    private final Map<String, MultiGauge> gauges = new HashMap<>();

    ClusterGauges(MeterRegistry registry) {
        this.registry = registry;
    }

    void update(boolean serving, List<Front.ReplicaView> replicas, List<ShardHealth> led, Desk desk) {
        set("serving", "1 if every shard has a leader in reach", Map.of(Tags.empty(), serving), ClusterGauges::bit);
        set(
                "desk.revision",
                "The last change to the desk that this router has heard of",
                Map.of(Tags.empty(), desk),
                Desk::revision);
        Map<Tags, Kill.Scope> scopes = new HashMap<>();
        Stream.of(Kill.Scope.values())
                .forEach(scope -> scopes.put(Tags.of("scope", scope.name().toLowerCase(Locale.ROOT)), scope));
        set("kill.switches", "Kill switches that are on", scopes, scope -> (double)
                desk.kills().stream().filter(kill -> kill.scope() == scope).count());

        Map<Tags, ReplicaStatus> statuses = new HashMap<>();
        replicas.forEach(replica -> statuses.put(shard(replica.shard()), replica.status()));
        set(
                "replica.leader",
                "1 if this router leads the shard",
                statuses,
                status -> bit(status.role().equals("leader")));
        set("replica.ready", "1 if the replica is caught up and voting", statuses, status -> bit(status.ready()));
        set("replica.term", "The Raft term", statuses, status -> (double) status.term());
        set("replica.applied.index", "The last log entry applied", statuses, status -> (double) status.appliedIndex());

        Map<Tags, ShardHealth> shards = new HashMap<>();
        Map<Tags, ShardHealth.Venue> venues = new HashMap<>();
        for (ShardHealth health : led) {
            shards.put(shard(health.shard()), health);
            health.venues().forEach(venue -> venues.put(shard(health.shard()).and("venue", venue.name()), venue));
        }
        set(
                "history.lost",
                "1 if lost history has stopped trading",
                shards,
                health -> bit(!health.lostHistory().isEmpty()));
        set(
                "venues.unchecked",
                "Venues that have not listed their children since a start with no witness",
                shards,
                health -> health.uncheckedVenues().size());
        set(
                "awaits.reopen",
                "1 if trading waits for an operator after a long outage",
                shards,
                health -> bit(health.awaitsReopen()));
        set("orders.open", "Orders that are not final", shards, ShardHealth::openOrders);
        set("orders.paused", "Orders that wait for a venue or an operator", shards, ShardHealth::pausedOrders);
        set("children.unknown", "Children unanswered for 100 ms or more", shards, ShardHealth::unknownChildren);
        set(
                "children.unknown.oldest.seconds",
                "The age of the oldest unknown child",
                shards,
                health -> health.oldestUnknown().isEmpty()
                        ? 0
                        : health.oldestUnknown().get(0).ageMillis() / 1e3);
        set("venue.logged.on", "1 if the order session is up", venues, venue -> bit(venue.loggedOn()));
        set("venue.feed.live", "1 if the feed is current", venues, venue -> bit(venue.feedLive()));
        set(
                "venue.halted",
                "1 if routing there has stopped",
                venues,
                venue -> bit(!venue.whyStopped().isEmpty()));
        set("venue.self.halted", "1 if the venue itself has halted trading", venues, venue -> bit(venue.halted()));
        set(
                "venue.round.trip.seconds",
                "The median time to an answer in the last 10 s, or 0",
                venues,
                venue -> venue.roundTripMicros() / 1e6);
        set("venue.children.open", "Children that have not ended", venues, ShardHealth.Venue::openChildren);
        set(
                "venue.silent",
                "1 if the venue has answered nothing for 5 s",
                venues,
                venue -> bit(venue.trouble() == VenueAlarms.Trouble.SILENT));
        venues.forEach(this::count);
    }

    /** A counter keeps its last value while another router leads, and starts again from 0 with this router's next term. */
    private void count(Tags tags, ShardHealth.Venue venue) {
        if (lastSeen.put(tags, venue) == null) {
            counter("sent", "Children sent to the venue", tags, ShardHealth.Venue::childrenSent);
            counter("rejected", "Children that the venue rejected", tags, ShardHealth.Venue::childrenRejected);
        }
    }

    private void counter(String name, String description, Tags tags, ToDoubleFunction<ShardHealth.Venue> value) {
        FunctionCounter.builder(
                        "crossvenue.venue.children." + name,
                        lastSeen,
                        all -> value.applyAsDouble(Objects.requireNonNull(all.get(tags))))
                .description(description)
                .tags(tags)
                .register(registry);
    }

    /** Rows that are no longer given disappear. */
    private <T> void set(String name, String description, Map<Tags, T> rows, ToDoubleFunction<T> value) {
        List<MultiGauge.Row<?>> values = new ArrayList<>();
        rows.forEach((tags, row) -> values.add(MultiGauge.Row.of(tags, value.applyAsDouble(row))));
        gauges.computeIfAbsent(
                        name,
                        unused -> MultiGauge.builder("crossvenue." + name)
                                .description(description)
                                .register(registry))
                .register(values, true);
    }

    private static Tags shard(int shard) {
        return Tags.of("shard", Integer.toString(shard));
    }

    private static double bit(boolean on) {
        return on ? 1 : 0;
    }
}
