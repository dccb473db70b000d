package io.crossvenue.lab.client;

import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.lab.traffic.Traffic;
import io.crossvenue.platform.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The desk's traders, sending a scenario's orders on time whatever the routers do. It has no clock, thread or socket of
 * its own, so the simulator runs it too. Use it only on its loop.
 */
public final class TradingFloor {
    /** How long an order has to end, once the time is over and it has expired. */
    private static final long GRACE_MICROS = 30_000_000;

    /** How long traders stay after the last order's end, if corrections may follow. */
    private static final long CORRECTIONS_NS = 15_000_000_000L;

    private static final long TICK_NS = 20_000_000;
    private static final int DIALS_PER_TICK = 50;
    private static final int IDLE_MOVES_PER_TICK = 10;
    private static final int RETURNS_PER_TICK = 2;
    private static final int VISITS_PER_TICK = 20;

    private final Scenario scenario;
    private final Plan plan;
    private final Loop loop;
    private final Dialer dialer;
    private final ClientRecord record;
    private final RouterWatch watch;
    private final Tally tally = new Tally();
    private final List<LoadTrader> traders = new ArrayList<>();
    private final CompletableFuture<Void> finished = new CompletableFuture<>();
    private final @Nullable StandingBook standing;
    private final NewContracts newContracts;
    private String lastFailure = "none";
    private int visited;

    public TradingFloor(Scenario scenario, Plan plan, Loop loop, Dialer dialer, ClientRecord record) {
        this.scenario = scenario;
        this.plan = plan;
        this.loop = loop;
        this.dialer = dialer;
        this.record = record;
        watch = new RouterWatch(
                loop, dialer, routers(), this::evacuate, () -> traders.forEach(LoadTrader::wakeIfWaiting));
        newContracts = new NewContracts(this, scenario, plan.part);
        standing = scenario.standing() == null
                ? null
                : new StandingBook(this, scenario, scenario.standing(), plan.idPrefix);
    }

    /** Completes once every trader is connected. Call it before {@link #trade}. */
    public CompletableFuture<Void> connect() {
        CompletableFuture<Void> connected = new CompletableFuture<>();
        watch.tick();
        dialSome(connected);
        return connected;
    }

    /** Completes once every standing order is answered. Call it between {@link #connect} and {@link #trade}. */
    public CompletableFuture<Void> placeStandingOrders() {
        CompletableFuture<Void> placed = new CompletableFuture<>();
        if (standing == null) {
            placed.complete(null);
        } else {
            standing.place(placed);
        }
        return placed;
    }

    /** Sends the traffic. Completes when every order has ended or run out of time, with all lines closed. */
    public CompletableFuture<Void> trade(long startMicros) {
        record.run(startMicros, scenario);
        Traffic traffic = new Traffic(scenario, startMicros, plan.idPrefix);
        sendFrom(nextOfOurs(traffic), traffic);
        NewShard.of(scenario)
                .forEach(added ->
                        at(startMicros + scenario.sinceStartMicros(added.atSec()), () -> newContracts.watch(added, 0)));
        rebalance();
        long timeOverMicros = startMicros + scenario.endMicros();
        if (standing != null) {
            standing.keep(startMicros, timeOverMicros);
        }
        if (scenario.readers() != null) {
            new Screens(this, scenario, scenario.readers(), startMicros).readOn();
        }
        long graceMicros = GRACE_MICROS + scenario.cancelAllMicros();
        at(timeOverMicros, () -> later(TICK_NS, () -> finishOnceDrained(timeOverMicros, graceMicros)));
        return finished;
    }

    /** Closes every line and sends nothing more. Returns whether it was still running. */
    public boolean stop() {
        watch.stop();
        traders.forEach(LoadTrader::hangUp);
        return finished.complete(null);
    }

    public Tally tally() {
        return tally;
    }

    /** Why a line last went down, for when traders cannot connect. */
    public String lastFailure() {
        return lastFailure;
    }

    private void dialSome(CompletableFuture<Void> connected) {
        for (int i = 0; i < DIALS_PER_TICK && nextTrader() < scenario.traders(); i++) {
            LoadTrader trader = new LoadTrader(this, nextTrader());
            traders.add(trader);
            trader.dial(trader.router());
        }
        if (nextTrader() >= scenario.traders() && traders.stream().allMatch(LoadTrader::isUp)) {
            connected.complete(null);
        } else {
            later(TICK_NS, () -> dialSome(connected));
        }
    }

