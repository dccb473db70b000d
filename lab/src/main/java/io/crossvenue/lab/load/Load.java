package io.crossvenue.lab.load;

import io.crossvenue.lab.client.ClientRecord;
import io.crossvenue.lab.client.TradingFloor;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Tls;
import io.crossvenue.platform.real.RealHost;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A floor of traders on real sockets, with a thread of its own. Its methods block. */
public final class Load implements AutoCloseable {
    private static final long CONNECT_WITHIN_SEC = 90;
    private static final long PROGRESS_EVERY_SEC = 5;

    private final RealHost host = new RealHost();
    private final Vertx vertx = Vertx.vertx(new VertxOptions()
            .setEventLoopPoolSize(1)
            .setPreferNativeTransport(true)
            .setFileSystemOptions(
                    new FileSystemOptions().setClassPathResolvingEnabled(false).setFileCachingEnabled(false)));
    private final Loop loop = host.adopt(((ContextInternal) vertx.getOrCreateContext()).nettyEventLoop());
    private final RecordFile record;
    private final TradingFloor floor;

    /** {@code keys} are the traders', by number. */
    public Load(
            Scenario scenario,
            TradingFloor.Plan plan,
            List<LoadConfig.Router> routers,
            List<String> keys,
            @Nullable Path authority,
            Path recordFile)
            throws IOException {
        record = new RecordFile(host, recordFile);
        Tls tls = authority != null && routers.get(0).secure() ? new Tls(authority, null, null, false) : null;
        floor = onLoop(() -> new TradingFloor(
                scenario,
                plan,
                loop,
                new RealDialer(vertx, loop, host.network(tls), routers, keys, authority),
                new ClientRecord(record)));
    }

    /** Returns once every trader is connected, and the standing orders are placed. */
    public void connect() {
        if (!within(onLoop(floor::connect), CONNECT_WITHIN_SEC)) {
            throw new IllegalStateException("not every trader had connected after " + CONNECT_WITHIN_SEC
                    + " s; the last failure was " + onLoop(floor::lastFailure));
        }
        CompletableFuture<Void> placed = onLoop(floor::placeStandingOrders);
        for (long before = 0; !within(placed, CONNECT_WITHIN_SEC); before = sent()) {
            if (sent() == before) {
                throw new IllegalStateException("no standing order was answered for " + CONNECT_WITHIN_SEC + " s");
            }
        }
    }

    /** Returns once every order has ended or run out of time. */
    public void trade(long startMicros, Consumer<String> progress) {
        CompletableFuture<Void> finished = onLoop(() -> floor.trade(startMicros));
        while (!within(finished, PROGRESS_EVERY_SEC)) {
            long seconds = (loop.wallMicros() - startMicros + 500_000) / 1_000_000;
            progress.accept("%5d s  %s".formatted(seconds, onLoop(floor.tally()::progress)));
        }
    }

    /** Starts the traffic now, and returns at once. */
    public void begin(long marketStartMicros) {
        var unused = onLoop(() -> floor.trade(loop.wallMicros(), marketStartMicros));
    }

    public long sent() {
        return onLoop(floor.tally()::sentCount);
    }

    @Override
    public void close() {
        onLoop(floor::stop);
        onLoop(record::flush).join();
        vertx.close().await();
        host.close();
    }

    private <T> T onLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    private static boolean within(CompletableFuture<Void> future, long seconds) {
        return future.thenApply(done -> true)
                .completeOnTimeout(false, seconds, TimeUnit.SECONDS)
                .join();
    }
}
