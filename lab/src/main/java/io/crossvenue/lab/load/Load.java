package io.crossvenue.lab.load;

import io.crossvenue.lab.client.ClientRecord;
import io.crossvenue.lab.client.Tally;
import io.crossvenue.lab.client.TradingFloor;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.real.RealHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Traders on real sockets. Those of each router have a floor and a thread of their own, so that the work of leaving a
 * dead router delays nobody else. Its methods block.
 */
public final class Load implements AutoCloseable {
    private static final long CONNECT_WITHIN_SEC = 90;
    private static final long PROGRESS_EVERY_SEC = 5;

    private final RealHost host = new RealHost();
    private final List<FloorThread> threads = new ArrayList<>();

    /** {@code keys} are the traders', by number. */
    public Load(
            Scenario scenario,
            TradingFloor.Plan plan,
            List<LoadConfig.Router> routers,
            List<String> keys,
            @Nullable Path authority,
            Path recordFile)
            throws IOException {
        RecordFile record = new RecordFile(host, recordFile);
        for (TradingFloor.Plan share : plan.split(routers.size())) {
            Loop loop = host.newLoop("traders");
            RecordFile.Chunk lines = record.newChunk();
            RealDialer dialer = new RealDialer(host, loop, routers, keys, authority);
            dialer.dialAsFloor(share.part());
            threads.add(new FloorThread(
                    loop, new TradingFloor(scenario, share, loop, dialer, new ClientRecord(lines)), lines));
        }
    }

    /** Returns once every trader is connected, and the standing orders are placed. */
    public void connect() {
        if (!within(onAll(thread -> thread.floor.connect()), CONNECT_WITHIN_SEC)) {
            throw new IllegalStateException("not every trader had connected after " + CONNECT_WITHIN_SEC
                    + " s; the last failures were " + onEach(thread -> thread.floor.lastFailure()));
        }
        CompletableFuture<Void> placed = onAll(thread -> thread.floor.placeStandingOrders());
        for (long before = 0; !within(placed, CONNECT_WITHIN_SEC); before = tally().sentCount()) {
            if (tally().sentCount() == before) {
                throw new IllegalStateException("no standing order was answered for " + CONNECT_WITHIN_SEC + " s");
            }
        }
    }

    /** Returns once every order has ended or run out of time. */
    public void trade(long startMicros, Consumer<String> progress) {
        CompletableFuture<Void> finished = onAll(thread -> thread.floor.trade(startMicros));
        while (!within(finished, PROGRESS_EVERY_SEC)) {
            long seconds = (host.wallMicros() - startMicros + 500_000) / 1_000_000;
            progress.accept("%5d s  %s".formatted(seconds, tally().progress()));
        }
    }

    @Override
    public void close() {
        onAll(thread -> {
                    thread.floor.stop();
                    return thread.lines.flush();
                })
                .join();
        host.close();
    }

    private Tally tally() {
        Tally whole = new Tally();
        onEach(thread -> thread.floor.tally().take()).forEach(whole::add);
        return whole;
    }

    private CompletableFuture<Void> onAll(Function<FloorThread, CompletableFuture<Void>> task) {
        return CompletableFuture.allOf(onEach(task).toArray(CompletableFuture<?>[]::new));
    }

    private <T> List<T> onEach(Function<FloorThread, T> task) {
        List<CompletableFuture<T>> begun = threads.stream()
                .map(thread -> CompletableFuture.supplyAsync(() -> task.apply(thread), thread.loop))
                .toList();
        return begun.stream().map(CompletableFuture::join).toList();
    }

    private static boolean within(CompletableFuture<Void> future, long seconds) {
        return future.thenApply(done -> true)
                .completeOnTimeout(false, seconds, TimeUnit.SECONDS)
                .join();
    }

    private record FloorThread(Loop loop, TradingFloor floor, RecordFile.Chunk lines) {}
}
