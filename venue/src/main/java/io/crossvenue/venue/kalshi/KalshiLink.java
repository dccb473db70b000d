package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.DelayLine;
import io.crossvenue.venuekalshi.wire.HttpLink;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import java.util.List;

/** One connection to the order port. It carries REST calls, or is upgraded to the account's stream of orders and fills. */
final class KalshiLink implements HttpLink.Peer {
    private static final int ON_THE_WAY_MAX = 200_000;

    final HttpLink http = HttpLink.ofServer(this);
    final StreamChannels channels = new StreamChannels(List.of("fill", "user_orders"), this::stream);

    private final Context context;
    private final KalshiPort port;
    private final Recorder recorder;
    private int onTheWay;

    KalshiLink(Context context, KalshiPort port, Recorder recorder) {
        this.context = context;
        this.port = port;
        this.recorder = recorder;
    }

    @Override
    public void opened() {
        port.opened(this);
    }

    @Override
    public void message(FullHttpMessage message) {
        FullHttpRequest request = (FullHttpRequest) message;
        try {
            if (request.uri().equals(KalshiJson.STREAM_PATH)) {
                port.key.check(request, context.loop().wallMicros());
                if (!http.acceptUpgrade(request)) {
                    throw new ApiError(400, "bad_request");
                }
            } else {
                Runnable task = port.read(request, new RestCall(request, this::respond));
                travel(() -> port.door.unlessStalled(() -> orRefuse(task)));
            }
        } catch (ApiError e) {
            respond(e.status, e.body());
        } catch (IllegalArgumentException e) {
            http.close("its URI is malformed");
        }
    }

    @Override
    public void text(String frame) {
        channels.obey(KalshiJson.parse(frame));
    }

    @Override
    public void closed(String why) {
        port.closed(this);
    }

    private void orRefuse(Runnable task) {
        try {
            task.run();
        } catch (ApiError e) {
            respond(e.status, e.body());
        }
    }

    private void respond(int status, JsonNode body) {
        travel(() -> recorder.afterWriting(() -> http.respond(status, body)));
    }

    /** Kalshi promises no order between its channels, and here frames overtake each other even within one. */
    private void stream(ObjectNode frame) {
        frame.put("sending_ts_ms", context.clock().now() / 1_000);
        travel(() -> recorder.afterWriting(() -> http.send(frame)));
    }

    private void travel(Runnable arrival) {
        if (++onTheWay > ON_THE_WAY_MAX) {
            http.close("over " + ON_THE_WAY_MAX + " messages are on the way");
        }
        new DelayLine(context.loop(), false).after(context.latencyNs(), () -> {
            onTheWay--;
            arrival.run();
        });
    }
}
