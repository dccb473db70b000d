package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.HealthJson;
import io.crossvenue.api.json.Words;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskCopies;
import io.crossvenue.core.history.OutageState;
import io.crossvenue.platform.real.TlsProvider;
import io.crossvenue.replication.NextStep;
import io.crossvenue.replication.ReplicaStatus;
import io.crossvenue.router.front.Front;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What load balancers and monitors may ask without a key. None of it tells of an order or a trader. */
final class StatusCalls {
    /** The id of the operation. */
    static final String CHECK_READY = "checkReady";

    private static final long BUSY_THREAD_MILLIS = 50;

    private final ApiThread apiThread;
    private final List<ApiThread> allThreads;
    private final LocalRouter local;
    private final Metrics metrics;
    private final LastReady lastReady;
    private @Nullable CompletableFuture<HttpAnswer> scrape;

    StatusCalls(ApiThread apiThread, List<ApiThread> allThreads, LocalRouter local, Metrics metrics) {
        this.apiThread = apiThread;
        this.allThreads = allThreads;
        this.local = local;
        this.metrics = metrics;
        lastReady = new LastReady(apiThread.loop()::nowNs);
    }

    CompletableFuture<HttpAnswer> status(HttpCall call) {
        CompletableFuture<List<Front.ReplicaView>> founding = local.foundingReplicas();
        CompletableFuture<List<Front.ReplicaView>> replicas = replicas();
        CompletableFuture<Boolean> allServe = allServe(allThreads);
        return CompletableFuture.allOf(founding, replicas, allServe)
                .thenApplyAsync(all -> status(replicas.join(), founding.join(), allServe.join()), apiThread.loop());
    }

    /** A shard that is being added is shown only if it needs a vouch, as a forgotten one may. A closed desk waits for that. */
    private HttpAnswer status(List<Front.ReplicaView> replicas, List<Front.ReplicaView> founding, boolean allServe) {
        Front front = apiThread.front();
        TlsProvider tls = local.tlsProvider();
        List<Front.ReplicaView> shown = Stream.concat(
                        replicas.stream(),
                        founding.stream()
                                .filter(each ->
                                        NextStep.endsWithVouching(each.status().waitingFor()))
                                .map(this::withRescueKey))
                .toList();
        String whyNot = whyNotReady(front.reopening() ? shown : replicas);
        return HttpAnswer.ok(
                shown,
                (out, shards) -> out.number("id", local.id())
                        .flag("ready", whyNot.isEmpty())
                        .text("waitingFor", whyNot)
                        .flag("awaitsReopen", front.awaitsReopen())
                        .flag("serving", allServe && front.ready())
                        .flag("leaderInReach", front.anyLeaderInReach())
                        .textIfAny("deskFork", deskFork(front))
                        .time("time", front.clockMicros())
                        .text("tls", tls == null ? "off" : Words.of(tls))
                        .list("shards", shards, HealthJson::replica)
                        .list(
                                "routers",
                                local.urls().entrySet(),
                                (one, router) ->
                                        one.number("id", router.getKey()).text("http", router.getValue())));
    }

    /** What an operator must do, or nothing. */
    static String deskFork(Front front) {
        return front.desk().forked() ? DeskCopies.FORKED : "";
    }

    CompletableFuture<HttpAnswer> ready(HttpCall call) {
        Front front = apiThread.front();
        Query query = call.query("for");
        if (query.has("for")) {
            Refusal.require(query.text("for").equals("cancels"), "for must be cancels, or be left out");
            return answer(front.anyLeaderInReach() || apiThread.serves() ? "" : "no shard has a leader in reach")
                    .now();
        }
        return lastReady.answer(front.flooded() && front.ready(), this::checkReady);
    }

    CompletableFuture<HttpAnswer> checkReady() {
        return replicas().thenCombineAsync(allServe(allThreads), this::readiness, apiThread.loop());
    }

    private HttpAnswer readiness(List<Front.ReplicaView> replicas, boolean allServe) {
        return answer(allServe && apiThread.front().ready() ? whyNotReady(replicas) : "a shard has no leader in reach");
    }

    private static HttpAnswer answer(String whyNot) {
        return whyNot.isEmpty() ? HttpAnswer.text("ready\n") : new Problem(RefusalCode.UNAVAILABLE, whyNot).answer();
    }

    /**
     * Each thread links to the leaders for itself, and the caller's next connection can land on any. A thread that is behind,
     * or slow to say, is only busy: calling that unready would move traders, and add their handshakes to the load.
     */
    static CompletableFuture<Boolean> allServe(List<ApiThread> threads) {
        return threads.stream()
                .map(thread -> CompletableFuture.supplyAsync(thread::serves, thread.loop())
                        .completeOnTimeout(true, BUSY_THREAD_MILLIS, TimeUnit.MILLISECONDS))
                .reduce(CompletableFuture.completedFuture(true), (a, b) -> a.thenCombine(b, Boolean::logicalAnd));
    }

    /** Scrapes that overlap share one answer, so that callers without a key cannot pile up work. */
    CompletableFuture<HttpAnswer> metrics(HttpCall call) {
        if (scrape == null || scrape.isDone()) {
            scrape = replicas().thenCompose(replicas -> scrape(call, replicas));
        }
        return scrape;
    }

    private CompletableFuture<HttpAnswer> scrape(HttpCall call, List<Front.ReplicaView> replicas) {
        List<Integer> led = replicas.stream()
                .filter(replica -> replica.status().role().equals("leader"))
                .map(Front.ReplicaView::shard)
                .toList();
        boolean serving = apiThread.front().ready();
        Desk desk = apiThread.front().desk();
        return ShardReports.ask(apiThread, led)
                .thenCompose(reports -> call.offLoop(() -> metrics.scrape(serving, replicas, reports.heard(), desk)))
                .thenApply(
                        text -> new HttpAnswer(200, "text/plain; version=0.0.4; charset=utf-8", Buffer.buffer(text)));
    }

    private CompletableFuture<List<Front.ReplicaView>> replicas() {
        return local.replicas().thenApplyAsync(this::withRescueKeys, apiThread.loop());
    }

    private List<Front.ReplicaView> withRescueKeys(List<Front.ReplicaView> replicas) {
        return replicas.stream().map(this::withRescueKey).toList();
    }

    /** A router that cannot check operators' keys spells out a command that works without one. */
    private Front.ReplicaView withRescueKey(Front.ReplicaView replica) {
        ReplicaStatus status = replica.status();
        boolean confirmsKeys =
                apiThread.front().desk().revision() > 0 && apiThread.front().ready();
        if (confirmsKeys || !NextStep.endsWithVouching(status.waitingFor())) {
            return replica;
        }
        ReplicaStatus spelled = status.unready(status.waitingFor() + " " + local.rescueOptions());
        return new Front.ReplicaView(replica.shard(), replica.router(), spelled, replica.contact());
    }

    private String whyNotReady(List<Front.ReplicaView> replicas) {
        for (Front.ReplicaView replica : replicas) {
            if (!replica.status().ready()) {
                return "shard " + replica.shard() + " is waiting: "
                        + replica.status().waitingFor();
            }
        }
        if (apiThread.front().awaitsReopen()) {
            return OutageState.WAITING;
        }
        if (apiThread.front().reopening()) {
            return "the cluster has just started, and is checking with the venues that it has lost no orders. If this"
                    + " lasts, 'admin health' names the venues that have not answered, and 'admin waive' goes on without one";
        }
        return apiThread.front().desk().revision() == 0 ? "no leader has answered yet" : "";
    }
}
