package io.crossvenue.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IntakeTest {
    private static final int CROWD = 1_000;

    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("api");
    private final Intake intake = new Intake(loop);
    private final List<Integer> begun = new ArrayList<>();

    @Test
    void aCrowdBeginsASliceAtATimeInTheOrderInWhichItCame() {
        List<Integer> begunByEachTurn = new ArrayList<>();
        loop.execute(() -> {
            IntStream.range(0, CROWD).forEach(this::submit);
            begunByEachTurn.add(begun.size());
            loop.schedule(0, () -> begunByEachTurn.add(begun.size()));
        });

        world.runFor(Duration.ofSeconds(1));

        assertThat(begunByEachTurn).containsExactly(Intake.SLICE, 2 * Intake.SLICE);
        assertThat(begun).isEqualTo(IntStream.range(0, CROWD).boxed().toList());
    }

    private void submit(int number) {
        if (intake.enter(() -> begun.add(number))) {
            begun.add(number);
        }
    }
}
