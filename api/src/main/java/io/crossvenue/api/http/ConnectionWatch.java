package io.crossvenue.api.http;

import io.crossvenue.api.ReadClock;
import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.PendingAnswer;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.vertx.core.http.HttpServerRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection's deadline and its place. Deadlines are for whole heads and bodies, so a client cannot put one off by
 * sending a byte now and then. Used only on the connection's loop.
 */
final class ConnectionWatch {
    private static final AttributeKey<ConnectionWatch> KEY = AttributeKey.valueOf(ConnectionWatch.class, "watch");

    private final Channel channel;
    private final Loop loop;
    private final Capacity capacity;
    private final Patience patience;
    private final ReadClock.Line line;
    private Loop.Timer timer = () -> {};
    private @Nullable Runnable giveBack;
    private @Nullable CompletableFuture<?> awaited;
    private boolean waiting;
    private long deadlineNs;
    private int requests;
    private @Nullable String authorization;
    private String keyHash = "";

    /**
     * How long a client may take.
     *
     * @param first for its TLS handshake and the head of its first request
     * @param next from an answer until the whole head of the next request
     * @param body for each MiB of a body, or part of one
     */
    record Patience(Duration first, Duration next, Duration body) {
        static final Patience STANDARD =
                new Patience(Duration.ofSeconds(10), Duration.ofSeconds(300), Duration.ofSeconds(20));
    }

    private ConnectionWatch(Channel channel, Loop loop, Capacity capacity, Patience patience, ReadClock.Line line) {
        this.line = line;
        this.channel = channel;
        this.loop = loop;
        this.capacity = capacity;
        this.patience = patience;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    static void start(Channel channel, Loop loop, Capacity capacity, ReadClock readClock) {
        ConnectionWatch watch = new ConnectionWatch(channel, loop, capacity, capacity.patience(), readClock.line());
        channel.attr(KEY).set(watch);
        watch.allow(watch.patience.first);
        watch.check();
        channel.closeFuture().addListener(closed -> watch.closed());
    }

    static ConnectionWatch of(HttpServerRequest request) {
        return HttpApi.channel(request.connection()).attr(KEY).get();
    }

    /** The hash of the request's key. A connection seldom changes its key, so the last hash is kept. */
    String keyHash(HttpServerRequest request) {
        String header = BearerKey.header(request);
        if (header == null || authorization == null || !BearerKey.same(header, authorization)) {
            keyHash = Keys.hash(BearerKey.of(request));
            authorization = header;
        }
        return keyHash;
    }

    /** Of the request whose last byte has just been passed on. */
    Timing timing() {
        return line.next();
    }

    /** A request's head has arrived. Until the {@link RequestGate} takes it, it counts as answered. */
    void requested() {
        if (requests == 0) {
            allow(patience.next);
        }
    }

    /** Another MiB of a body may come. */
    void reading() {
        allow(patience.body);
    }

    /** The router has the request, so the client is not the one that is slow. {@link #answered} must follow. */
    void working() {
        requests++;
        waiting = false;
    }

    /** For a call that could have been turned away, and so never for a cancel or an operator's change. */
    void abandonIfClosed(CompletableFuture<?> answer) {
        awaited = answer.isDone() ? null : answer;
    }

    void answered() {
        awaited = null;
        requests--;
        requested();
    }

    /** Moves the connection out of the pending ones, where others could displace it. Throws a {@link Refusal} if it must stay. */
    void admit(Trader trader) {
        if (giveBack == null && channel.isOpen()) {
            giveBack = capacity.admit(channel, trader);
        }
    }

    private void allow(Duration time) {
        waiting = true;
        deadlineNs = loop.nowNs() + time.toNanos();
    }

    /** One slow timer for each connection costs less than one for each request. */
    private void check() {
        if (waiting && loop.nowNs() - deadlineNs >= 0) {
            PendingConnections.drop(channel);
        } else {
            timer = loop.schedule(patience.first.toNanos() / 2, this::check);
        }
    }

    private void closed() {
        timer.cancel();
        if (awaited != null) {
            PendingAnswer.abandon(awaited);
        }
        if (giveBack != null) {
            giveBack.run();
        }
    }
}
