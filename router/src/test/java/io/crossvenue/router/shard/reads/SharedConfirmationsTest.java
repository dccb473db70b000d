package io.crossvenue.router.shard.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.platform.Loop;
import io.crossvenue.router.LoopTime;
import io.crossvenue.virtual.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedConfirmationsTest {
    private final World world = new World(1);
    private final Loop loop = world.machine("router").start().newLoop("shard");
    private final List<Runnable> rounds = new ArrayList<>();
    private final List<String> confirmed = new ArrayList<>();
    private final SharedConfirmations confirmations = new SharedConfirmations(new LoopTime(loop), rounds::add);

    @Test
    void aRoundConfirmsOnlyThoseWhoAskedBeforeItBegan() {
        confirmations.whenConfirmed(() -> confirmed.add("a"));
        assertThat(rounds).isEmpty();
        confirmations.start();
        confirmations.whenConfirmed(() -> confirmed.add("b"));
        confirmations.whenConfirmed(() -> confirmed.add("c"));

        rounds.get(0).run();
        assertThat(confirmed).containsExactly("a");
        rounds.get(1).run();
        assertThat(confirmed).containsExactly("a", "b", "c");
        assertThat(rounds).hasSize(2);
    }

    @Test
    void roundsKeepAGapOnceTheBurstIsSpent() {
        confirmations.start();
        int ended = 0;
        for (int step = 0; step < 1_000; step++) {
            confirmations.whenConfirmed(() -> confirmed.add(""));
            while (ended < rounds.size()) {
                rounds.get(ended++).run();
            }
            world.runFor(Duration.ofNanos(SharedConfirmations.GAP_NS / 10));
        }

        assertThat(rounds).hasSizeBetween(SharedConfirmations.BURST + 99, SharedConfirmations.BURST + 101);
        assertThat(confirmed).hasSizeGreaterThan(985);
    }
}
