package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Watching the routers, and acting on one. */
final class ClusterCommands {
    private ClusterCommands() {}

    @Command(name = "health", description = "Show replicas, venues, unknown children, alerts and kill switches.")
    static final class Health extends OperatorCommand {
        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(
                    api.get(admin("health")),
                    (out, health) -> out.table(
                                    health.path("shards"), "shard leader openOrders pausedOrders unknownChildren")
                            .section(
                                    "The desk has forked",
                                    health.has("deskFork") ? List.of(health) : List.of(),
                                    "why=deskFork")
                            .section("Trading has stopped", shardsWith(health, "lostHistory"), "shard why=lostHistory")
                            .section(
                                    "After a long outage, these shards wait for 'crossvenue admin reopen'",
                                    shardsWith(health, "awaitsReopen"),
                                    "shard")
                            .section(
                                    "Orders wait for these venues to list their children, or for 'admin waive'",
                                    shardsWith(health, "uncheckedVenues"),
                                    "shard venues=uncheckedVenues")
                            .section("Shards with no leader in reach", health.path("unreachable"), "shard detail")
                            .section("Zones", health.path("zoneWarnings"), "detail")
                            .section(
                                    "Replicas",
                                    health.path("replicas"),
                                    "shard router role term appliedIndex ready waitingFor")
                            .section(
                                    "Venues",
                                    ofEachShard(health, "venues"),
                                    "shard venue=name loggedOn feedLive roundTripMs? openChildren trouble halt")
                            .section(
                                    "Unknown children",
                                    ofEachShard(health, "oldestUnknown"),
                                    "child=childId trader contract venue size ageMs queries lastAnswer?")
                            .section(
                                    "Symbols that their venues do not know",
                                    ofEachShard(health, "unknownSymbols"),
                                    "contract venue symbol")
                            .section(
                                    "Crossed listings, which are not used",
                                    ofEachShard(health, "crossedListings"),
                                    "contract venue symbol")
                            .section("Alerts", ofEachShard(health, "alerts"), "shard at by what=text")
                            .section("Kill switches that are on", ofEachShard(health, "kills"), "shard scope name"));
        }

        private static List<JsonNode> shardsWith(JsonNode health, String field) {
            return health.path("shards")
                    .valueStream()
                    .filter(shard -> shard.path(field).isTextual()
                            || shard.path(field).booleanValue()
                            || !shard.path(field).isEmpty())
                    .toList();
        }

        private static List<JsonNode> ofEachShard(JsonNode health, String list) {
            List<JsonNode> rows = new ArrayList<>();
            health.path("shards")
                    .forEach(shard -> shard.path(list)
                            .forEach(row -> rows.add(((ObjectNode) row).set("shard", shard.get("shard")))));
            return rows;
        }
    }

    @Command(name = "handover", description = "Pass a router's leaderships to the others.")
    static final class HandOver extends OperatorCommand {
        @Parameters(paramLabel = "ROUTER", description = "Its id.")
        int router;

        @Option(
                names = "--to",
                paramLabel = "ROUTER",
                description = "The successor, wherever it has a replica that is caught up.")
        @Nullable
        Integer successor;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            api.only(router).call("POST", admin("handover"), successor == null ? null : body().put("to", successor));
            show(
                    body().put("router", router),
                    (out, asked) -> out.line(asked, "Router {router} is handing over; see 'admin health'."));
        }
    }

    @Command(
            name = "reopen",
            description = "Let the desk trade after over 30 s without a majority. A repeat changes nothing.")
    static final class Reopen extends OperatorCommand {
        @Option(
                names = "--positions-checked",
                description = "Reopen the shards whose positions a pick has left in doubt, once you have mended them.")
        boolean positionsChecked;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            if (positionsChecked) {
                JsonNode word = body().put("positionsChecked", true);
                api.call("POST", admin("reopen"), word);
                show(
                        word,
                        (out, done) ->
                                out.line(done, "No positions are in doubt now. Kill switches stay as they are."));
                return;
            }
            api.call("POST", admin("reopen"), null);
            show(
                    body().put("awaitsReopen", false),
                    (out, done) ->
                            out.line(done, "No shard waits after an outage now. Kill switches stay as they are."));
        }
    }

    @Command(
            name = "waive",
            description =
                    "After a reboot or a restore, stop waiting for a venue that is away. Until it lists its children, orders that may repeat a forgotten one are refused.")
    static final class Waive extends OperatorCommand {
        @Parameters(paramLabel = "VENUE", description = "Its name.")
        String venue = "";

        @Option(
                names = "--nothing-restored",
                description =
                        "State that no data folder was restored or replaced for the last start. If that is untrue, an order can trade twice.")
        boolean nothingRestored;

        @Option(
                names = "--never-restored",
                description = "State the same of every start since the venue last listed its children.")
        boolean neverRestored;

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            String statement = neverRestored ? "neverRestored" : nothingRestored ? "nothingRestored" : null;
            api.call("POST", admin("venues", venue, "waiver"), statement == null ? null : body().put(statement, true));
            show(
                    body().put("venue", venue),
                    (out, asked) -> out.line(
                            asked, "No order waits for {venue} now. It is checked when it returns." + nextStep()));
        }

        private String nextStep() {
            if (neverRestored) {
                return "";
            }
            return nothingRestored
                    ? " This covers only the last start. If possible repeats are still refused, and no earlier start was a restore, run this again with --never-restored."
                    : " Until then, orders that may repeat a forgotten one are refused, and earlier orders that may use it send no child. If no data folder was restored or replaced, run this again with --nothing-restored.";
        }
    }

    @Command(
            name = "vouch",
            description =
                    "Let a recovering router go on without data that is gone for good. Orders that only it held are lost with it.")
    static final class Vouch extends OperatorCommand {
        @Parameters(paramLabel = "ROUTER", description = "The id of the router that waits.")
        int router;

        @ArgGroup(multiplicity = "1")
        Word word = new Word();

        /** What the operator accepts. */
        static final class Word {
            @Option(
                    names = "--without",
                    paramLabel = "ROUTER",
                    description = "The id of one that is gone. It is let back only with an empty folder.")
            int gone;

            @Option(names = "--accept-loss", description = "Go on with what the disks that answer still hold.")
            boolean loss;
        }

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            Refusal.require(
                    word.loss || word.gone != router,
                    "router " + router
                            + " cannot go on without itself. Name the one that is gone, or use --accept-loss");
            int gone = word.loss ? router : word.gone;
            api.only(router).call("POST", admin("vouch"), body().put("router", gone));
            String done = gone == router ? "accepts the loss" : "no longer waits for router {without}";
            show(
                    body().put("router", router).put("without", gone),
                    (out, asked) -> out.line(
                            asked,
                            "Router {router} " + done
                                    + ". If that was needed, trading starts stopped: see 'admin health'."));
        }
    }
}
