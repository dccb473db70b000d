package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.call.SpanStart;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fills as CSV, a page of orders at a time. The next page is asked for only when the last has left, so an export
 * takes hardly more memory for being long. One that fails part-way breaks its connection, and so cannot pass for a whole file.
 */
final class FillExport {
    private static final int PAGE = 250;
    private static final int TRIES_MAX = 20;
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final HttpAnswer HEAD = new HttpAnswer(200, "text/csv; charset=utf-8", Buffer.buffer(0));

    /** A venue with nothing to report is heard from every second, so a span that has just ended is soon known to be whole. */
    private static final int SPAN_CHECKS_MAX = 10;

    private final ApiThread apiThread;
    private final Front front;
    private final HttpCall call;
    private final HttpServerResponse response;
    private final Query query;
    private final boolean wantsHeartbeat;

    /** Empty for any. */
    private final String account;

    private final Deque<Source> sources = new ArrayDeque<>();
    private final CompletableFuture<HttpAnswer> done = new CompletableFuture<>();
    private @Nullable Cursor nextAfter;
    private boolean readerGone;
    private String header = "";
    private String fileName = "";

    private record Source(Cursor start, Function<Cursor, CompletableFuture<Front.Page>> page) {}

    private FillExport(ApiThread apiThread, HttpCall call, String... parameters) {
        this.apiThread = apiThread;
        this.front = apiThread.front();
        this.call = call;
        this.response = call.request().response();
        Refusal.require(
                call.request().version() != HttpVersion.HTTP_1_0,
                "use HTTP/1.1: over HTTP/1.0 an export that was cut short would look whole");
        this.query = call.query(parameters);
        this.account = query.account();
        this.wantsHeartbeat = query.flag("heartbeat");
    }

    /** @param owner empty for the whole desk */
    static CompletableFuture<HttpAnswer> fills(ApiThread apiThread, HttpCall call, String owner) {
        return new FillExport(apiThread, call, "from", "to", "after", "account", "heartbeat").export(owner);
    }

    /** The same fills, added up into a statement. */
    static CompletableFuture<HttpAnswer> statement(ApiThread apiThread, HttpCall call) {
        return new FillExport(apiThread, call, "from", "to", "trader", "account", "heartbeat").statement();
    }

    /** @param owner empty for the whole desk */
    static CompletableFuture<HttpAnswer> settlements(ApiThread apiThread, HttpCall call, String owner) {
        return new FillExport(apiThread, call, "after", "covered", "account", "heartbeat").settlements(owner);
    }

    private CompletableFuture<HttpAnswer> settlements(String owner) {
        if (!owner.isEmpty()) {
            Accounts.requireHoldsPositions(call.trader(), account);
        }
        return export(SettlementRows.open(
                        front, owner, account, Cursor.parse(query.text("after")), query.flag("covered"))
                .thenApply(rows -> {
                    nextAfter = rows.end();
                    sources.add(new Source(Cursor.START, at -> rows.page()));
                    return rows;
                }));
    }

    private CompletableFuture<HttpAnswer> export(String owner) {
        return export(query.has("after") ? afterCursor(owner) : ofSpan(owner));
    }

    private CompletableFuture<HttpAnswer> statement() {
        long fromMicros = query.time("from", Long.MAX_VALUE);
        long toMicros = query.time("to", 0);
        Refusal.require(fromMicros < toMicros, "give both from and to, with from before to");
        Accounts.holders(front.desk(), query); // Bad names are refused before the span is closed.
        return export(onceWhole(() -> StatementReader.Span.find(front, fromMicros, toMicros), 1)
                .thenApply(span -> {
                    StatementRows rows = new StatementRows(front, span);
                    Accounts.holders(front.desk(), query)
                            .forEach(holder -> sources.add(new Source(Cursor.START, at -> rows.page(holder))));
                    return rows;
                }));
    }

    private CompletableFuture<HttpAnswer> export(CompletableFuture<ExportRows> chosen) {
        return chosen.thenCompose(rows -> {
            header = rows.header();
            fileName = rows.fileName();
            fetch(rows, sources.getFirst().start, 1);
            return done.whenComplete((answer, failure) -> close(rows));
        });
    }

    private CompletableFuture<ExportRows> ofSpan(String owner) {
        long fromMicros = query.time("from", 0);
        long toMicros = query.time("to", Long.MAX_VALUE);
        Refusal.require(fromMicros < toMicros, "from must be before to");
        // With no start, it is an export of whatever is kept.
        Function<Front.Page, Front.Page> whole = page -> {
            if (!query.text("from").isEmpty()) {
                new SpanStart(fromMicros).requireAfterTrades(page.removed());
            }
            return page;
        };
        if (!account.isEmpty()) {
            OrdersOfAccount orders = new OrdersOfAccount(front, owner, account);
            sources.add(new Source(Cursor.START, at -> orders.page(at).thenApply(whole)));
        } else if (owner.isEmpty()) {
            addOpenThenFinished(
                    owner,
                    new Source(
                            Cursor.START,
                            at -> front.allFinishedOrders(fromMicros, at, PAGE).thenApply(whole)));
        } else {
            sources.add(new Source(
                    Cursor.START, at -> front.orders(owner, false, at, PAGE).thenApply(whole)));
        }
        CompletableFuture<?> heard = toMicros == Long.MAX_VALUE
                ? CompletableFuture.completedFuture(null)
                : onceWhole(() -> front.checkHeard(owner, toMicros).thenApply(unused -> true), 1);
        // The desk's open orders come first, and once those are sent the answer can no longer say why it fails.
        CompletableFuture<?> kept = owner.isEmpty() && !query.text("from").isEmpty()
                ? heard.thenCompose(unused -> front.allFinishedOrders(fromMicros, Cursor.START, 1))
                        .thenApply(whole)
                : heard;
        return kept.thenApply(unused -> new SpanRows(fromMicros, toMicros, front::shardOf));
    }

