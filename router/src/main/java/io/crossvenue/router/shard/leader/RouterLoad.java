package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.router.Batching;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the rate of orders on a router, and sets its {@link Batching} by it. The rate is the signal, and not the
 * threads' CPU, because batching lowers that and the two would chase each other. Any thread may call it.
 */
public final class RouterLoad {
    private static final long SAMPLE_NS = 50 * Time.MILLIS;
    /** The newest sample's weight. A quiet desk's burst of a hundred orders starts no batching. */
    private static final double WEIGHT = 0.2;

    private static final int WIRE_TURNS_IN_A_TURN = 3;

    private final Loop control;
    private final Batching batching;
    private final LongAdder orders = new LongAdder();
    private volatile long cycleNs;
    private volatile long endHoldNs;
    private double perSec;

    public RouterLoad(Loop control, Batching batching) {
        this.control = control;
        this.batching = batching;
        control.execute(this::sampleLater);
    }

    /** A replica has applied an entry that makes this many orders. */
    public void count(int newOrders) {
        orders.add(newOrders);
    }

    /** From now on the loop rests between turns while the router is busy. */
    public void pace(Loop loop) {
        loop.restBetweenTurns(turnBeganNs -> turnNs());
    }

    /** The same for a shard's wire thread. Children wait for its turns, so they are short. */
    public void paceWire(Loop loop) {
        loop.restBetweenTurns(turnBeganNs -> turnNs() / WIRE_TURNS_IN_A_TURN);
    }

    /** The same for a front's loop, whose own load lengthens its turns. */
    public void paceFront(Loop loop) {
        loop.restBetweenTurns(new FrontRest(loop::nowNs, this::turnNs, this::cycleNs));
    }

    long cycleNs() {
        return cycleNs;
    }

    long turnNs() {
        return cycleNs / batching.turnsInCycle();
    }

    long endHoldNs() {
        return endHoldNs;
    }

    private void sampleLater() {
        long sinceNs = control.nowNs();
        control.schedule(SAMPLE_NS, () -> {
            double sample = orders.sumThenReset() * 1e9 / (control.nowNs() - sinceNs);
            // A replay of the log is far faster than any load, and must not be remembered for long.
            perSec += WEIGHT * (Math.min(sample, 2.0 * batching.busyPerSec()) - perSec);
            cycleNs = batching.cycleNs(perSec);
            endHoldNs = batching.endHoldNs(perSec);
            sampleLater();
        });
    }
}
