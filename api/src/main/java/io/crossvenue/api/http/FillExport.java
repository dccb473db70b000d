package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.http.Problem.HttpCode;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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

    private final ApiThread apiThread;
    private final HttpCall call;
    private final HttpServerResponse response;
    private final long fromMicros;
    private final long toMicros;
    private final Deque<Function<Cursor, CompletableFuture<Front.Page>>> sources = new ArrayDeque<>();
    /** An order that finishes during the desk's export is met twice. This has its version at the first meeting. */
    private final Map<String, Long> metOpen = new HashMap<>();

    private final CompletableFuture<HttpAnswer> done = new CompletableFuture<>();
    private boolean readerGone;

    /**
     * The desk's history has a final order again for each time that it was corrected. Retention removes the earlier
     * versions first, so only having met one shows that its rows are written.
     */
    private final OrdersMet metFinal = new OrdersMet();

    private final boolean wantsHeartbeat;

    FillExport(ApiThread apiThread, HttpCall call) {
        this.apiThread = apiThread;
        this.call = call;
        this.response = call.request().response();
        Refusal.require(
                call.request().version() != HttpVersion.HTTP_1_0,
                "use HTTP/1.1: over HTTP/1.0 an export that was cut short would look whole");
        Query query = call.query("from", "to", "heartbeat");
        this.wantsHeartbeat = query.flag("heartbeat");
        this.fromMicros = query.time("from", 0);
        this.toMicros = query.time("to", Long.MAX_VALUE);
        Refusal.require(fromMicros < toMicros, "from must be before to");
    }

    CompletableFuture<HttpAnswer> ofTrader() {
        sources.add(cursor -> apiThread.front().orders(call.trader().name(), false, cursor, PAGE));
        fetch(Cursor.START, 1);
        return done;
    }

    /** Open orders come first: one that finishes meanwhile is then still ahead of us, among the finished. */
    CompletableFuture<HttpAnswer> ofDesk() {

        sources.add(cursor -> apiThread.front().allOpenOrders(cursor, PAGE));
        sources.add(cursor -> apiThread.front().allFinishedOrders(fromMicros, cursor, PAGE));
        fetch(Cursor.START, 1);
        return done;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void fetch(Cursor from, int attempt) {
        sources.getFirst().apply(from).thenCompose(this::write).whenComplete((page, failure) -> {
            if (response.closed() || readerGone) {
                done.complete(HEAD);
            } else if (failure == null) {
                proceed(page.next());
            } else if (!response.headWritten()) {
                done.completeExceptionally(failure);
            } else if (failure.getCause() instanceof Refusal && attempt < TRIES_MAX) {
                apiThread.loop().schedule(RETRY_NS, () -> fetch(from, attempt + 1));
            } else {
                call.request().connection().close();
                done.completeExceptionally(failure);
            }
        });
    }

    private void proceed(@Nullable Cursor next) {
        if (next == null) {
            sources.removeFirst();
        }
        if (sources.isEmpty()) {
            response.end();
            done.complete(HEAD);
        } else {
            fetch(next == null ? Cursor.START : next, 1);
        }
    }

    /** Completes when the page's rows are in the socket, or the socket has closed. */
    private CompletableFuture<Front.Page> write(Front.Page page) {
        if (!call.keyValidIn(apiThread.front().desk())) {
            throw new Problem(HttpCode.BAD_KEY, "the key has been revoked");
        }
        return call.offLoop(() -> rows(page)).thenCompose(rows -> {
            if (response.closed()) {
                return CompletableFuture.completedFuture(page);
            }
            if (!response.headWritten()) {
                HEAD.writeHead(response.setChunked(true)
                        .putHeader("content-disposition", "attachment; filename=\"fills.csv\""));
                response.write(FillRows.HEADER);
            }
            Future<Void> written = rows.isEmpty() ? Future.succeededFuture() : response.write(rows);
            return written.onFailure(failure -> readerGone = true).map(page).toCompletionStage();
        });
    }

    private String rows(Front.Page page) throws IOException {
        StringBuilder rows = new StringBuilder();
        for (Order order : page.orders()) {
            long exported = Math.max(metOpen.getOrDefault(order.id(), -1L), metBefore(order) ? order.supersedes() : -1);
            FillRows.append(rows, order, trade -> trade.version() > exported && inSpan(trade.tradedAtMicros()));
            if (!order.isFinal()) {
                metOpen.put(order.id(), order.version());
            }
        }
        return rows.isEmpty() && wantsHeartbeat ? "\n" : rows.toString();
    }

    /** Earlier releases stored a venue's date even if it was before 1970. */
    private boolean inSpan(long atMicros) {
        return Math.max(0, atMicros) >= fromMicros && atMicros < toMicros;
    }

    private boolean metBefore(Order order) {
        return order.isFinal()
                && !(order.fills().isEmpty() && order.corrections().isEmpty())
                && !metFinal.add(apiThread.front().shardOf(order.key().contract()), order.number())
                && order.end() != null;
    }
}
