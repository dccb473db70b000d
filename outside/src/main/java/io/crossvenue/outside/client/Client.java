package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;

/** One run: make traders, trade while connections drop, let every order end, and read the closing state. */
public final class Client {
    private static final Duration DRAINING_MAX = Duration.ofSeconds(60);
    /** Longer than a late bust takes to be made and found, and than a FIX engine takes to find a live router. */
    private static final Duration QUIET = Duration.ofSeconds(8);

    private final ClientOptions options;
    private final Operator operator;
    private final String prefix = "X" + Long.toString(System.currentTimeMillis(), 36);
    private final List<Trader> traders = new ArrayList<>();
    private final List<Caller> everyone = new CopyOnWriteArrayList<>();
    private final AtomicInteger traderCount = new AtomicInteger();
    private final Tasks streams = new Tasks();
    private Runnable stopDropCopy = () -> {};

    private Client(ClientOptions options, Operator operator) {
        this.options = options;
        this.operator = operator;
    }

    public static void run(ClientOptions options)
            throws IOException, GeneralSecurityException, ConfigError, InterruptedException {
        if (options.traders < 2 || options.perSec < 1) {
            throw new IllegalArgumentException("--traders must be at least 2, and --per-sec at least 1");
        }
        Trust trust = options.authority == null ? null : Trust.of(options.authority);
        String key = Files.readString(options.operatorKeyFile).strip();
        try (Recorder recorder = new Recorder(options.record)) {
            Routers routers = Routers.of(options.urls, trust, recorder);
            Client client = new Client(options, new Operator(new Caller(routers, "operator", key)));
            client.connect(trust);
            System.out.println("Trading");
            client.trade();
            System.out.println("Draining");
            client.drain();
        }
    }

    private void connect(@Nullable Trust trust) throws InterruptedException, ConfigError {
        for (int i = 0; i < options.traders; i++) {
            Caller caller = addTrader();
            List<OrderStream> own = List.of(
                    new OrderStream(caller, OrderStream.Kind.WHOLE), new OrderStream(caller, OrderStream.Kind.SMALL));
            own.forEach(stream -> streams.start(stream::run));
            boolean fix = i % 2 == 0 && !options.fixAddresses.isEmpty();
            traders.add(new Trader(caller, own, fix ? new FixSession(caller, options.fixAddresses, trust) : null));
        }
        for (Trader trader : traders) {
            trader.awaitConnections();
        }
    }

    private void trade() throws InterruptedException {
        OrderDraw draw = new OrderDraw(options, traders.get(0).caller());
        long end = Micros.now() + options.seconds * Micros.SECOND;
        Tasks tasks = new Tasks();
        audit(draw, end, tasks);
        tasks.start(() ->
                repeat(end, 200, () -> draw.refreshOneBook(Chance.oneOf(traders).caller())));
        tasks.start(() -> repeat(end, 300, () -> Chance.oneOf(traders).dropAConnection()));
        tasks.start(() ->
                repeat(end, 4000, () -> new Blotter(Chance.oneOf(traders).caller()).list(false)));
        tasks.start(() -> repeat(end, 1000, () -> new ControlsDrill(operator, draw, addTrader()).play()));
        tasks.start(() ->
                repeat(end, 500, () -> new Quoter(Chance.oneOf(traders).caller(), draw).play(end)));
        tasks.start(() -> repeat(end, 500, () -> new BotDrill(draw, addTrader()).cancelAll()));
        tasks.start(() -> repeat(end, 500, () -> new BotDrill(draw, addTrader()).dieUnderALease()));
        repeat(end, 1000 / options.perSec, () -> {
            int index = Chance.between(0, traders.size() - 1);
            Trader trader = traders.get(index);
            trader.trade(draw.next(trader.caller().trader()), traders.get((index + 1) % traders.size()), tasks);
        });
        tasks.finish(DRAINING_MAX);
    }

    private void audit(OrderDraw draw, long end, Tasks tasks) throws InterruptedException {
        Caller auditor = operator.add(prefix + "-auditor", "auditor");
        OrderStream dropCopy = new OrderStream(auditor, OrderStream.Kind.DROP_COPY);
        stopDropCopy = dropCopy::stop;
        streams.start(dropCopy::run);
        dropCopy.awaitLive();
        tasks.start(() -> repeat(end, 3000, dropCopy::drop));
        tasks.start(() -> repeat(end, 500, () -> {
            String trader = Chance.oneOf(traders).caller().trader();
            new Blotter(auditor)
                    .search(
                            Micros.now() - Chance.between(1, 15) * Micros.SECOND,
                            Chance.oneOf(List.of("", trader)),
                            Chance.oneOf(List.of("", draw.next(trader).contract())),
                            Chance.oneOf(List.of("", "", "filled", "cancelled", "expired")));
        }));
    }

    private void drain() throws InterruptedException, IOException {
        for (Trader trader : traders) {
            trader.awaitAnswers();
        }
        long deadline = Micros.now() + DRAINING_MAX.toSeconds() * Micros.SECOND;
        for (Caller caller : everyone) {
            while (!new Blotter(caller).sweep() && Micros.now() < deadline) {
                Thread.sleep(1000);
            }
        }
        Thread.sleep(QUIET.toMillis());
        for (Caller caller : everyone) {
            new Blotter(caller).list(true);
        }
        for (Trader trader : traders) {
            new Blotter(trader.caller()).export();
        }
        traders.forEach(Trader::disconnect);
        stopDropCopy.run();
        streams.finish(Routers.TIMEOUT);
    }

    private Caller addTrader() throws InterruptedException {
        Caller caller = operator.add(prefix + "-" + traderCount.getAndIncrement(), "trader");
        everyone.add(caller);
        return caller;
    }

    private static void repeat(long end, int meanPauseMs, Tasks.Task task) throws InterruptedException {
        while (Micros.now() < end) {
            task.run();
            Chance.pause(0, 2 * meanPauseMs);
        }
    }
}
