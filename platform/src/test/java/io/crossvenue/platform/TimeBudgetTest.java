package io.crossvenue.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class TimeBudgetTest implements Loop {
    private final TimeBudget budget = new TimeBudget(this);
    private final Deque<Runnable> timers = new ArrayDeque<>();
    private final List<String> steps = new ArrayList<>();
    private long nowNs;
    private long lateNs;

    @Test
    void aSmallJobRunsAtOnceAndSetsNoTimer() {
        inSlices(job("a", 3, 1_000));

        assertThat(steps).hasSize(3);
        assertThat(timers).isEmpty();
    }

    @Test
    void manyJobsTogetherTakeOneShareAndThenTakeTurns() {
        inSlices(job("a", 10, TimeBudget.SHARE_NS / 4));
        inSlices(job("b", 10, TimeBudget.SHARE_NS / 4));
        assertThat(steps).containsExactly("a", "a", "a", "a");

        steps.clear();
        timers.remove().run();
        assertThat(steps).containsExactly("a", "b", "a", "b");
        assertThat(nowNs).isEqualTo(TimeBudget.PERIOD_NS + TimeBudget.SHARE_NS);
    }

    @Test
    void jobsOfOneLongStepEachLetTheLoopReadBetweenThem() {
        inSlices(job("a", 1, 3 * TimeBudget.PERIOD_NS));
        inSlices(job("b", 1, 3 * TimeBudget.PERIOD_NS));
        assertThat(steps).containsExactly("a");

        timers.remove().run();
        assertThat(steps).containsExactly("a", "b");
    }

    @Test
    void thousandsOfJobsOfOneKindLeaveAnotherKindHalfTheSteps() {
        for (int contract = 0; contract < 3_000; contract++) {
            inSlices(job("walk", 100, 0));
        }
        inSlices(() -> steps.add("stream"));
        steps.clear();

        timers.remove().run();

        assertThat(steps).filteredOn("stream"::equals).hasSize(TimeBudget.STEPS_MAX / 2);
    }

    @Test
    void onALoopWithLongTurnsTheJobsStillGetTheirPartOfTheTimeUpToABound() {
        inSlices(job("expiry", 10_000, TimeBudget.SHARE_NS));
        steps.clear();

        lateNs = 80 * TimeBudget.SHARE_NS;
        timers.remove().run();
        assertThat(steps).hasSize(20);

        steps.clear();
        lateNs = 10_000 * TimeBudget.SHARE_NS;
        timers.remove().run();
        assertThat(steps).hasSize(TimeBudget.SHARES_MAX);

        steps.clear();
        lateNs = 0;
        timers.remove().run();
        assertThat(steps).hasSize(1);
    }

    @Test
    void stepsThatTakeNoTimeAreCounted() {
        inSlices(job("a", 3 * TimeBudget.STEPS_MAX, 0));
        assertThat(steps).hasSize(TimeBudget.STEPS_MAX);

        while (!timers.isEmpty()) {
            timers.remove().run();
        }
        assertThat(steps).hasSize(3 * TimeBudget.STEPS_MAX);
    }

    private BooleanSupplier job(String name, int count, long stepNs) {
        int[] left = {count};
        return () -> {
            steps.add(name);
            nowNs += stepNs;
            return --left[0] > 0;
        };
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Timer schedule(long delayNs, Runnable task) {
        long dueNs = nowNs + delayNs;
        timers.add(() -> {
            nowNs = dueNs + lateNs;
            task.run();
        });
        return () -> {};
    }

    @Override
    public void inSlices(Class<?> kind, BooleanSupplier step) {
        budget.run(kind, step);
    }
}
