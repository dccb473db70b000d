package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlicedTasksTest {
    @Test
    void aFloodRunsInOrderAndLetsOtherWorkThrough() {
        World world = new World(1);
        Loop loop = world.machine("router").start().newLoop("shard");
        SlicedTasks slices = new SlicedTasks(loop);
        List<Integer> done = new ArrayList<>();
        List<Integer> doneAtHeartbeat = new ArrayList<>();

        loop.execute(() -> {
            loop.schedule(0, () -> doneAtHeartbeat.add(done.size()));
            IntStream.range(0, 1_000).forEach(task -> slices.run(() -> done.add(task)));
        });
        world.runFor(Duration.ofSeconds(1));

        assertThat(doneAtHeartbeat).containsExactly(SlicedTasks.TASKS_PER_TURN);
        assertThat(done).hasSize(1_000).isSorted();
    }
}
