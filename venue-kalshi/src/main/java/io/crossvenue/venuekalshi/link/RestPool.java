package io.crossvenue.venuekalshi.link;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.core.Time;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuekalshi.wire.HttpLink;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Requests to one host, each on a connection of its own while it lasts. A request is written at most once, and soon or never.
 * Its caller hears exactly one answer, unless the pool closes first, and never during the call.
 */
public final class RestPool {
    private static final int CONNECTIONS_MAX = 64;
    private static final int WAITING_MAX = 1_000;
    private static final long WAIT_MAX_NS = 250 * Time.MILLIS;
    private static final long ANSWER_MAX_NS = 5_000 * Time.MILLIS;
    private static final long REDIAL_NS = 250 * Time.MILLIS;

    /** A server may close an idle connection just as an order is written to it, so this end closes it well before. */
    private static final long IDLE_MAX_NS = 20_000 * Time.MILLIS;

    private static final long RETRY_AFTER_MAX_SEC = 60;

    private final KalshiAccount account;
    private final Loop loop;
    private final Address host;

    private final Set<Lane> lanes = new LinkedHashSet<>();
    private final Deque<Lane> idle = new ArrayDeque<>();
    private final Deque<Request> waiting = new ArrayDeque<>();

    /** By method and path, until when a {@code Retry-After} holds such requests back. One about a list must not stop cancels. */
    private final Map<String, Long> retryFromNs = new HashMap<>();

    private int spares;
    private int dialling;
    private long dialFromNs;
    private boolean closed;

    public RestPool(KalshiAccount account, Address host) {
        this.account = account;
        this.host = host;
        loop = account.loop();
        dialFromNs = loop.nowNs();
    }

    /** Opens so many idle connections ahead of need, so that no request waits for a handshake. */
    public void keepSpare(int connections) {
        spares = connections;
        pump();
    }

    /** A path below the API's root, with a query from names and values in turn. A value that is null or empty is left out. */
    public static String uri(String path, @Nullable Object... query) {
        QueryStringEncoder uri = new QueryStringEncoder(path);
        for (int i = 0; i < query.length; i += 2) {
            String value = Objects.toString(query[i + 1], "");
            if (!value.isEmpty()) {
                uri.addParam(String.valueOf(query[i]), value);
            }
        }
        return uri.toString();
    }

    /** An id from the venue, as one segment of a path. */
    public static String segment(String id) {
        return "/" + URLEncoder.encode(id, StandardCharsets.UTF_8);
    }

    public void get(String uri, Consumer<RestAnswer> then) {
        send(HttpMethod.GET, uri, null, then);
    }

    /** The same, with a header that says what the read is for. It is no part of Kalshi's protocol, but a proxy's log or a simulated venue's record shows it. */
    public void getAbout(String subject, String uri, Consumer<RestAnswer> then) {
        send(new Request(HttpMethod.GET, uri, subject, null, WAIT_MAX_NS, then));
    }

    public void send(HttpMethod method, String uri, @Nullable JsonNode body, Consumer<RestAnswer> then) {
        sendWithin(WAIT_MAX_NS, method, uri, body, then);
    }

    /** If no connection is free within that time, or within the pool's own limit, the answer is {@link RestAnswer#UNSENT}. */
    public void sendWithin(
            long waitNs, HttpMethod method, String uri, @Nullable JsonNode body, Consumer<RestAnswer> then) {
        send(new Request(method, uri, "", body, Math.min(waitNs, WAIT_MAX_NS), then));
    }

    private void send(Request request) {
        if (!retryFromNs.isEmpty() && retryFromNs.containsKey(request.kind())) {
            loop.execute(() -> answer(request, RestAnswer.TOO_SOON));
        } else if (waiting.size() == WAITING_MAX) {
            loop.execute(() -> answer(request, RestAnswer.UNSENT));
        } else if (!closed) {
            waiting.add(request);
            pump();
            if (!waiting.isEmpty()) {
                loop.schedule(request.waitNs, this::pump);
            }
        }
    }

