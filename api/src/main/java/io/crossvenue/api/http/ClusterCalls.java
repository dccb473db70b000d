package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.HealthJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.metrics.LatencySeries;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.history.IntactStarts;
import io.crossvenue.platform.LinkQuality;
import io.crossvenue.router.front.Front;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watching the cluster, and acting on this one router. */
final class ClusterCalls {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterCalls.class);
    private static final long SLOW_MICROS_MAX = TimeUnit.MINUTES.toMicros(1);
    private static final long SKEW_MILLIS_MAX = TimeUnit.DAYS.toMillis(3_650);

    private final ApiThread apiThread;
    private final LocalRouter local;
    private final LatencySeries latency;

    ClusterCalls(ApiThread apiThread, LocalRouter local, LatencySeries latency) {
        this.apiThread = apiThread;
        this.local = local;
        this.latency = latency;
    }

    CompletableFuture<HttpAnswer> health(HttpCall call) {
        return ShardReports.ask(
                        apiThread,
                        IntStream.range(0, apiThread.front().shards().count())
                                .boxed()
                                .toList())
                .thenApply(reports -> checked(call, reports))
                .thenApply(reports -> HttpAnswer.ok(apiThread.front(), (out, front) -> {
                    out.textIfAny("deskFork", StatusCalls.deskFork(front))
                            .list("replicas", front.replicas(), HealthJson::replica)
                            .list("shards", reports.heard(), HealthJson::shard)
                            .list(
                                    "unreachable",
                                    reports.unreachable().entrySet(),
                                    (one, shard) ->
                                            one.number("shard", shard.getKey()).text("detail", shard.getValue()));
                    out.list(
                            "zoneWarnings",
                            front.knowsKeys() ? local.zoneWarnings() : List.<String>of(),
                            (one, warning) -> one.text("detail", warning));
                    if (!reports.heard().isEmpty()) {
                        DeskJson.kills(out, front.desk().kills());
                    }
                }));
    }

    /** A leader's report comes with its desk. With none, health tells only what the calls that need no key do. */
    private ShardReports checked(HttpCall call, ShardReports reports) {
        Front front = apiThread.front();
        call.requireKeyValidIn(front.desk());
        return front.knowsKeys()
                ? reports
                : reports.withheld("it has a leader, but keys cannot be checked until every shard has");
    }

    CompletableFuture<HttpAnswer> latency(HttpCall call) {
        return HttpAnswer.ok(
                        latency.points(),
                        (out, points) -> out.number("router", local.id()).list("points", points, HealthJson::latency))
                .now();
    }

    CompletableFuture<HttpAnswer> handOver(HttpCall call) {
        if (call.saysNothing()) {
            local.handOver();
            return HttpAnswer.empty(202).now();
        }
        int to = call.body("to").count("to");
        return local.placement()
                .thenApplyAsync(
                        progress -> {
                            Refusal.require(
                                    IntStream.range(
                                                    0,
                                                    progress.placement()
                                                            .shards()
                                                            .size())
                                            .anyMatch(shard -> progress.placement()
                                                    .peersOf(shard, local.id())
                                                    .contains(to)),
                                    "to must be another router that shares a shard with router " + local.id());
                            if (!local.hears(to)) {
                                throw new Refusal(
                                        Refusal.Kind.CONFLICT,
                                        "router " + to + " is not in reach of router " + local.id());
                            }
                            local.handOverTo(to);
                            return HttpAnswer.empty(202);
                        },
                        apiThread.loop());
    }

    CompletableFuture<HttpAnswer> waive(HttpCall call) {
        Front front = apiThread.front();
        String venue = DeskEditor.known("venue", call.path("venue"), front.desk()::venue)
                .name();
        return front.waive(call.trader().name(), venue, intactStarts(call), call.timing())
                .thenApply(saved -> HttpAnswer.empty(204));
    }

    CompletableFuture<HttpAnswer> reopen(HttpCall call) {
        JsonFields body = call.saysNothing() ? null : call.body("positionsChecked");
        CompletableFuture<?> done = body != null && body.flag("positionsChecked")
                ? apiThread.front().positionsChecked(call.trader().name(), call.timing())
                : apiThread.front().reopen(call.trader().name(), call.timing());
        return done.thenApply(saved -> HttpAnswer.empty(204));
    }

    private static IntactStarts intactStarts(HttpCall call) {
        if (call.saysNothing()) {
            return IntactStarts.NONE;
        }
        JsonFields body = call.body("nothingRestored", "neverRestored");
        IntactStarts last =
                body.has("nothingRestored") && body.flag("nothingRestored") ? IntactStarts.LAST : IntactStarts.NONE;
        return body.has("neverRestored") && body.flag("neverRestored") ? IntactStarts.ALL : last;
    }

    CompletableFuture<HttpAnswer> vouch(HttpCall call) {
        int gone = router(call.body("router"));
        LOG.warn(
                "Operator {} vouches for recovering without what router {} had",
                call.trader().name(),
                gone);
        return local.vouchWithout(gone).thenApplyAsync(done -> HttpAnswer.empty(202), apiThread.loop());
    }

    CompletableFuture<HttpAnswer> isolate(HttpCall call) {
        hooks().isolate(call.body("on").flag("on"));
        return HttpAnswer.empty(204).now();
    }

    CompletableFuture<HttpAnswer> cutLink(HttpCall call) {
        LocalRouter.FaultHooks hooks = hooks();
        JsonFields body = call.body("router", "on");
        hooks.cut(router(body), body.flag("on"));
        return HttpAnswer.empty(204).now();
    }

    CompletableFuture<HttpAnswer> isolateFromVenues(HttpCall call) {
        hooks().isolateFromVenues(call.body("on").flag("on"));
        return HttpAnswer.empty(204).now();
    }

    CompletableFuture<HttpAnswer> skewClock(HttpCall call) {
        hooks().skewClock(call.body("skewMs").whole("skewMs", -SKEW_MILLIS_MAX, SKEW_MILLIS_MAX));
        return HttpAnswer.empty(204).now();
    }

    CompletableFuture<HttpAnswer> slow(HttpCall call) {
        LocalRouter.FaultHooks hooks = hooks();
        JsonFields body = call.body("links", "syncMicros");
        LinkQuality venues = LinkQuality.PERFECT;
        Map<Integer, LinkQuality> routers = new HashMap<>();
        for (JsonFields link : body.objects("links", List.of("router", "delayMicros", "lostPerMillion"))) {
            LinkQuality quality = new LinkQuality(
                    1_000 * link.whole("delayMicros", 0, SLOW_MICROS_MAX),
                    (double) link.whole("lostPerMillion", 0, 1_000_000) / 1e6);
            if (link.has("router")) {
                routers.put(router(link), quality);
            } else {
                venues = quality;
            }
        }
        hooks.slow(venues, routers, 1_000 * body.whole("syncMicros", 0, SLOW_MICROS_MAX));
        return HttpAnswer.empty(204).now();
    }

    private int router(JsonFields body) {
        int id = body.count("router");
        Refusal.require(local.urls().containsKey(id), "router must be the id of one of this cluster's routers");
        return id;
    }

    private LocalRouter.FaultHooks hooks() {
        LocalRouter.FaultHooks hooks = local.faultHooks();
        if (hooks == null) {
            throw new Problem(RefusalCode.NOT_FOUND, "this router's configuration does not turn fault hooks on");
        }
        return hooks;
    }
}
