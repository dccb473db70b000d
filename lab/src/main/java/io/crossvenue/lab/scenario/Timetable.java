package io.crossvenue.lab.scenario;

import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.VenueEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Plays a scenario's faults and market events on a stage, undoes each after its time, and undoes the rest when the time
 * is over. Bursts and order rates are part of the traffic, and are not played here.
 */
public final class Timetable {
    private final Scenario scenario;
    private final Loop loop;
    private final long startMicros;
    private final Stage stage;
    // One timer at a time, because a loop need not keep the order of timers that fall due together.
    private final PriorityQueue<Step> steps =
            new PriorityQueue<>(Comparator.comparingLong(Step::sinceStartMicros).thenComparingInt(Step::place));
    private final List<Runnable> undos = new ArrayList<>();
    private int added;

    /** {@code startMicros} is when the warm-up begins, on the loop's wall clock. */
    public Timetable(Scenario scenario, Loop loop, long startMicros, Stage stage) {
        this.scenario = scenario;
        this.loop = loop;
        this.startMicros = startMicros;
        this.stage = stage;
    }

    /** Call it on the loop. */
    public void start() {
        add(scenario.sinceStartMicros(0), stage::warmupEnded);
        for (ScenarioEvent event : scenario.events()) {
            if (event.atSec() <= scenario.durationSec()) {
                add(scenario.sinceStartMicros(event.atSec()), () -> play(event));
            }
        }
        NewShard.of(scenario)
                .forEach(added -> add(scenario.sinceStartMicros(added.atSec()), () -> stage.addShard(added)));
        add(scenario.endMicros(), this::end);
        awaitNext();
    }

    private void play(ScenarioEvent event) {
        if (event instanceof ScenarioEvent.AtRouters fault) {
            Runnable undo = stage.strike(fault);
            undos.add(undo);
            if (fault.forSec() != null) {
                // From now, not from atSec: a fault that had to wait for its target still lasts its whole time.
                add(loop.wallMicros() - startMicros + Scenario.micros(fault.forSec()), () -> {
                    undos.remove(undo);
                    undo.run();
                });
            }
        } else if (event instanceof ScenarioEvent.Place change) {
            stage.place(change);
        } else if (event instanceof ScenarioEvent.AtVenues at) {
            play(at.venue(), at.event());
        } else if (event instanceof ScenarioEvent.Rate rate && rate.updatesPerSec() != null) {
            play(ScenarioEvent.ALL, new VenueEvent.Rate(rate.updatesPerSec()));
        }
    }

    private void play(String venue, VenueEvent event) {
        for (String name : venue.equals(ScenarioEvent.ALL) ? scenario.venueNames() : List.of(venue)) {
            stage.play(name, event);
        }
    }

    private void end() {
        steps.clear();
        undos.forEach(Runnable::run);
        play(ScenarioEvent.ALL, new VenueEvent.Undo());
        stage.timeOver();
    }

    private void add(long sinceStartMicros, Runnable action) {
        steps.add(new Step(sinceStartMicros, added++, action));
    }

    private void awaitNext() {
        Step next = steps.poll();
        if (next != null) {
            loop.schedule(Math.max(0, startMicros + next.sinceStartMicros - loop.wallMicros()) * 1000, () -> {
                next.action.run();
                awaitNext();
            });
        }
    }

    /** Where events happen: real processes, or the simulator. Every call comes on the timetable's loop. */
    public interface Stage {
        /** The moment whose disks a kill with {@code disk: old} brings back. */
        void warmupEnded();

        /** Does this to the routers that the target means now, and returns what undoes it. */
        Runnable strike(ScenarioEvent.AtRouters fault);

        void play(String venue, VenueEvent event);

        /** Gives the command, and does not wait for the moves. It is never undone. */
        void place(ScenarioEvent.Place change);

        /** Adds the shard and then lists its contracts, without making the timetable wait. */
        void addShard(NewShard added);

        /** Every event has been undone. */
        void timeOver();
    }

    private record Step(long sinceStartMicros, int place, Runnable action) {}
}