    private int nextTrader() {
        return traders.size() * plan.parts + plan.part;
    }

    private void sendFrom(@Nullable PlannedOrder first, Traffic traffic) {
        PlannedOrder order = first;
        while (order != null && order.dueMicros() <= now()) {
            if (newContracts.isListed(order.contract())) {
                placeIfOurs(order);
            }
            order = nextOfOurs(traffic);
        }
        PlannedOrder next = order;
        if (next != null) {
            at(next.dueMicros(), () -> sendFrom(next, traffic));
        }
    }

    private @Nullable PlannedOrder nextOfOurs(Traffic traffic) {
        PlannedOrder order = traffic.next();
        while (order != null && traderIfOurs(order.trader()) == null) {
            order = traffic.next();
        }
        return order;
    }

    /** Idle traders follow a few at a time, so that their reconnecting delays no order. */
    private void evacuate(int failing) {
        int moved = 0;
        for (LoadTrader trader : traders) {
            moved += trader.leave(failing, moved < IDLE_MOVES_PER_TICK) ? 1 : 0;
        }
    }

    private void rebalance() {
        int moved = 0;
        for (int i = 0; i < Math.min(VISITS_PER_TICK, traders.size()) && moved < RETURNS_PER_TICK; i++) {
            visited = (visited + 1) % traders.size();
            moved += traders.get(visited).returnHomeIfIdle() ? 1 : 0;
        }
        later(TICK_NS, this::rebalance);
    }

    private void finishOnceDrained(long timeOverMicros, long graceMicros) {
        long now = now();
        if (traders.stream()
                .flatMap(trader -> trader.clientOrders().stream())
                .anyMatch(clientOrder -> clientOrder.deadlineMicros(timeOverMicros, graceMicros) > now)) {
            later(10 * TICK_NS, () -> finishOnceDrained(timeOverMicros, graceMicros));
        } else if (scenario.correctsFills() || record.sawSettlement()) {
            later(CORRECTIONS_NS, this::leave);
        } else {
            leave();
        }
    }

    private void leave() {
        record.left(now());
        stop();
    }

    /** Null if its trader is on another floor. */
    @Nullable
    ClientOrder placeIfOurs(PlannedOrder order) {
        LoadTrader trader = traderIfOurs(order.trader());
        if (trader == null) {
            return null;
        }
        tally.sent();
        return trader.place(order);
    }

    @Nullable
    LoadTrader traderIfOurs(int number) {
        return number % plan.parts == plan.part ? traders.get(number / plan.parts) : null;
    }

    void lineFailed(int router, String why) {
        lastFailure = "router " + router + ": " + why;
        watch.suspect(router);
    }

    void at(long wallMicros, Runnable task) {
        later(Math.max(0, wallMicros - now()) * 1000, task);
    }

    Loop.Timer later(long delayNs, Runnable task) {
        return loop.schedule(delayNs, () -> {
            if (!finished.isDone()) {
                task.run();
            }
        });
    }

    /** False for an order of an earlier run, which a stream may still tell of. */
    boolean isOurs(String clientOrderId) {
        return clientOrderId.startsWith(plan.idPrefix);
    }

    long now() {
        return loop.wallMicros();
    }

    /** How long after it was due a submit may still wait in the client; 0 for no limit. */
    long dropAfterMicros() {
        Double dropAfterMs = scenario.orders().dropAfterMs();
        return dropAfterMs == null ? 0 : Math.round(dropAfterMs * 1000);
    }

    boolean repeatsInFlood() {
        return scenario.orders().repeatsInFlood();
    }

    int routers() {
        return scenario.cluster().routers();
    }

    int shardOf(String contract) {
        return scenario.shardOf(contract);
    }

    Dialer dialer() {
        return dialer;
    }

    RouterWatch watch() {
        return watch;
    }

    ClientRecord record() {
        return record;
    }

    /**
     * This floor's share of the traders: those whose number leaves {@code part} when divided by {@code parts}.
     *
     * @param idPrefix begins every client order id
     */
    public record Plan(int part, int parts, String idPrefix) {
        public static final Plan WHOLE = new Plan(0, 1, "");

        /** Shares these traders out. Given the number of routers, all of one share have the same home router. */
        public List<Plan> split(int ways) {
            return IntStream.range(0, ways)
                    .mapToObj(way -> new Plan(part + way * parts, parts * ways, idPrefix))
                    .toList();
        }
    }
}
