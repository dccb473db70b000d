package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.router.call.Timing;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.vertx.core.net.HostAndPort;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers one API thread's plain submits without Vert.x. Those are most requests, and nearly all of
 * a flood. It takes only what the {@link RequestGate} would let straight through, and leaves every other case to that.
 */
final class QuickSubmits {
    /** Submits that go through the gate wait in it too. */
    final Intake intake;

    private final ApiThread apiThread;
    private final Capacity.Pool requests;
    private final OrderCalls orders;
    private final Workers workers;
    private final RequestTimes times;
    private final RequestRecords records;
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
    private int unanswered;
    private boolean stopping;

    QuickSubmits(ApiThread apiThread, Capacity.Pool requests, Workers workers, Metrics metrics) {
        this.apiThread = apiThread;
        this.requests = requests;
        this.workers = workers;
        intake = new Intake(apiThread.loop());
        orders = new OrderCalls(apiThread.front());
        times = new RequestTimes(metrics, OrderCalls.SUBMIT);
        records = new RequestRecords(apiThread, OrderCalls.SUBMIT, true);
    }

    /** Whether it is a submit with no header on which Vert.x or the routes would act. */
    static boolean isPlainSubmit(HttpRequest head) {
        HttpHeaders headers = head.headers();
        return head.method().equals(HttpMethod.POST)
                && head.uri().equals(Routes.ORDERS)
                && head.protocolVersion().equals(HttpVersion.HTTP_1_1)
                && HttpUtil.isKeepAlive(head)
                && !headers.contains(HttpHeaderNames.ORIGIN)
                && !headers.contains(HttpHeaderNames.EXPECT)
                && headers.contains(HttpHeaderNames.HOST)
                && HostAndPort.parseAuthority(headers.get(HttpHeaderNames.HOST), -1) != null;
    }

    /** Whose key this is; null if its request must go through the gate. */
    @Nullable
    Trader traderWith(String keyHash) {
        Trader trader = stopping ? null : apiThread.front().desk().traderWithKeyHash(keyHash);
        return trader != null && !trader.seesAll() ? trader : null;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    void serve(
            ConnectionWatch watch,
            Trader trader,
            String keyHash,
            HttpHeaders headers,
            byte[] body,
            Consumer<HttpAnswer> send) {
        long startNs = apiThread.loop().nowNs();
        RequestRecords.Open record = records
        .new Open("POST", Routes.ORDERS, body, startNs, apiThread.front().desk(), keyHash, watch);
        unanswered++;
        watch.working(true);
        Runnable place = () -> {};
        CompletableFuture<HttpAnswer> answer;
        try {
            Timing timing = TimingHeaders.read(headers::getAll, watch.timing());
            place = requests.take(trader);
            answer = orders.submit(trader, body, timing, workers);
        } catch (RuntimeException failure) {
            answer = Problem.of(failure).answer().now();
        }
        Runnable giveBack = place;
        watch.abandonIfClosed(answer);
        answer.whenComplete((given, failure) -> {
            HttpAnswer sent = failure == null ? given : Problem.of(failure).answer();
            giveBack.run();
            watch.answered();
            send.accept(sent);
            record.answered(sent);
            times.record(sent.status(), apiThread.loop().nowNs() - startNs);
            if (--unanswered == 0 && stopping) {
                drained.complete(true);
            }
        });
    }

    /** Takes no more, and completes once all have been answered. Vert.x would close their connections as idle. */
    CompletableFuture<Boolean> stop() {
        stopping = true;
        return unanswered == 0 ? CompletableFuture.completedFuture(true) : drained;
    }
}
