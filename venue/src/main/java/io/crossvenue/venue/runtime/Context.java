package io.crossvenue.venue.runtime;

import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.Latency;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.random.LogNormal;
import io.crossvenue.venue.random.Streams;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What every part of one venue works with. It belongs to the engine's loop. */
public final class Context {
    private final Host host;
    private final VenueConfig config;
    private final Loop loop;
    private final VenueClock clock;
    private final InForce inForce;
    private final RandomGenerator faultDraws;
    private final RandomGenerator latencyDraws;
    private final Map<String, Integer> contracts = new HashMap<>();

    public Context(Host host, VenueConfig config) {
        this.host = host;
        this.config = config;
        loop = host.newLoop(config.name() + "-engine");
        clock = new VenueClock(loop, config.venue().clockOffsetMs());
        inForce = new InForce(config);
        faultDraws = random("faults");
        latencyDraws = random("latency");
        for (int contract = 0; contract < config.contracts(); contract++) {
            contracts.put(config.contractName(contract), contract);
        }
    }

    public static long nanos(double millis) {
        return Math.round(millis * 1e6);
    }

    public Host host() {
        return host;
    }

    public VenueConfig config() {
        return config;
    }

    public Loop loop() {
        return loop;
    }

    public VenueClock clock() {
        return clock;
    }

    public InForce inForce() {
        return inForce;
    }

    public VenueSettings settings() {
        return inForce.settings();
    }

    public boolean ordered() {
        return settings().finality() == VenueSettings.Finality.ORDERED;
    }

    /** A contract's number, or -1. */
    public int contract(String symbol) {
        return contracts.getOrDefault(symbol, -1);
    }

    /** A stream of the seed that only this venue draws from. */
    public RandomGenerator random(String purpose) {
        return Streams.of(config.seed(), purpose + " at " + config.name());
    }

    /** Draws whether one message meets the fault. */
    public boolean strikes(Fault fault) {
        boolean strikes = uniform() < inForce.faults().share(fault);
        if (strikes) {
            host.count(fault);
        }
        return strikes;
    }

    /** From 0 to 1, on the faults' stream. */
    public double uniform() {
        return faultDraws.nextDouble();
    }

    /** Holds a late message. */
    public void late(Runnable message) {
        loop.schedule(nanos(inForce.faults().lateMsAt(uniform())), message);
    }

    /** Draws one message's time on the way. */
    public long latencyNs() {
        Latency latency = settings().latencyMs();
        return nanos(LogNormal.withP99(latency.median(), latency.p99()).sample(latencyDraws));
    }
}
