package io.crossvenue.lab.client;

import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.StandingOrders;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.lab.traffic.StandingTraffic;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Places a floor's share of the standing orders, replaces them as their lives end, and cancels them at the end. */
final class StandingBook {
    private static final long TICK_NS = 10_000_000;
    private static final double PLACED_PER_SEC_MAX = 3_000;
    /** Placing waits while this many submits are unanswered, so that it never floods a router that has just started. */
    private static final int UNANSWERED_MAX = 200;

    private static final int CANCELS_PER_TURN = 200;
    private static final long BETWEEN_TURNS_NS = 1_000_000;

    private final TradingFloor floor;
    private final StandingTraffic traffic;
    private final double placedPerTick;
    /** Null where the order belongs to another floor's trader. */
    private final @Nullable ClientOrder[] slots;

    private final List<ClientOrder> unanswered = new ArrayList<>();
    private int placed;
    private double allowance;

    StandingBook(TradingFloor floor, Scenario scenario, StandingOrders standing, String idPrefix) {
        this.floor = floor;
        traffic = new StandingTraffic(scenario, standing, idPrefix);
        placedPerTick = placedPerSec(scenario) * TICK_NS / 1e9;
        slots = new ClientOrder[standing.orders()];
    }

    /** Completes the future once every order has been acknowledged or refused. */
    void place(CompletableFuture<Void> done) {
        unanswered.removeIf(order -> !order.submitting());
        allowance = allowance % 1 + placedPerTick;
        for (; allowance >= 1 && placed < slots.length && unanswered.size() < UNANSWERED_MAX; allowance--) {
            ClientOrder order = floor.placeIfOurs(traffic.draw(floor.now()));
            slots[placed++] = order;
            if (order != null) {
                unanswered.add(order);
            }
        }
        if (placed == slots.length && unanswered.isEmpty()) {
            done.complete(null);
        } else {
            floor.later(TICK_NS, () -> place(done));
        }
    }

    /** Replaces orders until the time is over, and then cancels them all. */
    void keep(long startMicros, long timeOverMicros) {
        StandingTraffic.Replacement next = traffic.nextReplacement(startMicros);
        while (next != null && next.order().dueMicros() <= floor.now()) {
            replace(next);
            next = traffic.nextReplacement(startMicros);
        }
        StandingTraffic.Replacement later = next;
        if (later == null) {
            floor.at(timeOverMicros, () -> cancelFrom(0, timeOverMicros));
        } else {
            floor.at(later.order().dueMicros(), () -> {
                replace(later);
                keep(startMicros, timeOverMicros);
            });
        }
    }

    private void replace(StandingTraffic.Replacement replacement) {
        PlannedOrder order = replacement.order();
        cancel(replacement.slot(), order.dueMicros());
        slots[replacement.slot()] = floor.placeIfOurs(order);
    }

    /** A few at a time, so that the floor goes on hearing of its last timed orders. */
    private void cancelFrom(int first, long dueMicros) {
        int end = Math.min(slots.length, first + CANCELS_PER_TURN);
        for (int slot = first; slot < end; slot++) {
            cancel(slot, dueMicros);
        }
        if (end < slots.length) {
            floor.later(BETWEEN_TURNS_NS, () -> cancelFrom(end, dueMicros));
        }
    }

    private void cancel(int slot, long dueMicros) {
        ClientOrder order = slots[slot];
        if (order != null) {
            order.cancelFallsDue(dueMicros);
        }
    }

    /** Slow enough for the children to keep up at the venues' limits, and for the busiest trader to keep to theirs. */
    private static double placedPerSec(Scenario scenario) {
        double ordersForEachOfTheBusiest = IntStream.rangeClosed(1, scenario.traders())
                .mapToDouble(rank -> StrictMath.pow(rank, -scenario.orders().traderSkew()))
                .sum();
        int traderLimit = scenario.deskLimits().messagesPerSec();
        double byTraders = traderLimit == 0 ? PLACED_PER_SEC_MAX : ordersForEachOfTheBusiest * traderLimit / 2;
        return Math.min(PLACED_PER_SEC_MAX, Math.min(byTraders, scenario.venueMessagesPerSec() / 4));
    }
}
