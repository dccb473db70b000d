package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.Time;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OrderQueueTest implements Time {
    private final List<Runnable> timers = new ArrayList<>();
    private final List<Integer> admitted = new ArrayList<>();
    private final List<Integer> shed = new ArrayList<>();
    private final OrderQueue<Integer> queue = new OrderQueue<>(this, admitted::add, shed::add);
    private long nowNs;
    private int offered;

    @Test
    void anOrderGoesInAtOnceWhileThereIsTime() {
        for (int order = 1; order <= 100; order++) {
            offer(1);
            assertThat(admitted).hasSize(order);
            turn(1);
        }
    }

    @Test
    void aBurstGoesInWholeAndInOrderWithTheSocketsReadBetweenSlices() {
        offer(1_000);
        assertThat(admitted).hasSize(OrderQueue.SLICE);
        turn(20);
        assertThat(admitted).hasSize(2 * OrderQueue.SLICE);

        IntStream.range(0, 40).forEach(each -> turn(20));

        assertThat(admitted).hasSize(1_000).isSorted();
        assertThat(shed).isEmpty();
    }

    @Test
    void aFloodIsShedQuicklyWhileTheThreadWorksAtItsFullPace() {
        IntStream.range(0, 200).forEach(each -> {
            offer(3 * OrderQueue.SLICE);
            turn(10);
        });

        assertThat(admitted).hasSize(201 * OrderQueue.SLICE);
        assertThat(offered - admitted.size() - shed.size()).as("waiting").isLessThan(3 * 3 * OrderQueue.SLICE);
    }

    @Test
    void theQueueIsBoundedEvenIfNoTimePasses() {
        offer(3 * OrderQueue.WAITING_MAX);

        assertThat(offered - admitted.size() - shed.size()).isEqualTo(OrderQueue.WAITING_MAX);
    }

    @Test
    void onceAFloodHasPassedABurstMayWaitAgain() {
        offer(1_000);
        turn(1_001);
        int shedInFlood = shed.size();
        turn(OrderQueue.CALM_NS / MILLIS);

        offer(1_000);
        IntStream.range(0, 40).forEach(each -> turn(20));

        assertThat(shedInFlood).isEqualTo(1_000 - OrderQueue.SLICE);
        assertThat(shed).hasSize(shedInFlood);
        assertThat(admitted).hasSize(OrderQueue.SLICE + 1_000);
    }

    private void offer(int orders) {
        IntStream.range(0, orders).forEach(each -> queue.offer(offered++));
    }

    /** One turn of the loop, which takes this long. */
    private void turn(long millis) {
        nowNs += millis * MILLIS;
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }

    @Override
    public long nowNs() {
        return nowNs;
    }

    @Override
    public long wallMicros() {
        return nowNs / 1_000;
    }

    @Override
    public Alarm after(long delayNs, Runnable task) {
        timers.add(task);
        return Alarm.NONE;
    }
}
