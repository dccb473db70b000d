package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.ReadClock;
import io.crossvenue.api.http.Problem.HttpCode;
import io.crossvenue.api.metrics.Metrics;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.real.HandshakeQueue;
import io.crossvenue.platform.real.RealHost;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.impl.ConnectionBase;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server: a few Vert.x event loops on one port, each a {@link ApiThread}. Start and close it from no loop. */
public final class HttpApi implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);
    /** For a client that reads nothing. {@link ConnectionWatch} has the limits on what it sends. */
    private static final int IDLE_SECONDS = 300;

    private static final int BACKLOG = 4_096;
    private static final int WORKERS = 2;
    private static final Duration DRAIN = Duration.ofSeconds(1);

    private final Address address;
    private final AdmittingTransport transport;
    private final Vertx vertx;
    private final ProbeThread probes;
    private final AtomicBoolean closed = new AtomicBoolean();
    private final List<ApiThread> apiThreads = new CopyOnWriteArrayList<>();
    private final List<Server> servers = new CopyOnWriteArrayList<>();

    private volatile @Nullable BookFeed books;

    private record Server(ContextInternal context, HttpServer http, QuickSubmits submits) {
        /** A server belongs to the loop on which it is told to listen. */
        Future<HttpServer> listen() {
            return context.succeededFuture().compose(unused -> http.listen());
        }

        Future<Void> shutDown() {
            return context.succeededFuture()
                    .compose(unused -> Future.fromCompletionStage(submits.stop(), context))
                    .timeout(DRAIN.toMillis(), TimeUnit.MILLISECONDS)
                    .transform(unused -> http.shutdown(DRAIN));
        }
    }

    /**
     * What the API threads share.
     *
     * @param apiThreads makes an API thread of an event loop, on that loop
     */
    public record Parts(
            RealHost host,
            Function<EventLoop, ApiThread> apiThreads,
            LocalRouter local,
            Capacity capacity,
            Metrics metrics) {}

    /** Binds nothing until {@link #open}. Port 0 picks a free one, and suits only a single loop. */
    public HttpApi(Address address, @Nullable HandshakeQueue tls, int loops, Parts parts) {
        this.address = address;
        transport = AdmittingTransport.of(parts.capacity().pendingConnections(), tls);
        vertx = Vertx.builder()
                .withTransport(transport)
                .with(new VertxOptions()
                        .setEventLoopPoolSize(loops)
                        .setWorkerPoolSize(WORKERS)
                        .setFileSystemOptions(new FileSystemOptions()
                                .setClassPathResolvingEnabled(false)
                                .setFileCachingEnabled(false)))
                .build();
        parts.capacity().report(parts.metrics());
        for (int i = 0; i < loops; i++) {
            await(vertx.deployVerticle(context -> {
                servers.add(server((ContextInternal) context, parts));
                return Future.succeededFuture();
            }));
        }
        probes = new ProbeThread(parts, apiThreads);
    }

    /** Accepts no one until every loop listens, or the first loop would keep the whole crowd that was waiting. */
    public void open() {
        servers.forEach(server -> await(server.listen()));
        transport.accept();
    }

    private void await(Future<?> step) {
        try {
            step.toCompletionStage().toCompletableFuture().join();
        } catch (CompletionException e) {
            close();
            throw new IllegalStateException("cannot serve HTTP on " + address + ": " + e.getMessage(), e);
        }
    }

    public List<ApiThread> apiThreads() {
        return List.copyOf(apiThreads);
    }

    public int port() {
        return servers.get(0).http().actualPort();
    }

    private Server server(ContextInternal context, Parts parts) {
        ApiThread apiThread = parts.apiThreads().apply(context.nettyEventLoop());
        apiThreads.add(apiThread);
        BookFeed feed = Objects.requireNonNullElseGet(books, () -> new BookFeed(apiThread));
        books = feed;
        Origins origins = new Origins(parts.local().urls().values());
        Routes routes = new Routes(vertx, apiThread, apiThreads, parts.local(), parts.capacity(), parts.metrics());
        Handler<HttpServerRequest> handler =
                routes.build(new StaticFiles(origins.contentSecurityPolicy()), origins, feed);
        QuickSubmits submits =
                new QuickSubmits(apiThread, parts.capacity().requests(), new Workers(context), parts.metrics());
        HttpServer http = vertx.createHttpServer(options(address))
                .connectionHandler(connection -> admit(connection, apiThread, parts.capacity(), submits))
                .invalidRequestHandler(HttpApi::refuseMalformed)
                .exceptionHandler(HttpApi::connectionFailed)
                .requestHandler(request -> {
                    ConnectionWatch.of(request).requested();
                    handler.handle(request);
                });
        return new Server(context, http, submits);
    }

    private static HttpServerOptions options(Address address) {
        return new HttpServerOptions()
                .setHost(address.host())
                .setPort(address.port())
                .setAcceptBacklog(BACKLOG)
                .setIdleTimeout(IDLE_SECONDS)
                // Vert.x then queues no writes of its own, which would wait for ever on a client that has gone.
                .setStrictThreadMode(true)
                .setHttp2ClearTextEnabled(false)
                .setHandle100ContinueAutomatically(true)
                .setUseSemicolonAsQueryParamDelimiter(false)
                .setMaxWebSocketFrameSize(FrameReader.FRAME_BYTES_MAX)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setWebSocketSubProtocols(List.of(BearerKey.SUBPROTOCOL));
    }

    /** It outlives a WebSocket's upgrade, which the connection and its handlers do not. */
    static Channel channel(HttpConnection connection) {
        return ((ConnectionBase) connection).channel();
    }

    private void admit(HttpConnection connection, ApiThread apiThread, Capacity capacity, QuickSubmits submits) {
        connection.exceptionHandler(HttpApi::connectionFailed);
        Channel channel = channel(connection);
        ProbingConnection returning = ProbingConnection.returning(channel);
        ReadClock clock = apiThread.readClock();
        ReadClock.Line line = returning == null ? clock.line() : clock.lineAfter(returning.heldSince());
        ConnectionWatch watch = ConnectionWatch.start(channel, apiThread.loop(), capacity, line, submits);
        if (returning != null) {
            channel.eventLoop().execute(returning::passOnHeld);
        } else {
            watch.ifForProbes(() -> new ProbingConnection(
                            channel, line, probes, capacity.patience().next(), transport::acceptAgain)
                    .move());
        }
    }

    private static void connectionFailed(Throwable failure) {
        // Its message could quote what the client sent, key and all.
        LOG.debug("A connection failed with {}", failure.getClass().getName());
    }

    private static void refuseMalformed(HttpServerRequest request) {
        Throwable cause = request.decoderResult().cause();
        Problem problem = cause instanceof TooLongHttpLineException
                ? new Problem(
                        HttpCode.URL_TOO_LONG,
                        "the URL is longer than " + HttpServerOptions.DEFAULT_MAX_INITIAL_LINE_LENGTH + " bytes")
                : cause instanceof TooLongHttpHeaderException
                        ? new Problem(
                                HttpCode.HEADERS_TOO_LARGE,
                                "the headers are longer than " + HttpServerOptions.DEFAULT_MAX_HEADER_SIZE
                                        + " bytes or " + RequestFeed.HEADER_LINES_MAX + " lines")
                        : new Problem(RefusalCode.INVALID, "the request is not valid HTTP");
        problem.answer().send(request.response().putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE));
        request.connection().close();
    }

    /** Stops listening, and gives requests in flight a moment to be answered. */
    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        transport.stopAccepting();
        Future.join(servers.stream().map(Server::shutDown).toList())
                .transform(unused -> vertx.close())
                .await();
    }
}
