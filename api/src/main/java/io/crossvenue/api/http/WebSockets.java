package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.CutOff;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One API thread's WebSocket streams: it opens them, keeps them alive, and ends those whose key has been revoked. */
final class WebSockets implements CutOff.Listener {
    static final int UPGRADED = 101;

    private static final long TICK_NS = TimeUnit.SECONDS.toNanos(1);

    private final ApiThread apiThread;
    private final Set<StreamSocket> open = new LinkedHashSet<>();

    WebSockets(ApiThread apiThread) {
        this.apiThread = apiThread;
        apiThread.front().onDeskChange(() -> List.copyOf(open).forEach(StreamSocket::checkKey));
        CutOff.watch(apiThread, this);
        apiThread.loop().schedule(TICK_NS, this::tick);
    }

    /**
     * Completes when the stream has ended. The stream is made before the upgrade, so that a bad query gets a 400, and so that a
     * client which submits as soon as it is connected cannot be ahead of its own stream.
     */
    @SuppressWarnings("FutureReturnValueIgnored")
    CompletableFuture<HttpAnswer> open(HttpCall call, StreamSocket stream) {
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
                .filter(stream -> stream.shouldLeave(shards))
                .toList()
                .forEach(stream -> stream.sendElsewhere(CutOff.why(shards)));
    }

    private void tick() {
        List.copyOf(open).forEach(StreamSocket::secondPassed);
        apiThread.loop().schedule(TICK_NS, this::tick);
    }
}
