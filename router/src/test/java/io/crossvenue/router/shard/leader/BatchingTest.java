package io.crossvenue.router.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.Batching;
import io.crossvenue.router.LoopTime;
import io.crossvenue.router.shard.leader.EntryTimer.Urgency;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchingTest {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("shard");
    private final RouterLoad load = new RouterLoad(loop, Batching.DEFAULT);
    private final List<Long> entriesNs = new ArrayList<>();
    private final EntryTimer timer = new EntryTimer(new LoopTime(loop), load, () -> entriesNs.add(loop.nowNs()));

    @Test
    void theDesksPeakAndItsBurstsWaitForNothing() {
        trade(700, 1_000);
        load.count(100);
        world.runFor(Duration.ofMillis(50));

        assertThat(load.cycleNs()).isZero();
        want(Urgency.AWAITED, Urgency.AWAITED);
        assertThat(entriesNs).hasSize(2);
    }

    @Test
    void theCycleGrowsWithTheLoadAndGoesWithIt() {
        trade(3_000, 2_000);
        assertThat(load.cycleNs()).isBetween(1_900_000L, 2_000_000L);
        trade(20_000, 500);
        assertThat(load.cycleNs()).isEqualTo(Batching.DEFAULT.cycleMaxNs());
        trade(0, 700);
        assertThat(load.cycleNs()).isZero();
    }

    @Test
    void underLoadOrdersShareAnEntryButACancelLeavesAtOnce() {
        trade(20_000, 1_000);

        want(Urgency.AWAITED, Urgency.NEWS, Urgency.AWAITED, Urgency.AWAITED);
        assertThat(entriesNs).hasSize(1);
        world.runFor(Duration.ofMillis(10));
        assertThat(entriesNs).hasSize(2);
        assertThat(entriesNs.get(1) - entriesNs.get(0)).isEqualTo(Batching.DEFAULT.cycleMaxNs());

        want(Urgency.AWAITED, Urgency.AWAITED, Urgency.CANCEL);
        assertThat(entriesNs).hasSize(4);
        world.runFor(Duration.ofMillis(10));
        assertThat(entriesNs).hasSize(4);
    }

    @Test
    void aBusyRoutersLoopTakesWhatHasComeInOneTurn() {
        load.pace(loop);
        trade(20_000, 1_000);
        List<Long> turnsNs = new ArrayList<>();

        for (int i = 0; i < 100; i++) {
            loop.execute(() -> turnsNs.add(loop.nowNs()));
            world.runFor(Duration.ofNanos(load.turnNs() / 10));
        }
        world.runFor(Duration.ofMillis(1));

        assertThat(turnsNs).hasSize(100);
        assertThat(turnsNs.stream().distinct()).hasSizeBetween(10, 12);
    }

    @Test
    void atThePeakAnOrdersEndSharesTheNextChildsEntryOrLeavesAfterItsHold() {
        trade(700, 2_000);

        want(Urgency.END);
        assertThat(entriesNs).isEmpty();
        want(Urgency.AWAITED, Urgency.END);
        world.runFor(Duration.ofMillis(10));

        assertThat(entriesNs).hasSize(2);
        assertThat(entriesNs.get(1) - entriesNs.get(0)).isBetween(1_000_000L, 2_000_000L);
    }

    @Test
    void onAnIdleDeskAnOrdersEndWaitsForNothing() {
        want(Urgency.END);

        assertThat(entriesNs).hasSize(1);
    }

    @Test
    void aLeaderDoesNotRestPastTheEndOfItsCycle() {
        trade(20_000, 1_000);
        want(Urgency.AWAITED);
        long endNs = entriesNs.get(0) + load.cycleNs();

        assertThat(timer.turnNs(entriesNs.get(0))).isEqualTo(load.turnNs());
        assertThat(timer.turnNs(endNs - 7)).isEqualTo(7);
        assertThat(timer.turnNs(endNs + 7)).isZero();
    }

    private void trade(int perSec, int millis) {
        for (int passed = 0; passed < millis; passed += 10) {
            load.count(perSec / 100);
            world.runFor(Duration.ofMillis(10));
        }
    }

    private void want(Urgency... urgencies) {
        loop.execute(() -> List.of(urgencies).forEach(timer::want));
        world.runFor(Duration.ofNanos(1));
    }
}
