package io.crossvenue.api.http;

import io.crossvenue.api.ReadClock;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The thread that answers repeated probes of {@code /v1/ready}. Clients leave a router whose probes go unanswered, and their
 * handshakes and repeats then slow the other routers down in turn. So a router that is only busy must never seem paused, and
 * its probes cannot wait for an API thread's turn. {@code journal/storms-of-moves.md} has the measurements.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class ProbeThread {
    /** A router whose checks have hung for this long stops answering, since its threads are stuck and not just busy. */
    private static final long STUCK_NS = TimeUnit.SECONDS.toNanos(5);

    final Loop loop;
    final EventLoop eventLoop;
    final ReadClock readClock;

    private final Supplier<CompletableFuture<HttpAnswer>> check;
    private final LastReady lastReady;
    private final RequestTimes times;
    private CompletableFuture<HttpAnswer> newestCheck = HttpAnswer.empty(503).now();

    /** @param check finds out whether the router is ready, and may end on any thread */
    ProbeThread(RealHost host, Supplier<CompletableFuture<HttpAnswer>> check, Metrics metrics) {
        this.check = check;
        loop = host.newLoop("probes");
        eventLoop = host.eventLoopOf(loop);
        readClock = new ReadClock(loop, loop::wallMicros, host.newRandom());
        lastReady = new LastReady(loop::nowNs, STUCK_NS);
        times = new RequestTimes(metrics, StatusCalls.CHECK_READY);
    }

    /** Call it on the loop. If the check is slow, a router that was lately ready says so without waiting for it. */
    CompletableFuture<HttpAnswer> answer() {
        long beganNs = loop.nowNs();
        if (newestCheck.isDone()) {
            newestCheck = check.get()
                    .handleAsync(
                            (found, failure) -> failure == null
                                    ? found
                                    : Problem.of(failure).answer(),
                            loop);
        }
        CompletableFuture<HttpAnswer> answer = newestCheck.copy();
        CompletableFuture<HttpAnswer> remembered = lastReady.answer(true, () -> newestCheck);
        Loop.Timer patience = loop.schedule(LastReady.SLOW_NS, () -> remembered.thenAccept(answer::complete));
        return answer.whenComplete((given, unused) -> {
            patience.cancel();
            times.record(given.status(), loop.nowNs() - beganNs);
        });
    }
}
