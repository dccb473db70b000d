package io.crossvenue.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimetableTest implements Timetable.Stage {
    private final World world = new World(1);
    private final List<String> played = new ArrayList<>();

    @Test
    void eventsAreUndoneAfterTheirTimeOrWhenTheTimeIsOver() {
        Scenario scenario = ScenarioFile.parse("""
                warmupSec: 2
                durationSec: 10
                venues: {cedar: null, dogwood: null, elm: null, fir: null}
                events:
                  - {atSec: 8, do: pause, target: follower, forSec: 60}
                  - {atSec: 1, do: kill, target: leader, forSec: 2}
                  - {atSec: 4, do: isolate, target: 0}
                  - {atSec: 5, do: venueCut, venue: birch, forSec: 1}
                  - {atSec: 6, do: rate, perSec: 1, updatesPerSec: 5}
                  - {atSec: 11, do: kill, target: all}
                """, "test", List.of());
        Loop loop = world.machine("lab").start().newLoop("timetable");

        loop.execute(new Timetable(scenario, loop, world.wallMicros(), this)::start);
        world.runFor(Duration.ofMinutes(2));

        assertThat(played)
                .containsExactly(
                        "2 warm",
                        "3 KILL leader",
                        "5 undo KILL",
                        "6 ISOLATE 0",
                        "7 Cut birch",
                        "8 Rate alder",
                        "8 Rate birch",
                        "10 PAUSE follower",
                        "12 undo ISOLATE",
                        "12 undo PAUSE",
                        "12 Undo alder",
                        "12 Undo birch",
                        "12 over");
    }

    @Override
    public void warmupEnded() {
        note("warm");
    }

    @Override
    public Runnable strike(ScenarioEvent.AtRouters fault) {
        note(fault.fault() + " " + String.join(",", fault.target()));
        return () -> note("undo " + fault.fault());
    }

    @Override
    public void play(String venue, VenueEvent event) {
        note(event.getClass().getSimpleName() + " " + venue);
    }

    @Override
    public void place(ScenarioEvent.Place change) {}

    @Override
    public void addShard(NewShard added) {}

    @Override
    public void timeOver() {
        note("over");
    }

    private void note(String what) {
        played.add(Math.round((double) world.nowNs() / 1e9) + " " + what);
    }
}
