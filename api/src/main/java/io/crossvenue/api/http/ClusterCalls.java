package io.crossvenue.api.http;

import io.crossvenue.api.Lane;
import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.HealthJson;
import io.crossvenue.api.metrics.LatencySeries;
import io.crossvenue.core.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Watching the cluster, and acting on this one router. */
final class ClusterCalls {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterCalls.class);
    private static final long SKEW_MILLIS_MAX = TimeUnit.DAYS.toMillis(3_650);

    private final Lane lane;
    private final LocalRouter local;
    private final LatencySeries latency;

    ClusterCalls(Lane lane, LocalRouter local, LatencySeries latency) {
        this.lane = lane;
        this.local = local;
        this.latency = latency;
    }

    CompletableFuture<Answer> health(Call call) {
        return ShardReports.ask(lane, IntStream.range(0, local.shards()).boxed().toList())
                .thenApply(reports -> Answer.ok(lane.front(), (out, front) -> {
                    out.list("replicas", front.replicas(), HealthJson::replica)
                            .list("shards", reports.heard(), HealthJson::shard)
                            .list(
                                    "unreachable",
                                    reports.unreachable().entrySet(),
                                    (one, shard) ->
                                            one.number("shard", shard.getKey()).text("detail", shard.getValue()));
                    DeskJson.kills(out, front.desk().kills());
                }));
    }

    CompletableFuture<Answer> latency(Call call) {
        return Answer.ok(
                        latency.points(),
                        (out, points) -> out.number("router", local.id()).list("points", points, HealthJson::latency))
                .now();
    }

    CompletableFuture<Answer> handOver(Call call) {
        local.handOver();
        return Answer.empty(202).now();
    }

    CompletableFuture<Answer> vouch(Call call) {
        int gone = call.body("router").count("router");
        Refusal.require(local.urls().containsKey(gone), "router must be the id of one of this cluster's routers");
        LOG.warn(
                "Operator {} vouches for recovering without what router {} had",
                call.trader().name(),
                gone);
        local.vouchWithout(gone);
        return Answer.empty(202).now();
    }

    CompletableFuture<Answer> isolate(Call call) {
        hooks().isolate(call.body("on").flag("on"));
        return Answer.empty(204).now();
    }

    CompletableFuture<Answer> isolateFromVenues(Call call) {
        hooks().isolateFromVenues(call.body("on").flag("on"));
        return Answer.empty(204).now();
    }

    CompletableFuture<Answer> skewClock(Call call) {
        hooks().skewClock(call.body("skewMs").whole("skewMs", -SKEW_MILLIS_MAX, SKEW_MILLIS_MAX));
        return Answer.empty(204).now();
    }

    private LocalRouter.FaultHooks hooks() {
        LocalRouter.FaultHooks hooks = local.faultHooks();
        if (hooks == null) {
            throw new Problem(404, "this router's configuration does not turn fault hooks on");
        }
        return hooks;
    }
}
