package io.crossvenue.api.http;

import io.crossvenue.api.ReadClock;
import io.crossvenue.config.Keys;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.call.Timing;
import io.crossvenue.router.front.PendingAnswer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.vertx.core.http.HttpServerRequest;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP connection's deadline and its place. Deadlines are for whole heads and bodies, so a client cannot put one off by
 * sending a byte now and then. Used only on the connection's loop, except as a {@link SpareConnections.Connection}.
 */
final class ConnectionWatch implements RequestFeed.Listener, SpareConnections.Connection {
    private static final long BUSY = Long.MIN_VALUE;
    private static final int MIB = 1 << 20;
    private static final AttributeKey<ConnectionWatch> KEY = AttributeKey.valueOf(ConnectionWatch.class, "watch");

    private final Channel channel;
    private final String address;
    private final Loop loop;
    private final Capacity capacity;
    private final Patience patience;
    private final ReadClock.Line line;
    private final RequestFeed feed;
    private final QuickSubmits submits;
    /** The trader whose key the connection showed first, or empty. */
    private String owner = "";

    private Runnable refundAnswer = () -> {};
    private long bodyBytes;
    private Loop.Timer timer = () -> {};
    private @Nullable Runnable giveBack;
    private @Nullable CompletableFuture<?> awaited;
    private boolean waiting;
    private long deadlineNs;
    private int requests;
    private volatile long idleSinceNs = BUSY;
    private volatile boolean submitting;
    /** Its place has gone to a stream. */
    private boolean displaced;

    private @Nullable String authorization;
    private String lastKey = "";
    private String keyHash = "";

    /**
     * How long a client may take.
     *
     * @param first for its TLS handshake and the head of its first request
     * @param next from an answer until the whole head of the next request
     * @param body for each MiB of a body that it sends or is sent, or part of one
     * @param halfClosed for an answer, once it has closed its sending side. It then looks the same as a client that has
     *     given up, so it is served, but counts as gone after this long.
     */
    record Patience(Duration first, Duration next, Duration body, Duration halfClosed) {
        static final Patience STANDARD =
                new Patience(Duration.ofSeconds(10), Duration.ofSeconds(300), Duration.ofSeconds(20));

        Patience(Duration first, Duration next, Duration body) {
            this(first, next, body, Duration.ofSeconds(1));
        }
    }