    /** Kalshi's own 429 has no such header, but a gateway in front of it may send one. */
    private void obeyRetryAfter(Request request, FullHttpResponse response) {
        long seconds = Math.min(response.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0), RETRY_AFTER_MAX_SEC);
        if (seconds > 0) {
            long waitNs = seconds * 1_000 * Time.MILLIS;
            Long fromNs = loop.nowNs() + waitNs;
            retryFromNs.put(request.kind(), fromNs);
            loop.schedule(waitNs, () -> retryFromNs.remove(request.kind(), fromNs));
        }
    }

    public boolean isClosed() {
        return closed;
    }

    public void flush() {
        lanes.forEach(lane -> lane.link.flush());
    }

    /** Drops whatever has not been written. */
    public void close() {
        closed = true;
        waiting.clear();
        List.copyOf(lanes).forEach(lane -> lane.end("closed by this end"));
    }

    private void pump() {
        while (!waiting.isEmpty()) {
            if (loop.nowNs() - waiting.element().madeNs >= waiting.element().waitNs) {
                Request late = waiting.remove();
                loop.execute(() -> answer(late, RestAnswer.UNSENT));
            } else if (!idle.isEmpty()) {
                idle.removeLast().write(waiting.remove());
            } else {
                break;
            }
        }
        while (!closed
                && idle.size() + dialling < waiting.size() + spares
                && lanes.size() < CONNECTIONS_MAX
                && loop.nowNs() - dialFromNs >= 0) {
            Lane lane = new Lane();
            lanes.add(lane);
            dialling++;
            account.access().network().connect(loop, host, lane.link);
        }
    }

    private void answer(Request request, RestAnswer answer) {
        if (!closed) {
            request.then.accept(answer);
        }
    }

    private final class Request {
        final HttpMethod method;
        final String uri;
        final String subject;
        final byte[] body;
        final Consumer<RestAnswer> then;
        final long madeNs = loop.nowNs();
        final long waitNs;

        Request(
                HttpMethod method,
                String uri,
                String subject,
                @Nullable JsonNode body,
                long waitNs,
                Consumer<RestAnswer> then) {
            this.method = method;
            this.uri = KalshiJson.REST_ROOT + uri;
            this.subject = subject;
            this.body = body == null ? new byte[0] : KalshiJson.bytes(body);
            this.waitNs = waitNs;
            this.then = then;
        }

        String kind() {
            return method + " " + uri.split("\\?", 2)[0];
        }
    }

    /** One connection. */
    private final class Lane implements HttpLink.Peer {
        final HttpLink link = HttpLink.ofClient(this);
        private @Nullable Request current;
        private Loop.Timer limit = loop.schedule(ANSWER_MAX_NS, () -> end("no handshake"));
        private boolean opened;

        void write(Request request) {
            current = request;
            FullHttpRequest http = new DefaultFullHttpRequest(
                    HttpVersion.HTTP_1_1, request.method, request.uri, Unpooled.wrappedBuffer(request.body));
            http.headers().set(account.signed(host, request.method, request.uri));
            if (!request.subject.isEmpty()) {
                http.headers().set(HttpLink.SUBJECT_HEADER, request.subject);
            }
            if (request.body.length > 0) {
                http.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
                HttpUtil.setContentLength(http, request.body.length);
            }
            link.send(http);
            endAfter(ANSWER_MAX_NS);
        }

        void end(String why) {
            idle.remove(this);
            link.close(why);
        }

        @Override
        public void opened() {
            opened = true;
            dialling--;
            free();
        }

        @Override
        public void message(FullHttpMessage message) {
            Request request = current;
            current = null;
            if (request != null && HttpUtil.isKeepAlive(message)) {
                free();
            } else {
                end("the server has finished with it");
            }
            if (request != null) {
                obeyRetryAfter(request, (FullHttpResponse) message);
                answer(
                        request,
                        new RestAnswer(
                                ((FullHttpResponse) message).status().code(),
                                KalshiJson.parse(message.content().toString(StandardCharsets.UTF_8))));
            }
        }

        @Override
        public void closed(String why) {
            limit.cancel();
            lanes.remove(this);
            idle.remove(this);
            if (!opened) {
                dialling--;
                dialFromNs = loop.nowNs() + REDIAL_NS;
            }
            if (!closed) {
                loop.schedule(REDIAL_NS, RestPool.this::pump);
            }
            if (current != null) {
                answer(current, RestAnswer.UNANSWERED);
            }
        }

        private void free() {
            idle.add(this);
            endAfter(IDLE_MAX_NS);
            pump();
        }

        private void endAfter(long delayNs) {
            limit.cancel();
            limit = loop.schedule(delayNs, () -> end("its time ran out"));
        }
    }
}
