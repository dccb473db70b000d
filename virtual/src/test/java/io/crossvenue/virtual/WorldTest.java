package io.crossvenue.virtual;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
    private static final long MS = 1_000_000;

    private final World world = new World(1);
    private final VirtualHost host = world.machine("a").start();
    private final Loop loop = host.newLoop("main");
    private final List<Long> timesMs = new ArrayList<>();

    private void note() {
        timesMs.add(world.nowNs() / MS);
    }

    @Test
    void timersRunInOrderAndACancelledOneNever() {
        loop.schedule(30 * MS, this::note);
        loop.schedule(10 * MS, this::note);
        loop.schedule(20 * MS, this::note).cancel();

        world.runFor(Duration.ofSeconds(1));

        assertThat(timesMs).containsExactly(10L, 30L);
    }

    @Test
    void aWorkerRunsTasksInOrderWhateverTheirDelays() {
        Executor worker = host.newWorker("worker");
        List<Integer> order = new ArrayList<>();
        loop.execute(() -> IntStream.range(0, 100).forEach(i -> worker.execute(() -> order.add(i))));

        world.runFor(Duration.ofSeconds(1));

        assertThat(order).hasSize(100).isSorted();
    }

    @Test
    void aSlowSyncHoldsUpItsOwnThreadOnly() {
        host.machine().disk().setSyncDelay(Delay.micros(50_000, 50_000));
        loop.execute(() -> host.disk().open(Path.of("f")).sync());
        loop.schedule(10 * MS, this::note);
        host.newLoop("other").schedule(20 * MS, this::note);

        world.runFor(Duration.ofSeconds(1));

        assertThat(timesMs).containsExactly(20L, 50L);
    }

    @Test
    void aPauseCanStopATaskHalfway() {
        host.atStep((step, other) -> step == Step.WRITE, 0, () -> host.pauseFor(Duration.ofMillis(400)));
        loop.execute(() -> {
            note();
            host.disk().open(Path.of("f")).write(ByteBuffer.allocate(8), 0);
            note();
        });
        host.newLoop("other").schedule(20 * MS, this::note);

        world.runFor(Duration.ofSeconds(1));

        assertThat(timesMs).containsExactly(0L, 400L, 400L);
    }

    @Test
    void aPauseTellsExactlyWhenItsThreadRunsAgain() {
        List<Long> timesNs = new ArrayList<>();
        loop.execute(() -> {
            host.pauseFor(Duration.ofMillis(400), wakingNs -> timesNs.add(world.nowNs() + wakingNs));
            world.block(Duration.ofMillis(2));
        });
        loop.schedule(20 * MS, () -> timesNs.add(world.nowNs()));

        world.runFor(Duration.ofSeconds(1));

        assertThat(timesNs).hasSize(2).containsOnly(timesNs.get(1));
        assertThat(timesNs.get(1)).isGreaterThanOrEqualTo(402 * MS);
    }

    @Test
    void afterAPauseOverdueTimersMayRunBeforeOrAfterLaterInput() {
        Set<String> orders = new HashSet<>();
        for (int round = 0; round < 20; round++) {
            StringBuilder order = new StringBuilder();
            host.pauseFor(Duration.ofMillis(100));
            loop.schedule(10 * MS, () -> order.append("timer "));
            world.schedule(20 * MS, () -> loop.execute(() -> order.append("input ")));
            world.runFor(Duration.ofSeconds(1));
            orders.add(order.toString());
        }

        assertThat(orders).containsExactlyInAnyOrder("timer input ", "input timer ");
    }

    @Test
    void aSkewMovesOnlyTheWallClock() {
        long before = loop.nowNs();
        host.skewClock(-5_000);

        assertThat(loop.wallMicros()).isEqualTo(world.wallMicros() - 5_000_000);
        assertThat(loop.nowNs()).isEqualTo(before);
    }

    @Test
    void aTaskThatThrowsHaltsItsProcessAndFailsTheRun() {
        loop.execute(() -> {
            throw new IllegalStateException("broken");
        });
        loop.execute(this::note);

        assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1))).hasRootCauseMessage("broken");
        assertThat(host.alive()).isFalse();
        assertThat(timesMs).isEmpty();
    }
}
