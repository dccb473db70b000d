package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quickfix.ConfigError;

/** One run: make traders, trade while connections drop, let every order end, and read the closing state. */
public final class Client {
    private static final Duration DRAINING_MAX = Duration.ofSeconds(60);
    /** Longer than a late bust takes to be made and found. */
    private static final Duration QUIET = Duration.ofSeconds(8);

    private final ClientOptions options;
    private final Operator operator;
    private final String prefix = "X" + Long.toString(System.currentTimeMillis(), 36);
    private final List<Trader> traders = new ArrayList<>();
    private final List<Caller> everyone = new CopyOnWriteArrayList<>();
    private final AtomicInteger traderCount = new AtomicInteger();
    private final Tasks streams = new Tasks();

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
            OrderStream dropCopy = client.trade();
            System.out.println("Draining");
            client.drain(dropCopy);
        }
    }

    private void connect(@Nullable Trust trust) throws InterruptedException, ConfigError {
        for (int i = 0; i < options.traders; i++) {
            Caller caller = i % 4 < 2 ? add(OrderDraw.BROKER, "broker") : addTrader();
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

    /** Returns the auditor's stream. */
    private OrderStream trade() throws InterruptedException {
        OrderDraw draw = new OrderDraw(options, traders.get(0).caller());
        long end = Micros.now() + options.seconds * Micros.SECOND;
        BooleanSupplier open =
                () -> Micros.now() < end && (options.stopFile == null || Files.notExists(options.stopFile));
        Tasks tasks = new Tasks();
        OrderStream dropCopy = audit(draw, open, tasks);
        tasks.start(() -> repeat(
                open, 200, () -> draw.refreshOneBook(Chance.oneOf(traders).caller())));
        tasks.start(() -> repeat(open, 300, () -> Chance.oneOf(traders).dropAConnection()));
        tasks.start(() ->
                repeat(open, 4000, () -> new Blotter(Chance.oneOf(traders).caller()).list(false)));
        tasks.start(() -> repeat(open, 1000, () -> new ControlsDrill(operator, draw, addTrader()).play()));
        tasks.start(() ->
                repeat(open, 500, () -> new Quoter(Chance.oneOf(traders).caller(), draw).play(open)));
        tasks.start(() -> repeat(open, 500, () -> new BotDrill(draw, addTrader()).cancelAll()));
        tasks.start(() -> repeat(open, 500, () -> new BotDrill(draw, addTrader()).dieUnderALease()));
        repeat(open, 1000 / options.perSec, () -> {
            int index = Chance.between(0, traders.size() - 1);
            Trader trader = traders.get(index);
            trader.trade(draw.varied(trader.caller().trader()), traders.get((index + 1) % traders.size()), tasks);
        });
        tasks.finish(DRAINING_MAX);
        return dropCopy;
    }

    private OrderStream audit(OrderDraw draw, BooleanSupplier open, Tasks tasks) throws InterruptedException {
        Caller auditor = operator.add(prefix + "-auditor", "auditor");
        OrderStream dropCopy = new OrderStream(auditor, OrderStream.Kind.DROP_COPY);
        streams.start(dropCopy::run);
        dropCopy.awaitLive();
        tasks.start(() -> repeat(open, 3000, dropCopy::drop));
        tasks.start(() -> repeat(open, 500, () -> {
            String trader = Chance.oneOf(traders).caller().trader();
            new Blotter(auditor)
                    .search(
                            Micros.now() - Chance.between(1, 15) * Micros.SECOND,
                            Chance.oneOf(List.of("", trader)),
                            Chance.oneOf(List.of("", draw.next(trader).contract())),
                            Chance.oneOf(List.of("", "", "filled", "cancelled", "expired")));
        }));
        return dropCopy;
    }

    private void drain(OrderStream dropCopy) throws InterruptedException, IOException {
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
        Map<String, List<OrderView>> closing = new HashMap<>();
        for (Caller caller : everyone) {
            closing.put(caller.trader(), new Blotter(caller).list(true));
        }
        awaitLastStates(closing, dropCopy);
        for (Trader trader : traders) {
            new Blotter(trader.caller()).export();
        }
        traders.forEach(Trader::disconnect);
        dropCopy.stop();
        streams.finish(Routers.TIMEOUT);
    }

    /** Whatever has still not come after this wait is left for the checker to report. */
    private void awaitLastStates(Map<String, List<OrderView>> closing, OrderStream dropCopy)
            throws InterruptedException {
        BooleanSupplier heard = () -> closing.values().stream().allMatch(dropCopy::hasHeard)
                && traders.stream()
                        .allMatch(trader -> trader.hasHeard(
                                closing.getOrDefault(trader.caller().trader(), List.of())));
        long deadline = Micros.now() + Caller.PATIENCE;
        while (!heard.getAsBoolean() && Micros.now() < deadline) {
            Thread.sleep(200);
        }
    }

    private Caller addTrader() throws InterruptedException {
        return add("", "trader");
    }

    private Caller add(String suffix, String role) throws InterruptedException {
        Caller caller = operator.add(prefix + "-" + traderCount.getAndIncrement() + suffix, role);
        everyone.add(caller);
        return caller;
    }

    private static void repeat(BooleanSupplier open, int meanPauseMs, Tasks.Task task) throws InterruptedException {
        while (open.getAsBoolean()) {
            task.run();
            Chance.pause(0, 2 * meanPauseMs);
        }
    }
}
