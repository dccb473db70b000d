package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import io.crossvenue.replication.Placement;
import io.crossvenue.replication.ShardPlacement;
import io.crossvenue.replication.placement.PlacementKeeper.Progress;
import io.crossvenue.replication.placement.PlacementPlanner;
import io.crossvenue.replication.placement.Zones;
import io.crossvenue.router.call.LastWord;
import io.crossvenue.router.call.Timing;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Showing and changing the cluster's routers, and where its replicas are. */
final class PlacementCalls {
    private static final Logger LOG = LoggerFactory.getLogger(PlacementCalls.class);

    private static final String OPENING = "every venue to list its children; 'admin health' shows any that is away";

    private final ApiThread apiThread;
    private final LocalRouter local;

    PlacementCalls(ApiThread apiThread, LocalRouter local) {
        this.apiThread = apiThread;
        this.local = local;
    }

    CompletableFuture<HttpAnswer> show(HttpCall call) {
        return local.placement().thenApplyAsync(progress -> HttpAnswer.ok(progress, this::write), apiThread.loop());
    }

    CompletableFuture<HttpAnswer> change(HttpCall call) {
        UnaryOperator<Placement> command = command(call.body("add", "move", "retire", "replicas", "zones", "shards"));
        LOG.info("Operator {} asks for a change to the placement", call.trader().name());
        return local.changePlacement(unlessOvertaken(call.timing(), command))
                .handleAsync(
                        (progress, failure) -> {
                            if (failure != null && failure.getCause() instanceof Refusal refusal) {
                                throw refusal;
                            } else if (failure instanceof IllegalArgumentException) {
                                throw new Refusal(Refusal.Kind.CONFLICT, String.valueOf(failure.getMessage()));
                            } else if (failure != null) {
                                throw new Refusal(Refusal.Kind.OUTCOME_UNKNOWN, failure.getMessage() + "; repeat it");
                            }
                            return HttpAnswer.json(202, progress, this::write);
                        },
                        apiThread.loop());
    }

    /**
     * A command is applied to each placement that this router hears of, until one has it. A placement's version is the
     * time of its last change in milliseconds. A step of a move counts too, since it may hide a command before it.
     */
    private UnaryOperator<Placement> unlessOvertaken(Timing timing, UnaryOperator<Placement> command) {
        AtomicLong checked = new AtomicLong(-1);
        return placement -> {
            Placement wanted = command.apply(placement);
            if (checked.getAndSet(placement.version()) != placement.version() && !wanted.equals(placement)) {
                try {
                    new LastWord(timing, apiThread.front().clockMicros())
                            .checkUnchangedSince(placement.version() * 1_000, "change to the placement");
                } catch (Refusal refusal) {
                    throw new IllegalArgumentException(refusal);
                }
            }
            return wanted;
        };
    }

    private UnaryOperator<Placement> command(JsonFields body) {
        Refusal.require(
                Stream.of("add", "move", "retire", "replicas", "zones", "shards")
                                .filter(body::has)
                                .count()
                        == 1,
                "give one of add, move, retire, replicas, zones and shards");
        if (body.has("add")) {
            SortedMap<Integer, Placement.Member> added = new TreeMap<>();
            body.objects("add", List.of("id", "peer", "http", "zone"))
                    .forEach(each -> added.put(each.count("id"), member(each)));
            return placement -> PlacementPlanner.add(placement, added, local::hears);
        } else if (body.has("move")) {
            JsonFields move = body.object("move", List.of("shard", "from", "to"));
            int shard = move.count("shard");
            int from = move.count("from");
            int to = move.count("to");
            return placement -> PlacementPlanner.move(placement, shard, from, to);
        } else if (body.has("retire")) {
            int router = body.count("retire");
            return placement -> PlacementPlanner.retire(placement, router);
        } else if (body.has("shards")) {
            JsonFields shards = body.object("shards", List.of("total", "reserved"));
            int total = shards.count("total");
            boolean reserved = shards.has("reserved") && shards.flag("reserved");
            Refusal.require(total >= 1, "total must be at least 1");
            return placement -> {
                Placement grown = PlacementPlanner.addShards(placement, total, reserved, local::hears);
                if (total > placement.shards().size()) {
                    local.requireRoomFor(total);
                }
                return grown;
            };
        } else if (body.has("zones")) {
            List<String> zones = body.objects("zones", List.of("zone")).stream()
                    .map(PlacementCalls::zone)
                    .toList();
            return placement -> PlacementPlanner.setZones(placement, zones, local::hears);
        }
        int replicas = body.count("replicas");
        return placement -> PlacementPlanner.setReplicas(placement, replicas);
    }

    private static Placement.Member member(JsonFields router) {
        String hostAndPort = "[\\w.:\\[\\]-]{1,255}:[1-9][0-9]{0,4}";
        Refusal.require(router.text("peer").matches(hostAndPort), "peer must be host:port");
        Refusal.require(
                router.text("http").matches("https?://" + hostAndPort), "http must be a URL such as https://host:port");
        try {
            return new Placement.Member(Address.parse(router.text("peer")), router.text("http"), false, zone(router));
        } catch (IllegalArgumentException e) {
            throw new Refusal(Refusal.Kind.INVALID, "peer: " + e.getMessage());
        }
    }

    private static String zone(JsonFields router) {
        Refusal.require(!router.has("zone") || Zones.isName(router.text("zone")), Zones.NAME_RULE);
        return router.has("zone") ? router.text("zone") : "";
    }

    private void write(JsonOut out, Progress progress) {
        Placement placement = progress.placement();
        int open = apiThread.front().shards().count();
        out.number("version", placement.version())
                .flag(
                        "moving",
                        placement.isMoving() || open < placement.shards().size())
                .list(
                        "routers",
                        numbers(placement.routers().size()),
                        (one, id) -> one.number("id", id)
                                .textIfAny("zone", placement.routers().get(id).zone())
                                .flag("retired", placement.routers().get(id).retired())
                                .numbers(
                                        "shards",
                                        numbers(placement.shards().size()).stream()
                                                .filter(shard -> placement
                                                        .replicasOf(shard)
                                                        .contains(id))
                                                .toList()))
                .list("shards", numbers(placement.shards().size()), (one, number) -> {
                    ShardPlacement shard = placement.shard(number);
                    String waitingFor = progress.waitingFor().get(number);
                    one.number("shard", number)
                            .numbers("routers", shard.routers())
                            .numbers("goal", shard.goal())
                            .number("firstChoice", shard.firstChoice())
                            .text("waitingFor", waitingFor.isEmpty() && number >= open ? OPENING : waitingFor)
                            .flag("open", number < open)
                            .flag(
                                    "reserved",
                                    shard.added() != null && shard.added().reserved());
                });
    }

    private static List<Integer> numbers(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
