package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ReadClock;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.platform.Loop;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The thread that answers repeated probes of {@code /v1/ready}. Clients leave a router whose probes go unanswered, and their
 * handshakes and repeats then slow the other routers down in turn. So a router that is only busy must never seem paused, and
 * its probes cannot wait for an API thread's turn. It has a front of its own, because a thread that is far behind
 * cannot tell whether the leaders are still in reach. {@code journal/storms-of-moves.md} has the measurements.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ProbeThread {
    /** A thread that has run no task for this long is stuck, and not just busy. */
    private static final long STUCK_NS = TimeUnit.SECONDS.toNanos(10);

    /** A check wakes every thread of the API and of the shards, so the probes of this long share one that says "ready". */
    private static final long READY_SHARED_NS = TimeUnit.MILLISECONDS.toNanos(50);

    final Loop loop;
    final EventLoop eventLoop;
    final ReadClock readClock;

    private final List<ApiThread> apiThreads;
    private final StatusCalls status;
    private final LastReady lastReady;
    private final RequestTimes times;
    private CompletableFuture<HttpAnswer> newestCheck = HttpAnswer.empty(503).now();
    private CompletableFuture<?> rollCall = CompletableFuture.completedFuture(true);
    private long checkBeganNs;
    private long rollCallBeganNs;

    ProbeThread(HttpApi.Parts parts, List<ApiThread> apiThreads) {
        this.apiThreads = apiThreads;
        eventLoop = parts.host().eventLoopOf(parts.host().newLoop("probes"));
        ApiThread own = CompletableFuture.supplyAsync(() -> parts.apiThreads().apply(eventLoop), eventLoop)
                .join();
        loop = own.loop();
        loop.restBetweenTurns(Loop.Rest.NONE); // Probes come singly, so a rest would only add a wake-up to each.
        readClock = own.readClock();
        status = new StatusCalls(own, apiThreads, parts.local(), parts.metrics());
        lastReady = new LastReady(loop::nowNs);
        times = new RequestTimes(parts.metrics(), StatusCalls.CHECK_READY);
    }

    /** Call it on the loop. If the check is slow, a router that was lately ready says so without waiting for it. */
    CompletableFuture<HttpAnswer> answer() {
        long beganNs = loop.nowNs();
        if (newestCheck.isDone()
                && (beganNs - checkBeganNs >= READY_SHARED_NS
                        || newestCheck.join().status() != 200)) {
            checkBeganNs = beganNs;
            newestCheck = check();
        }
        CompletableFuture<HttpAnswer> answer = newestCheck.copy();
        CompletableFuture<HttpAnswer> remembered = lastReady.answer(true, () -> newestCheck);
        Loop.Timer patience = loop.schedule(LastReady.SLOW_NS, () -> remembered.thenAccept(answer::complete));
        return answer.whenComplete((given, unused) -> {
            patience.cancel();
            times.record(given.status(), loop.nowNs() - beganNs);
        });
    }

    private CompletableFuture<HttpAnswer> check() {
        if (rollCall.isDone()) {
            rollCallBeganNs = loop.nowNs();
            rollCall = CompletableFuture.allOf(apiThreads.stream()
                    .map(thread -> CompletableFuture.runAsync(() -> {}, thread.loop()))
                    .toArray(CompletableFuture<?>[]::new));
        }
        return loop.nowNs() - rollCallBeganNs < STUCK_NS
                ? status.checkReady()
                        .exceptionallyAsync(failure -> Problem.of(failure).answer(), loop)
                : new Problem(RefusalCode.UNAVAILABLE, "one of this router's API threads is stuck")
                        .answer()
                        .now();
    }
}
