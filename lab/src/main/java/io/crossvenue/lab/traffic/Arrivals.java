package io.crossvenue.lab.traffic;

import io.crossvenue.lab.scenario.NewShard;
import io.crossvenue.lab.scenario.OrderFlow;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.lab.scenario.ScenarioEvent;
import io.crossvenue.venue.random.Streams;
import io.crossvenue.venue.random.Zipf;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** When orders arrive, from whom and on what: a Poisson stream whose rate may change, merged with the bursts. */
final class Arrivals {
    private final Scenario scenario;
    private final RandomGenerator random;
    private final Zipf contracts;
    private final Zipf traders;
    private final Deque<RateChange> rateChanges = new ArrayDeque<>();
    private final PriorityQueue<Arrival> bursts = new PriorityQueue<>(Comparator.comparingLong(Arrival::atMicros));
    private final List<NewShard> newShards;
    private final RandomGenerator toNewShards;
    private final double rampMicros;
    private double perSec;
    private double steadyMicros;

    Arrivals(Scenario scenario) {
        this.scenario = scenario;
        random = Streams.of(scenario.seed(), "orders");
        contracts = new Zipf(scenario.contracts(), scenario.orders().skew());
        traders = new Zipf(scenario.traders(), scenario.orders().traderSkew());
        newShards = NewShard.of(scenario);
        toNewShards = Streams.of(scenario.seed(), "new shards");
        perSec = scenario.orders().perSec();
        rampMicros = scenario.orders().rampSec() * 1e6;
        int burstCount = 0;
        for (ScenarioEvent event : scenario.events()) {
            if (event instanceof ScenarioEvent.Rate rate && rate.perSec() != null) {
                rateChanges.add(new RateChange(scenario.sinceStartMicros(rate.atSec()), rate.perSec()));
            } else if (event instanceof ScenarioEvent.Burst burst) {
                addBurst(burst, Streams.of(scenario.seed(), "burst " + burstCount++));
            }
        }
        stepSteadyStream();
    }

    /** Null once the time is over. */
    @Nullable
    Arrival next() {
        Arrival burst = bursts.peek();
        if (burst != null && (double) burst.atMicros <= steadyMicros) {
            return burst.atMicros < scenario.endMicros() ? bursts.remove() : null;
        }
        if (steadyMicros >= (double) scenario.endMicros()) {
            return null;
        }
        Arrival arrival = new Arrival(
                (long) steadyMicros,
                traders.sample(random),
                orNewer(contracts.sample(random)),
                scenario.orders(),
                random,
                false);
        stepSteadyStream();
        return arrival;
    }

    private int orNewer(int drawn) {
        int contract = drawn;
        for (NewShard added : newShards) {
            if (steadyMicros >= (double) scenario.sinceStartMicros(added.atSec())
                    && toNewShards.nextDouble() < added.share()) {
                contract = added.firstContract() + toNewShards.nextInt(added.contracts());
            }
        }
        return contract;
    }

    /** A Poisson stream has no memory, so a gap that crosses a change of rate is drawn again from there. */
    private void stepSteadyStream() {
        steadyMicros = afterRamp(atFullRate(steadyMicros) + gapMicros());
        while (!rateChanges.isEmpty() && (double) rateChanges.getFirst().atMicros <= steadyMicros) {
            RateChange change = rateChanges.removeFirst();
            perSec = change.perSec;
            steadyMicros = (double) change.atMicros + gapMicros();
        }
    }

    /** How long the full rate would take to bring as many orders as the ramped one has by this time. */
    private double atFullRate(double micros) {
        return micros < rampMicros ? micros * micros / (2 * rampMicros) : micros - rampMicros / 2;
    }

    /** The inverse of {@link #atFullRate}. */
    private double afterRamp(double micros) {
        return micros < rampMicros / 2 ? Math.sqrt(2 * rampMicros * micros) : micros + rampMicros / 2;
    }

    private double gapMicros() {
        return perSec == 0 ? Double.POSITIVE_INFINITY : Streams.exponential(random) * 1e6 / perSec;
    }

    private void addBurst(ScenarioEvent.Burst burst, RandomGenerator own) {
        OrderFlow flow = scenario.orders().during(burst);
        int contract = Integer.parseInt(burst.contract().substring(1));
        String only = burst.trader();
        int firstTrader = only == null ? own.nextInt(scenario.traders()) : Integer.parseInt(only.substring(1));
        for (int i = 0; i < burst.orders(); i++) {
            long at = scenario.sinceStartMicros(burst.atSec()) + (long) (own.nextDouble() * burst.withinMs() * 1000);
            int trader = only == null ? (firstTrader + i) % scenario.traders() : firstTrader;
            bursts.add(new Arrival(at, trader, contract, flow, own, true));
        }
    }

    /**
     * An order's time since the start, before its terms are drawn.
     *
     * @param random the stream to draw them from, so that adding a burst changes no other order
     */
    record Arrival(long atMicros, int trader, int contract, OrderFlow flow, RandomGenerator random, boolean burst) {}

    private record RateChange(long atMicros, double perSec) {}
}
