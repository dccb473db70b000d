package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Printer;
import io.crossvenue.config.RouterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adding shards, adding and retiring routers, and moving replicas. The cluster carries each change out, and the command only watches. */
final class PlacementCommands {
    private static final long POLL_MILLIS = 250;

    private PlacementCommands() {}

    @Command(name = "placement", description = "Show where each shard's replicas are, and how a move stands.")
    static final class Show extends OperatorCommand {
        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.get(admin("placement")), PlacementCommands::tables);
        }
    }

    /** Asks for a change, and prints its progress until every shard is at rest. */
    abstract static class Change extends OperatorCommand {
        abstract ObjectNode request(ApiClient api) throws IOException, InterruptedException;

        @Override
        protected final void run(ApiClient api) throws IOException, InterruptedException {
            JsonNode placement = api.call("POST", admin("placement"), request(api));
            Set<JsonNode> told = new HashSet<>();
            while (placement.path("moving").asBoolean()) {
                for (JsonNode shard : placement.path("shards")) {
                    if (!shard.path("waitingFor").asText().isEmpty() && told.add(shard)) {
                        new Printer(err())
                                .line(
                                        shard,
                                        "Shard {shard} is on {routers}, going to {goal}. It waits for {waitingFor}.");
                    }
                }
                err().flush();
                Thread.sleep(POLL_MILLIS);
                // A router that has been away or cut off may still have the placement from before the change.
                JsonNode answer = api.get(admin("placement"));
                if (answer.path("version").asLong() >= placement.path("version").asLong()) {
                    placement = answer;
                }
            }
            show(placement, PlacementCommands::tables);
            done();
        }

        void done() {}
    }

    /** A change that takes what it needs from the cluster's file. */
    abstract static class FromFile extends Change {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "F",
                description = "The cluster's file, which lists the routers.")
        Path file = Path.of("");
    }

    @Command(name = "zones", description = "Take the routers' zones from the file, and spread each shard over them.")
    static final class SetZones extends FromFile {
        @Override
        ObjectNode request(ApiClient api) {
            ObjectNode request = body();
            ArrayNode zones = request.putArray("zones");
            RouterConfig.read(file)
                    .routers()
                    .forEach(router ->
                            zones.addObject().put("zone", router.zone()).removeNulls());
            return request;
        }
    }

    @Command(name = "add-router", description = "Add routers to the cluster, and spread the replicas over all.")
    static final class Add extends FromFile {

        @Parameters(paramLabel = "ROUTER", arity = "1..*", description = "Their ids.")
        List<Integer> routers = List.of();

        @Override
        ObjectNode request(ApiClient api) {
            RouterConfig config = RouterConfig.read(file);
            ObjectNode request = body();
            ArrayNode added = request.putArray("add");
            routers.forEach(id -> added.addObject()
                    .put("id", id)
                    .put("peer", config.peerOfAdded(id))
                    .put("http", config.httpUrl(id))
                    .put("zone", config.routers().get(id).zone())
                    .removeNulls());
            return request;
        }
    }

    @Command(name = "move-replica", description = "Move one of a shard's replicas to another router.")
    static final class Move extends Change {
        @Parameters(index = "0", paramLabel = "SHARD", description = "Its number.")
        int shard;

        @Parameters(index = "1", paramLabel = "FROM", description = "The router that has the replica.")
        int from;

        @Parameters(index = "2", paramLabel = "TO", description = "The router that is to have it.")
        int to;

        @Override
        ObjectNode request(ApiClient api) {
            return body().set(
                            "move", body().put("shard", shard).put("from", from).put("to", to));
        }
    }

    @Command(name = "retire-router", description = "Move all of a router's replicas to the others. It may be down.")
    static final class Retire extends Change {
        @Parameters(paramLabel = "ROUTER", description = "Its id.")
        int router;

        @Override
        ObjectNode request(ApiClient api) {
            return body().put("retire", router);
        }

        @Override
        void done() {
            err().println("Now stop router " + router
                    + " and change the desk's password at each venue, so that no backup of it can trade.");
            err().flush();
        }
    }

    @Command(name = "replicas", description = "Raise each shard from three replicas to five, for good.")
    static final class Replicas extends Change {
        @Parameters(paramLabel = "N", description = "It must be 5.")
        int replicas;

        @Override
        ObjectNode request(ApiClient api) {
            return body().put("replicas", replicas);
        }
    }

    @Command(
            name = "add-shard",
            description = "Add a shard while the desk trades. It returns once the shard can take contracts.")
    static final class AddShard extends Change {

        @Option(names = "--reserved", description = "Give it only the contracts that name it.")
        boolean reserved;

        @Option(
                names = "--to",
                paramLabel = "N",
                description = "Add as many as make N shards in all. A repeat then adds none.")
        @Nullable
        Integer total;

        /** A shard that is still being added counts as the one that is asked for, so that a second attempt adds no other. */
        @Override
        ObjectNode request(ApiClient api) throws IOException, InterruptedException {
            long wanted = total != null
                    ? total
                    : 1
                            + api.get(admin("placement"))
                                    .path("shards")
                                    .valueStream()
                                    .filter(shard -> shard.path("open").asBoolean())
                                    .count();
            return body().set("shards", body().put("total", wanted).put("reserved", reserved));
        }
    }

    private static void tables(Printer out, JsonNode placement) {
        out.table(placement.path("shards"), "shard routers goal firstChoice waitingFor reserved")
                .section("Routers", placement.path("routers"), "router=id zone? shards retired");
    }
}
