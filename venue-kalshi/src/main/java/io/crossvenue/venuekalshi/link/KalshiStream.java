package io.crossvenue.venuekalshi.link;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Address;
import io.crossvenue.venuekalshi.wire.HttpLink;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.Map;

/**
 * One WebSocket to Kalshi. The venue's own pings are 10 s apart and carry no time, so this end asks a harmless question at a
 * steady beat. Each answer shows that the connection lives, and what the venue's clock says.
 */
public final class KalshiStream implements HttpLink.Peer {
    /** It is counted in beats, so that a pause of our own does not pass for the venue's silence. */
    private static final long SILENCE_MAX_NS = 5_000 * Time.MILLIS;

    /** The error for a command that came too soon after others. It was not obeyed. */
    private static final int TOO_FAST = 27;

    private static final long SUBSCRIBE_AGAIN_NS = 500 * Time.MILLIS;

    private final KalshiAccount account;
    private final Address host;
    private final long beatNs;
    private final Reader reader;
    private final HttpLink link = HttpLink.ofClient(this);

    /** By subscription, for the channels that number their messages. */
    private final Map<Long, Long> sequences = new HashMap<>();

    /** By their commands' ids. */
    private final Map<Long, Request> unanswered = new HashMap<>();

    private final Map<String, Long> subscriptionIds = new HashMap<>();

    private boolean upgraded;
    private boolean ended;
    private long commands;
    private long silentBeats;

    /** The venue's clock less the loop's monotonic one. */
    private long offsetMicros;

    private record Request(String command, JsonNode parameters) {}

    /** What a session hears of its stream. */
    public interface Reader {
        void opened();

        void message(String type, JsonNode body);

        default void readEnded() {}

        void closed(String why);
    }

    public KalshiStream(KalshiAccount account, Address host, long beatNs, Reader reader) {
        this.account = account;
        this.host = host;
        this.beatNs = beatNs;
        this.reader = reader;
        offsetMicros = account.clusterMicros() - account.loop().nowNs() / 1_000;
        account.access().network().connect(account.loop(), host, link);
        account.loop().schedule(beatNs, this::beat);
    }

    /** The venue's clock, less the trip of its last message. Until one has given a time, it is the cluster's. */
    public long venueMicros() {
        return account.loop().nowNs() / 1_000 + offsetMicros;
    }

    /** A second subscription to a channel adds its markets to the first. */
    public void subscribe(String channel, ObjectNode parameters) {
        parameters.putArray("channels").add(channel);
        send(new Request("subscribe", parameters));
    }

    /** For a market that has been subscribed to on that channel. */
    public void askForSnapshot(String channel, String ticker) {
        ObjectNode parameters = KalshiJson.object().put("action", "get_snapshot");
        parameters.putArray("sids").add(subscriptionIds.get(channel));
        parameters.putArray("market_tickers").add(ticker);
        send(new Request("update_subscription", parameters));
    }

    private void send(Request request) {
        if (!ended) {
            link.send(command(request.command).<JsonNode>set("params", request.parameters));
            unanswered.put(commands, request);
        }
    }

    public void pauseReading(boolean paused) {
        link.pauseReading(paused);
    }

    /** The reader hears of it later, even if the connection never opens. */
    public void close(String why) {
        link.close(why);
        account.loop().execute(() -> closed(why));
    }

    @Override
    public void opened() {
        link.requestUpgrade(KalshiJson.STREAM_PATH, account.signed(host, HttpMethod.GET, KalshiJson.STREAM_PATH));
    }

    @Override
    public void upgraded() {
        upgraded = true;
        reader.opened();
    }

    @Override
    public void text(String text) {
        JsonNode frame = KalshiJson.parse(text);
        String type = frame.path("type").asText("");
        silentBeats = 0;
        if (frame.hasNonNull("sending_ts_ms")) {
            offsetMicros = frame.path("sending_ts_ms").asLong() * 1_000
                    - account.loop().nowNs() / 1_000;
        }
        if (type.equals("subscribed")) {
            subscriptionIds.put(
                    frame.at("/msg/channel").asText(), frame.at("/msg/sid").asLong());
        }
        Request asked = unanswered.remove(frame.path("id").asLong());
        Request refused = type.equals("error") && frame.at("/msg/code").asInt() == TOO_FAST ? asked : null;
        if (type.isEmpty() || (type.equals("error") && refused == null)) {
            close(type.isEmpty() ? "it sent a frame with no type" : "it said " + frame.path("msg"));
        } else if (frame.has("seq")
                && !follows(frame.path("sid").asLong(), frame.path("seq").asLong())) {
            close("a gap in its messages");
        } else if (refused != null) {
            account.loop().schedule(SUBSCRIBE_AGAIN_NS, () -> send(refused));
        } else {
            reader.message(type, frame.path("msg"));
        }
    }

    @Override
    public void readEnded() {
        reader.readEnded();
    }

    @Override
    public void closed(String why) {
        if (!ended) {
            ended = true;
            reader.closed(why);
        }
    }

    private boolean follows(long subscription, long sequence) {
        Long last = sequences.put(subscription, sequence);
        return last == null || sequence == last + 1;
    }

    private ObjectNode command(String name) {
        return KalshiJson.object().put("id", ++commands).put("cmd", name);
    }

    private void beat() {
        if (++silentBeats * beatNs > SILENCE_MAX_NS) {
            close("it fell silent");
        } else if (!ended) {
            if (upgraded) {
                link.send(command("list_subscriptions"));
            }
            account.loop().schedule(beatNs, this::beat);
        }
    }
}