    private <T> CompletableFuture<T> onceWhole(Supplier<CompletableFuture<T>> check, int attempt) {
        return check.get().exceptionallyCompose(failure -> {
            if (!(failure.getCause() instanceof Refusal refusal && refusal.code() == RefusalCode.SPAN_INCOMPLETE)
                    || attempt == SPAN_CHECKS_MAX
                    || response.closed()) {
                return CompletableFuture.failedFuture(failure);
            }
            CompletableFuture<Boolean> later = new CompletableFuture<>();
            apiThread.loop().schedule(RETRY_NS, () -> later.complete(true));
            return later.thenCompose(unused -> onceWhole(check, attempt + 1));
        });
    }

    private CompletableFuture<ExportRows> afterCursor(String owner) {
        Refusal.require(
                query.text("from").isEmpty() && query.text("to").isEmpty(), "give either after, or from and to");
        Cursor after = Cursor.parse(query.text("after"));
        boolean whole = !after.equals(Cursor.START);
        addOpenThenFinished(owner, new Source(after, at -> front.finishedOrders(owner, at, PAGE, whole)));
        // A cursor that is of no use is found out here, while the answer can still say why.
        return front.finishedOrders(owner, after, 1, whole)
                .thenCompose(unused -> front.booked())
                .thenApply(through -> {
                    Refusal.require(
                            IntStream.range(0, after.positions().size())
                                    .allMatch(shard -> through.covers(
                                            shard, after.positions().get(shard))),
                            "after is ahead of all that this cluster has booked; it is another's, or from before a restore");
                    nextAfter = through;
                    return new BookedRows(after, through, front::shardOf);
                });
    }

    /** An open order that finishes meanwhile is then still ahead of us, among the finished. */
    private void addOpenThenFinished(String owner, Source finished) {
        sources.add(new Source(
                Cursor.START,
                at -> owner.isEmpty() ? front.allOpenOrders(at, PAGE) : front.orders(owner, true, at, PAGE)));
        sources.add(finished);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void fetch(ExportRows rows, Cursor from, int attempt) {
        sources.getFirst()
                .page
                .apply(from)
                .thenCompose(page -> send(() -> rows.add(ofAccount(page.orders())), wantsHeartbeat)
                        .thenApply(any -> page))
                .whenComplete((page, failure) -> {
                    if (response.closed() || readerGone) {
                        done.complete(HEAD);
                    } else if (failure == null) {
                        proceed(rows, page.next());
                    } else if (response.headWritten() && failure.getCause() instanceof Refusal && attempt < TRIES_MAX) {
                        apiThread.loop().schedule(RETRY_NS, () -> fetch(rows, from, attempt + 1));
                    } else {
                        fail(failure);
                    }
                });
    }

    private List<Order> ofAccount(List<Order> orders) {
        return account.isEmpty()
                ? orders
                : orders.stream()
                        .filter(order -> account.equals(order.terms().options().account()))
                        .toList();
    }

    private void proceed(ExportRows rows, @Nullable Cursor next) {
        if (next == null) {
            sources.removeFirst();
        }
        if (sources.isEmpty()) {
            sendHeld(rows);
        } else {
            fetch(rows, next == null ? sources.getFirst().start : next, 1);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void sendHeld(ExportRows rows) {
        send(rows::takeHeld, false).whenComplete((any, failure) -> {
            if (response.closed() || readerGone) {
                done.complete(HEAD);
            } else if (failure != null) {
                fail(failure);
            } else if (any) {
                sendHeld(rows);
            } else {
                response.end();
                done.complete(HEAD);
            }
        });
    }

    private void fail(Throwable failure) {
        if (response.headWritten()) {
            call.request().connection().close();
        }
        done.completeExceptionally(failure);
    }

    /** Completes when the rows are in the socket, or the socket has closed. It tells whether there were any. */
    private CompletableFuture<Boolean> send(Callable<String> work, boolean heartbeat) {
        return CompletableFuture.completedFuture(front.desk())
                .thenAccept(call::requireKeyValidIn)
                .thenCompose(valid -> call.offLoop(work))
                .thenCompose(rows -> {
                    if (response.closed()) {
                        return CompletableFuture.completedFuture(false);
                    }
                    if (!response.headWritten()) {
                        writeHead();
                    }
                    String text = rows.isEmpty() && heartbeat ? "\n" : rows;
                    Future<Void> written = text.isEmpty() ? Future.succeededFuture() : response.write(text);
                    return written.onFailure(failure -> readerGone = true)
                            .map(!rows.isEmpty())
                            .toCompletionStage();
                });
    }

    private void writeHead() {
        if (nextAfter != null) {
            response.putHeader(TimingHeaders.CURSOR, nextAfter.text());
        }
        HEAD.writeHead(response.setChunked(true)
                .putHeader("content-disposition", "attachment; filename=\"" + fileName + "\""));
        response.write(header);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void close(ExportRows rows) {
        call.offLoop(() -> {
            rows.close();
            return rows;
        });
    }
}
