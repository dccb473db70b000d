package io.crossvenue.router.shard.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlicedTasksTest {
    private static final int TASKS = 10_000;

    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("shard");
    private int done;
    private int otherSteps;

    @Test
    void shortTasksDoNotEachWaitForAStepOfEveryOtherJob() {
        SlicedTasks tasks = new SlicedTasks(loop);
        loop.execute(() -> {
            loop.inSlices(() -> ++otherSteps > 0 && done < TASKS);
            for (int task = 0; task < TASKS; task++) {
                tasks.execute(() -> done++);
            }
        });

        world.runFor(Duration.ofSeconds(1));

        assertThat(done).isEqualTo(TASKS);
        assertThat(otherSteps).isBetween(TASKS / 20, TASKS / 10);
    }
}
