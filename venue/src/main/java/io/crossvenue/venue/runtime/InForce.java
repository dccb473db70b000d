package io.crossvenue.venue.runtime;

import io.crossvenue.venue.config.ExchangeShards;
import io.crossvenue.venue.config.Faults;
import io.crossvenue.venue.config.SettingsChange;
import io.crossvenue.venue.config.VenueConfig;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.config.VenueSettings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** The settings and faults in force: the configured ones, under every event that has begun and not ended. */
public final class InForce {
    private static final int EVENTS_MAX = 1000;

    private final List<VenueEvent> events = new ArrayList<>();
    private final BitSet pausedExchanges = new BitSet();
    private final double baseUpdatesPerSec;
    private VenueSettings baseSettings;
    private Faults baseFaults;
    private VenueSettings settings;
    private Faults faults;
    private double updatesPerSec;

    InForce(VenueConfig config) {
        baseUpdatesPerSec = config.market().updatesPerSec();
        baseSettings = config.venue();
        baseFaults = config.faults().with(config.venue().faults());
        settings = baseSettings;
        faults = baseFaults;
        updatesPerSec = baseUpdatesPerSec;
    }

    public VenueSettings settings() {
        return settings;
    }

    public Faults faults() {
        return faults;
    }

    /** For all venues together. */
    public double updatesPerSec() {
        return updatesPerSec;
    }

    public boolean halted() {
        return pausedExchanges.cardinality() == ExchangeShards.COUNT;
    }

    public boolean halted(int contract) {
        return exchangePaused(ExchangeShards.of(contract));
    }

    public boolean exchangePaused(int exchange) {
        return pausedExchanges.get(exchange);
    }

    public boolean has(Class<? extends VenueEvent> kind) {
        return events.stream().anyMatch(kind::isInstance);
    }

    /** Oldest first. */
    public <T extends VenueEvent> List<T> all(Class<T> kind) {
        return events.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    public void change(SettingsChange change) {
        baseSettings = baseSettings.with(change);
        recompute();
    }

    public void change(Faults change) {
        baseFaults = baseFaults.with(change);
        recompute();
    }

    public void begin(VenueEvent event) {
        if (event instanceof VenueEvent.Rate rate) {
            updatesPerSec = Objects.requireNonNullElse(rate.updatesPerSec(), updatesPerSec);
            return;
        }
        if (events.size() == EVENTS_MAX) {
            throw new IllegalArgumentException(EVENTS_MAX + " events are in force; play undo first");
        }
        events.add(event);
        recompute();
    }

    public void end(VenueEvent event) {
        events.remove(event);
        recompute();
    }

    public void endAll() {
        events.clear();
        updatesPerSec = baseUpdatesPerSec;
        recompute();
    }

    private void recompute() {
        settings = baseSettings;
        faults = baseFaults;
        pausedExchanges.clear();
        for (VenueEvent event : events) {
            if (event instanceof VenueEvent.SetSettings change) {
                settings = settings.with(change.set());
            } else if (event instanceof VenueEvent.SetFaults change) {
                faults = faults.with(change.set());
            } else if (event instanceof VenueEvent.Halt halt && halt.exchange() != null) {
                pausedExchanges.set(halt.exchange());
            } else if (event instanceof VenueEvent.Halt) {
                pausedExchanges.set(0, ExchangeShards.COUNT);
            }
        }
    }
}
