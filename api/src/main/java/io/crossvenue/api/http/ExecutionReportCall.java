package io.crossvenue.api.http;

import io.crossvenue.api.json.JsonOut;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.execution.ExecutionFigures;
import io.crossvenue.core.execution.ExecutionFigures.Measure;
import io.crossvenue.core.execution.ExecutionQuery;
import io.crossvenue.core.execution.ExecutionTally;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import io.crossvenue.router.front.Front;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** One request for the execution report. It asks each shard for a slice at a time, until all are in or its client has gone. */
final class ExecutionReportCall {
    private static final int PAGE = 100;

    private final Front front;
    private final HttpCall call;
    private final ExecutionQuery asked;
    private final ExecutionTally tally;
    private final String cursor;
    private final int limit;
    private boolean failed;

    static CompletableFuture<HttpAnswer> ofDesk(Front front, HttpCall call) {
        Query query = call.query("from", "to", "by", "cursor", "limit");
        ExecutionQuery.By by = query.text("by").isEmpty()
                ? ExecutionQuery.By.VENUE
                : Words.choice("by", query.text("by"), ExecutionQuery.By.class);
        ExecutionReportCall report = new ExecutionReportCall(front, call, query, by);
        return report.answer(report::write);
    }

    /** The caller's own row. The archives keep sums by one thing at a time, so it cannot be broken down. */
    static CompletableFuture<HttpAnswer> ofTrader(Front front, HttpCall call) {
        String trader = call.trader().name();
        return new ExecutionReportCall(front, call, call.query("from", "to"), ExecutionQuery.By.TRADER)
                .answer((out, report) -> figures(
                        out.text("trader", trader), report.rows().getOrDefault(trader, new ExecutionFigures())));
    }

    private ExecutionReportCall(Front front, HttpCall call, Query query, ExecutionQuery.By by) {
        this.front = front;
        this.call = call;
        asked = new ExecutionQuery(by, query.time("from", 0), query.time("to", Long.MAX_VALUE));
        Refusal.require(asked.fromMicros() < asked.toMicros(), "from must be before to");
        tally = new ExecutionTally(asked);
        cursor = query.text("cursor");
        limit = query.limit(PAGE);
    }

    private CompletableFuture<HttpAnswer> answer(JsonOut.Shape<ExecutionTally> shape) {
        return CompletableFuture.allOf(IntStream.range(0, front.shards().count())
                        .mapToObj(this::addUp)
                        .toArray(CompletableFuture<?>[]::new))
                .thenCompose(all -> call.offLoop(() -> HttpAnswer.ok(tally, shape)));
    }

    private CompletableFuture<Boolean> addUp(int shard) {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        ask(shard, new Call.TallyExecution(asked, 0, false), done);
        return done;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void ask(int shard, Call.TallyExecution slice, CompletableFuture<Boolean> done) {
        front.tallyExecution(shard, slice)
                .thenCompose(part -> call.offLoop(() -> add(part)))
                .whenComplete((part, failure) -> {
                    if (failure != null || call.request().response().closed()) {
                        failed = true;
                        done.completeExceptionally(failure == null ? Problem.clientGone() : failure);
                        return;
                    }
                    if (slice.last() || failed) {
                        done.complete(true);
                    } else {
                        ask(shard, new Call.TallyExecution(asked, part.through(), !part.more()), done);
                    }
                });
    }

    /** Several shards' slices can be on worker threads at once. */
    private synchronized Notice.Tallied add(Notice.Tallied slice) {
        slice.parts().forEach(tally::add);
        return slice;
    }

    private void write(JsonOut out, ExecutionTally report) {
        out.word("by", asked.by()).object("total", report.total(), ExecutionReportCall::figures);
        NavigableMap<String, Map.Entry<String, ExecutionFigures>> largestFirst = new TreeMap<>();
        report.rows()
                .entrySet()
                .forEach(row -> largestFirst.put(
                        (Long.MAX_VALUE - row.getValue().sum(Measure.ASKED)) + " " + row.getKey(), row));
        NamedPage.of(largestFirst.entrySet().stream(), Map.Entry::getKey, cursor, limit)
                .write(
                        out,
                        "rows",
                        (one, row) -> figures(
                                one.text(Words.of(asked.by()), row.getValue().getKey()),
                                row.getValue().getValue()));
    }

    private static void figures(JsonOut out, ExecutionFigures row) {
        out.number("orders", row.sum(Measure.ORDERS))
                .size("asked", row.sum(Measure.ASKED))
                .size("filled", row.sum(Measure.FILLED))
                .money("fees", row.sum(Measure.FEES_MICROS))
                .size("takenSize", row.sum(Measure.TAKEN))
                .money("slippage", row.sum(Measure.SLIPPAGE_MICROS))
                .size("comparedSize", row.sum(Measure.COMPARED))
                .money("saving", row.sum(Measure.SAVING_MICROS))
                .number("children", row.sum(Measure.CHILDREN))
                .number("rejects", row.sum(Measure.REJECTS))
                .number("misses", row.sum(Measure.MISSES))
                .number("lost", row.sum(Measure.LOST))
                .size("slicedSize", row.sum(Measure.SLICED))
                .money("slicedCost", row.sum(Measure.SLICED_COST_MICROS));
        for (int percentile : List.of(50, 99)) {
            row.answerMicros(percentile).ifPresent(micros -> out.millis("answerP" + percentile + "Ms", micros));
            row.doneMicros(percentile).ifPresent(micros -> out.millis("doneP" + percentile + "Ms", micros));
        }
    }
}
