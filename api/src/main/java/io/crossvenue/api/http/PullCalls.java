package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.router.venues.PullReport;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Cancelling the desk's children from this one router, when the cluster has no majority. */
final class PullCalls {
    private static final Logger LOG = LoggerFactory.getLogger(PullCalls.class);

    private final ApiThread apiThread;
    private final LocalRouter local;

    PullCalls(ApiThread apiThread, LocalRouter local) {
        this.apiThread = apiThread;
        this.local = local;
    }

    CompletableFuture<HttpAnswer> start(HttpCall call) {
        if (apiThread.front().ready()) {
            throw new Problem(
                    RefusalCode.CONFLICT,
                    "every shard has a leader in reach, and a pull would only displace their logons; use: crossvenue admin kill desk");
        }
        LOG.warn(
                "Operator {} pulls the desk's children, which displaces any leader's logons",
                call.trader().name());
        return local.pull(call.trader().name())
                .thenApplyAsync(report -> HttpAnswer.json(202, report, PullCalls::write), apiThread.loop());
    }

    CompletableFuture<HttpAnswer> report(HttpCall call) {
        return local.pullReport()
                .thenApplyAsync(
                        report -> {
                            if (report.sessions().isEmpty()) {
                                throw new Problem(
                                        RefusalCode.NOT_FOUND, "no pull has been made on this router since it started");
                            }
                            return HttpAnswer.ok(report, PullCalls::write);
                        },
                        apiThread.loop());
    }

    private static void write(JsonOut out, PullReport report) {
        out.flag("done", report.done())
                .word("stop", report.stop())
                .list(
                        "sessions",
                        report.sessions(),
                        (row, session) -> row.number("shard", session.shard())
                                .text("venue", session.venue())
                                .flag("done", session.done())
                                .number("found", session.found())
                                .number("live", session.live())
                                .text("failure", session.failure()));
    }
}
