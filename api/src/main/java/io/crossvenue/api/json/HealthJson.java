package io.crossvenue.api.json;

import io.crossvenue.api.metrics.LatencySeries;
import io.crossvenue.core.lead.ShardHealth;
import io.crossvenue.core.plan.ListingState;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.front.Front;
import java.util.Locale;

/** Replicas, shards and venues, as operators see them. */
public final class HealthJson {
    private HealthJson() {}

    public static void replica(JsonOut out, Front.ReplicaView replica) {
        ReplicaStatus status = replica.status();
        out.number("shard", replica.shard())
                .number("router", replica.router())
                .text("role", status.role())
                .number("term", status.term())
                .number("leader", status.leader())
                .number("appliedIndex", status.appliedIndex())
                .flag("ready", status.ready())
                .text("waitingFor", status.waitingFor())
                .texts("venuesInReach", replica.contact().venues())
                .flag("logonsFailed", replica.contact().logonsFailed())
                .texts("logonsFailedAt", replica.contact().failed());
    }

    public static void shard(JsonOut out, ShardHealth shard) {
        out.number("shard", shard.shard())
                .number("leader", shard.leader())
                .number("openOrders", shard.openOrders())
                .number("pausedOrders", shard.pausedOrders())
                .number("unknownChildren", shard.unknownChildren())
                .textIfAny("lostHistory", shard.lostHistory())
                .number("deskRevision", shard.desk().revision())
                .texts("uncheckedVenues", shard.uncheckedVenues())
                .flag("awaitsReopen", shard.awaitsReopen())
                .list("venues", shard.venues(), HealthJson::venue)
                .list("unknownSymbols", shard.unknownSymbols(), HealthJson::listing)
                .list("crossedListings", shard.crossedListings(), HealthJson::listing)
                .list("oldestPaused", shard.oldestPaused(), HealthJson::paused)
                .list("oldestUnknown", shard.oldestUnknown(), HealthJson::unknown)
                .list(
                        "alerts",
                        shard.alerts(),
                        (alert, note) -> alert.time("at", note.atMicros())
                                .text("by", note.by())
                                .text("text", note.text()));
        DeskJson.kills(out, shard.kills());
    }

    public static void latency(JsonOut out, LatencySeries.Point point) {
        out.time("at", point.atMicros())
                .number("orders", point.orders())
                .millis("p50Ms", point.p50Micros())
                .millis("p99Ms", point.p99Micros())
                .millis("maxMs", point.maxMicros());
    }

    private static void venue(JsonOut out, ShardHealth.Venue venue) {
        out.text("name", venue.name())
                .flag("loggedOn", venue.loggedOn())
                .flag("feedLive", venue.feedLive())
                .text("halt", venue.whyStopped())
                .flag("selfHalted", venue.halted())
                .text(
                        "trouble",
                        venue.trouble() == null ? "" : venue.trouble().name().toLowerCase(Locale.ROOT))
                .flag("takesChildren", venue.takesChildren())
                .millis("roundTripMs", venue.roundTripMicros())
                .number("openChildren", venue.openChildren());
    }

    private static void paused(JsonOut out, ShardHealth.PausedOrder order) {
        out.text("orderId", order.orderId()).text("trader", order.trader()).text("contract", order.contract());
    }

    private static void unknown(JsonOut out, ShardHealth.UnknownChild child) {
        out.text("childId", child.childId())
                .text("trader", child.trader())
                .text("contract", child.contract())
                .text("venue", child.venue())
                .size("size", child.size())
                .number("ageMs", child.ageMillis())
                .number("queries", child.queries());
        if (child.lastAnswer() != null) {
            out.word("lastAnswer", child.lastAnswer()).number("answerAgeMs", child.answerAgeMillis());
        }
    }

    private static void listing(JsonOut out, ListingState listing) {
        out.text("contract", listing.contract()).text("venue", listing.venue()).text("symbol", listing.symbol());
    }
}
