package io.crossvenue.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.VirtualHost;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadClockTest {
    private final World world = new World(1);
    private final VirtualHost host = world.machine("router").start();
    private final Loop loop = host.newLoop("api");
    private final ReadClock clock = onLoop(() -> new ReadClock(loop, loop::wallMicros, host.newRandom()));
    private final ReadClock.Line line = onLoop(clock::line);

    @Test
    void aConnectionThatWasIdleIsNotHeldUp() {
        ChangeDate first = next(line);
        run(60_000);
        ChangeDate second = next(line);

        assertThat(spanMillis(second)).isZero();
        assertThat(second.sharesSourceWith(first)).isTrue();
        assertThat(second.sequence()).isGreaterThan(first.sequence());
        assertThat(second.sharesSourceWith(next(onLoop(clock::line)))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 900, 2_500})
    void whatIsReadAfterAPauseMayHaveComeAtItsStartUntilItHasBeenDrained(int millis) {
        pause(millis);

        assertThat(spanMillis(next(line))).isBetween((long) millis, millis + 60L);
        run(60);
        assertThat(spanMillis(next(onLoop(clock::line)))).as("from the backlog").isGreaterThan(millis);
        run(1_100);
        assertThat(spanMillis(next(line))).isZero();
    }

    @Test
    void aConnectionThatChangesThreadsKeepsItsWaitUntilItHasBeenRead() {
        ReadClock.Span lastRead = onLoop(line::read);
        run(3_000);
        ReadClock.Line moved = onLoop(() -> clock.lineAfter(lastRead));

        assertThat(spanMillis(next(moved))).isGreaterThanOrEqualTo(3_000);
        run(100);
        assertThat(spanMillis(next(moved))).isZero();
    }

    @Test
    void pausesThatKeepComingDoNotAddUp() {
        for (int turn = 0; turn < 100; turn++) {
            pause(100);
            run(1);
        }

        assertThat(spanMillis(next(line))).isLessThan(1_000);
    }

    @Test
    void afterAFreezeEachSurvivingConnectionIsSuspectOnceAndNotForEver() {
        ReadClock.Line idle = onLoop(clock::line);
        pause(10_000);
        run(5_000);

        assertThat(spanMillis(next(line))).isGreaterThan(15_000 - 1);
        assertThat(spanMillis(next(onLoop(clock::line)))).isZero();
        run(100);
        assertThat(spanMillis(next(line))).isZero();
        run(6_000);
        assertThat(spanMillis(next(idle))).isZero();
    }

    private void pause(long millis) {
        host.pause();
        run(millis);
        host.resume();
    }

    private void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    private ChangeDate next(ReadClock.Line of) {
        return onLoop(() -> of.next().date());
    }

    private static long spanMillis(ChangeDate date) {
        return (date.latestMicros() - date.earliestMicros()) / 1_000;
    }

    private <T> T onLoop(Supplier<T> task) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(task, loop);
        assertThat(world.runUntil(result::isDone, Duration.ofSeconds(1))).isTrue();
        return result.join();
    }
}
