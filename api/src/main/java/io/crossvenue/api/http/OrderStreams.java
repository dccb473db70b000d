package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import io.crossvenue.core.Refusal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One API thread's WebSocket streams: it opens them, keeps them alive, and ends those whose key has been revoked. */
final class OrderStreams implements CutOff.Listener {
    static final int UPGRADED = 101;

    private static final long TICK_NS = TimeUnit.SECONDS.toNanos(1);

    private final ApiThread apiThread;
    private final Set<OrderWebSocket> open = new LinkedHashSet<>();

    OrderStreams(ApiThread apiThread) {
        this.apiThread = apiThread;
        apiThread.front().onDeskChange(() -> List.copyOf(open).forEach(OrderWebSocket::checkKey));
        CutOff.watch(apiThread, this);
        apiThread.loop().schedule(TICK_NS, this::tick);
    }

    /** Completes when the stream has ended. */
    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<HttpAnswer> open(HttpCall call) {
        Query query = call.query("cursor", "live", "heartbeat", "small");
        Refusal.require(
                call.request().canUpgradeToWebSocket(),
                "/v1/stream is a WebSocket, and this request is no upgrade to one");
        // Vert.x would refuse these by itself, with no code.
        Refusal.require(
                "13".equals(call.request().getHeader("Sec-WebSocket-Version"))
                        && call.request().headers().contains("Sec-WebSocket-Key"),
                "an upgrade needs Sec-WebSocket-Version: 13 and a Sec-WebSocket-Key");
        // Following starts before the upgrade, so that a bad cursor gets a 400, and so that a client which submits as
        // soon as it is connected cannot be ahead of its own stream.
        OrderWebSocket stream = new OrderWebSocket(apiThread, call, query);
        open.add(stream);
        // Vert.x tells of neither an upgrade nor a failure if the connection closes at the wrong moment.
        HttpApi.channel(call.request().connection()).closeFuture().addListener(closed -> stream.closed());
        call.request().toWebSocket().onComplete(stream::upgraded, failure -> {
            // If the client has gone, Vert.x would still try the upgrade at the request's end, and log its own failure.
            call.request().endHandler(null);
            stream.notUpgraded(failure);
        });
        return stream.ended().whenComplete((answer, failure) -> open.remove(stream));
    }

    @Override
    public void fromAll() {
        List.copyOf(open).forEach(stream -> stream.sendElsewhere(CutOff.WHY));
    }

    @Override
    public void from(List<Integer> shards) {
        open.stream()
                .filter(OrderWebSocket::shouldLeaveALostShard)
                .toList()
                .forEach(stream -> stream.sendElsewhere(CutOff.why(shards)));
    }

    private void tick() {
        List.copyOf(open).forEach(OrderWebSocket::secondPassed);
        apiThread.loop().schedule(TICK_NS, this::tick);
    }
}
