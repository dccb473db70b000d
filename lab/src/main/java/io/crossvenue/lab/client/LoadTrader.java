package io.crossvenue.lab.client;

import io.crossvenue.lab.traffic.PlannedOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One trader: a line to some router, which is replaced when it fails, and the orders that have not ended.
 *
 * <ul>
 *   <li>When its connection closes, it dials another router, resumes from its cursor, and repeats unanswered submits
 *       and cancels.
 *   <li>When its router ignores probes and streams nothing for 150 ms, or is unready for 400 ms while another is ready, it does the same.
 *       Idle traders follow within about two seconds, and return when it has recovered. After a false alarm the 150 ms
 *       doubles for a while.
 *   <li>When its stream leaves a ping unanswered for 5 s, or its FIX session is silent for 17.5 s, it treats the
 *       connection as closed.
 *   <li>When a submit's outcome is unknown, it repeats it on other routers until it is acknowledged, or refused for
 *       good.
 *   <li>When a submit gets 429, or 503, it tries once (but see {@code repeatInFlood}), or as many times as there are
 *       routers, and then records a refusal if no attempt can have been saved.
 *   <li>When a submit could not connect, or gets 410, it repeats it without counting the attempt; or records a
 *       refusal, whatever was in doubt.
 *   <li>When no router is fit, but one answers probes, it submits to that one over HTTP until its own connection is
 *       back.
 * </ul>
 *
 * <p>Two orders in a hundred are also read from another router, so that the audit sees reads as well as streams.
 */
final class LoadTrader implements TraderLine.Listener {
    private static final long REDIAL_NS = 200_000_000;
    private static final long STAY_PER_SUBMIT_MICROS = 300_000;
    private static final long STAY_MAX_MICROS = 6_000_000;
    private static final long REDIAL_STEP_NS = 1_000_000;

    private final TradingFloor floor;
    private final int number;
    private final int home;
    private final Map<String, ClientOrder> clientOrders = new LinkedHashMap<>();
    private @Nullable TraderLine line;
    private int router;
    private boolean up;
    private int failedDials;
    private long dialledMicros;
    private String cursor = "";

    LoadTrader(TradingFloor floor, int number) {
        this.floor = floor;
        this.number = number;
        home = number % floor.routers();
        router = home;
    }

    ClientOrder place(PlannedOrder order) {
        wake();
        ClientOrder clientOrder = new ClientOrder(floor, this, order);
        clientOrders.put(order.clientOrderId(), clientOrder);
        clientOrder.start();
        return clientOrder;
    }

    void forget(PlannedOrder order) {
        clientOrders.remove(order.clientOrderId());
    }

    Collection<ClientOrder> clientOrders() {
        return clientOrders.values();
    }

    /** Null between a failure and the next dial, which sends all that is waiting. */
    @Nullable
    TraderLine line() {
        return line;
    }

    int router() {
        return router;
    }

    boolean isUp() {
        return up;
    }

    void dial(int to) {
        hangUp();
        router = to;
        dialledMicros = floor.now();
        List<TraderLine.Open> open = new ArrayList<>();
        clientOrders.values().forEach(clientOrder -> clientOrder.addIfOpen(open));
        line = floor.dialer().open(number, router, new TraderLine.Resume(cursor, open), this);
        List.copyOf(clientOrders.values()).forEach(ClientOrder::lineReplaced);
    }

    /** Leaves a failing router, if there is news to wait for or {@code evenIfIdle}. Returns whether this one moved. */
    boolean leave(int failing, boolean evenIfIdle) {
        boolean move = router == failing && line != null && (evenIfIdle || isWaiting()) && mayMove();
        if (move) {
            dial(nextRouter());
        }
        return move;
    }

    /** Dials a fit router now, if there is no line or its router is failing. */
    void wake() {
        RouterWatch watch = floor.watch();
        if ((line == null || (watch.failing(router) && mayMove()))
                && failedDials <= floor.routers()
                && watch.fit(nextRouter())) {
            dial(nextRouter());
        }
    }

    /** A router is ready again after none was. */
    void wakeIfWaiting() {
        if (line == null && isWaiting()) {
            dial(nextRouter());
        }
    }

    /** Keeps traders spread over all routers after one has come back. Returns whether this one moved. */
    boolean returnHomeIfIdle() {
        boolean move = up && router != home && floor.watch().ready(home) && !isWaiting();
        if (move) {
            dial(home);
        }
        return move;
    }

    void hangUp() {
        if (line != null) {
            line.close();
        }
        line = null;
        up = false;
    }

    @Override
    public void up() {
        up = true;
        failedDials = 0;
    }

    @Override
    public void streamed(OrderUpdate order) {
        floor.watch().heard(router);
        read(order, ClientRecord.STREAMED);
    }

    @Override
    public void read(OrderUpdate order, long askedMicros) {
        ClientOrder clientOrder = clientOrders.get(order.clientOrderId());
        if (clientOrder != null) {
            clientOrder.heard(order, askedMicros);
        } else if (floor.isOurs(order.clientOrderId())) {
            floor.record().report(floor.now(), order, askedMicros);
        }
    }

    @Override
    public void reached(String next) {
        cursor = next;
    }

    @Override
    public void down(String why) {
        floor.lineFailed(router, why);
        line = null;
        up = false;
        failedDials++;
        redial();
    }

    /** Those who wait for an answer move at once. The rest follow over a second, so as not to delay them. */
    private void redial() {
        if (isWaiting()) {
            wake();
        }
        if (line == null) {
            floor.later(REDIAL_NS + number * 7L % 1000 * REDIAL_STEP_NS, () -> {
                if (line == null) {
                    dial(nextRouter());
                }
            });
        }
    }

    /** Each move repeats every unanswered submit, which would feed an overload. So the more there are, the rarer. */
    private boolean mayMove() {
        long unanswered = clientOrders.values().stream()
                .filter(ClientOrder::submitting)
                .limit(STAY_MAX_MICROS / STAY_PER_SUBMIT_MICROS)
                .count();
        return floor.now() - dialledMicros >= Math.min(STAY_MAX_MICROS, unanswered * STAY_PER_SUBMIT_MICROS);
    }

    private boolean isWaiting() {
        return clientOrders.values().stream().anyMatch(ClientOrder::expectsNewsSoon);
    }

    private int nextRouter() {
        return floor.watch().another(router, number / floor.routers());
    }
}