    private ConnectionWatch(Channel channel, Loop loop, Capacity capacity, ReadClock.Line line, QuickSubmits submits) {
        this.submits = submits;
        this.line = line;
        this.channel = channel;
        address = channel.remoteAddress() instanceof InetSocketAddress remote
                ? NetUtil.toSocketAddressString(remote)
                : "";
        this.loop = loop;
        this.capacity = capacity;
        patience = capacity.patience();
        feed = new RequestFeed(
                channel,
                loop,
                line,
                new UnreadInput(channel, loop, line, capacity.unreadRequests(), () -> owner),
                patience.halfClosed,
                this);
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    static ConnectionWatch start(
            Channel channel, Loop loop, Capacity capacity, ReadClock.Line line, QuickSubmits submits) {
        ConnectionWatch watch = new ConnectionWatch(channel, loop, capacity, line, submits);
        channel.attr(KEY).set(watch);
        watch.feed.start();
        watch.allow(watch.patience.first);
        watch.check();
        channel.closeFuture().addListener(closed -> watch.closed());
        return watch;
    }

    /** Ends this watch and runs the task, if the connection proves to be one for probes. */
    void ifForProbes(Runnable takeOver) {
        feed.addAhead(new ProbeSpotter(feed::letGo, () -> {
            timer.cancel();
            takeOver.run();
        }));
    }

    static ConnectionWatch of(HttpServerRequest request) {
        return HttpApi.channel(request.connection()).attr(KEY).get();
    }

    /** The hash of the request's key. A connection seldom changes its key, so the last hash is kept. */
    String keyHash(HttpServerRequest request) {
        String header = BearerKey.header(request);
        return header == null ? Keys.hashOfPresented(BearerKey.of(request)) : keyHash(header);
    }

    /** The key in the last Authorization header, valid or not. */
    String lastKey() {
        return lastKey;
    }

    private String keyHash(String header) {
        if (authorization == null || !BearerKey.same(header, authorization)) {
            lastKey = BearerKey.in(header);
            keyHash = Keys.hashOfPresented(lastKey);
            authorization = header;
        }
        return keyHash;
    }

    /** Only the gate admits a connection, so its first request with a key goes that way. */
    @Override
    public @Nullable Runnable quickly(HttpRequest head, boolean repeated, ByteBuf body) {
        Trader trader =
                giveBack != null && (repeated || isPlainSubmitWithKey(head)) ? submits.traderWith(keyHash) : null;
        if (trader == null) {
            return null;
        }
        byte[] json = ByteBufUtil.getBytes(body);
        return () -> submits.serve(
                this, trader, keyHash, head.headers(), json, answer -> feed.answer(answer, isLastAnswer()));
    }

    private boolean isPlainSubmitWithKey(HttpRequest head) {
        String header = QuickSubmits.isPlainSubmit(head) ? head.headers().get(HttpHeaderNames.AUTHORIZATION) : null;
        return header != null && BearerKey.holdsKey(header) && !keyHash(header).isEmpty();
    }

    /** Of the request whose last byte has just been passed on. */
    Timing timing() {
        return feed.timing();
    }

    /** A request's head has arrived. Until the {@link RequestGate} takes it, it counts as answered. */
    void requested() {
        if (requests == 0) {
            idleSinceNs = loop.nowNs();
            allow(patience.next);
        }
    }

    /** Another MiB of a body may come. */
    void reading() {
        idleSinceNs = BUSY;
        allow(patience.body);
    }

    /** Charges a large body until {@link #dropBody}. Returns whether there was room. */
    boolean holdBody(long bytes) {
        if (bodyBytes == 0 && channel.isOpen() && capacity.unreadRequests().charge(owner, bytes)) {
            bodyBytes = bytes;
        }
        return bodyBytes > 0;
    }

    void dropBody() {
        if (bodyBytes > 0) {
            capacity.unreadRequests().refund(owner, bodyBytes);
            bodyBytes = 0;
        }
    }

    /** The router has the request, so the client is not the one that is slow. {@link #answered} must follow. */
    void working(boolean onSubmit) {
        submitting = onSubmit;
        requests++;
        idleSinceNs = BUSY;
        waiting = false;
    }

    /** See {@link PendingAnswer#abandon}. */
    void abandonIfClosed(CompletableFuture<?> answer) {
        awaited = answer.isDone() ? null : answer;
    }

    void answered() {
        awaited = null;
        submitting = false;
        requests--;
        requested();
        if (displaced) {
            loop.execute(this::closeIfDisplaced); // Its answer is about to be written.
        }
    }

    /** Whether the client can no longer be answered. */
    boolean clientGone() {
        return feed.gone();
    }

    @Override
    public Intake intake() {
        return submits.intake;
    }

    @Override
    public void gone() {
        if (awaited != null) {
            PendingAnswer.abandon(awaited);
        }
    }

    @Override
    public boolean stuck(long bytes) {
        String charged = owner;
        if (!capacity.unreadAnswers().charge(charged, bytes)) {
            return false;
        }
        idleSinceNs = BUSY;
        refundAnswer = () -> capacity.unreadAnswers().refund(charged, bytes);
        allow(patience.body.multipliedBy(1 + bytes / MIB));
        return true;
    }

    @Override
    public void unstuck() {
        refundAnswer.run();
        requested();
    }

    /** Moves the connection out of the pending ones, where others could displace it. Throws a {@link Refusal} if it must stay. */
    void admit(Trader trader, boolean displacesSpare) {
        owner = owner.isEmpty() ? trader.name() : owner;
        if (giveBack == null && channel.isOpen()) {
            idleSinceNs = BUSY;
            giveBack = capacity.admit(channel, this, trader, displacesSpare);
        }
    }

    @Override
    public OptionalLong idleSinceNs() {
        long sinceNs = idleSinceNs;
        return sinceNs == BUSY ? OptionalLong.empty() : OptionalLong.of(sinceNs);
    }

    @Override
    public boolean submitting() {
        return submitting;
    }

    /** Whether the connection closes after this answer. The client must be told, or its next request would be left in doubt. */
    boolean isLastAnswer() {
        return displaced && feed.nothingFollows();
    }

    @Override
    public void closeWhenIdle() {
        loop.execute(() -> {
            displaced = true;
            feed.hurry();
            closeIfDisplaced();
        });
    }

    private void closeIfDisplaced() {
        if (displaced && requests == 0 && feed.idle()) {
            feed.end();
        }
    }

    private void allow(Duration time) {
        waiting = true;
        deadlineNs = loop.nowNs() + time.toNanos();
    }

    /** One slow timer for each connection costs less than one for each request. */
    private void check() {
        timer = loop.schedule(patience.first.toNanos() / 2, this::check);
        closeIfDisplaced();
        // After a stall, what the client sent in time may not have been read yet.
        if (waiting && loop.nowNs() - deadlineNs >= 0 && !line.draining()) {
            if (feed.gone()) {
                PendingConnections.drop(channel);
            } else {
                feed.end();
            }
        }
    }

    private void closed() {
        dropBody();
        timer.cancel();
        if (giveBack != null) {
            giveBack.run();
        }
    }

    String address() {
        return address;
    }
}
