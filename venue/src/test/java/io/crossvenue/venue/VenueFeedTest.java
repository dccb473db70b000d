package io.crossvenue.venue;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.virtual.VirtualHost;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class VenueFeedTest {
    @Test
    void aSubscriberGetsASnapshotThenChangesWithTheDesksOrdersMixedIn() {
        Rig rig = new Rig("");
        rig.book("bids: [['0.48', 100]], asks: [['0.50', 60]]");
        Screen screen = rig.watch(4);
        assertThat(screen.book()).isEqualTo("100@48 | 60@50");
        assertThat(screen.trading.get(3)).isEqualTo(Trading.UNLISTED);

        rig.logOn().bid("A-1", 48, 5).take("B-1", 50, 60);
        assertThat(screen.book()).isEqualTo("105@48 |");
    }

    @Test
    void theFeedIsItsLagBehindReportsAndABatchCoversExactlyTheChangesUpToItsTime() {
        Rig rig = new Rig("venue: {latencyMs: 10, feedLagMs: 40, clockOffsetMs: -3000}");
        Screen screen = rig.watch(1);
        DeskConnection desk = rig.logOn();
        NavigableMap<Long, Long> shownAt = new TreeMap<>();
        screen.afterBatch =
                () -> shownAt.put(screen.caughtUpMicros, screen.bids.get(0).getOrDefault(5000, 0L));
        desk.bid("A-0", 50, 1);
        rig.run(58);
        assertThat(desk.replies).hasSize(1);
        assertThat(screen.book()).isEqualTo("|");
        rig.run(2);
        assertThat(screen.book()).isEqualTo("1@50 |");

        IntStream.range(1, 300).forEach(n -> desk.bid("A-" + n, 50, 1));
        rig.run(200);
        assertThat(shownAt)
                .hasSizeGreaterThan(300)
                .allSatisfy((micros, shown) -> assertThat(shown)
                        .isEqualTo(1_00
                                * desk.replies.stream()
                                        .filter(ack -> ack.atMicros() <= micros)
                                        .count()));
    }

    @Test
    void aPacedFeedSendsEveryChangeInFewerBatches() {
        Rig rig = new Rig("venue: {feedEveryMs: 20}");
        Screen screen = rig.watch(1);
        DeskConnection desk = rig.logOn();
        screen.batches = 0;

        IntStream.range(0, 100).forEach(n -> desk.bid("A-" + n, 50, 1));
        rig.run(21);

        assertThat(screen.book()).isEqualTo("100@50 |");
        assertThat(screen.batches).isBetween(5L, 9L);
    }

    @Test
    void anIdleFeedBeatsEvery100MsExceptWhileFrozen() {
        Rig rig = new Rig("");
        Screen screen = rig.watch(1);
        rig.play("do: 'feedFreeze', forSec: 2");
        screen.batches = 0;
        rig.run(1990);
        assertThat(screen.batches).isZero();

        rig.run(1010);
        assertThat(screen.batches).isEqualTo(10);
        assertThat(screen.closed).isNull();
    }

    @Test
    void changesLostToAGapOrAFreezeShowAsAGap() {
        for (String event : List.of("do: 'feedGap'", "do: 'feedFreeze', forSec: 0.05")) {
            Rig rig = new Rig("");
            Screen screen = rig.watch(1);
            rig.play(event);
            rig.book("asks: [['0.50', 60]]");
            rig.run(200);

            assertThat(screen.closed).contains("gap");
            assertThat(screen.book()).isEqualTo("|");
            assertThat(rig.watch(1).book()).isEqualTo("| 60@50");
        }
    }

    @Test
    void aSubscriberThatStopsReadingIsDroppedAndHoldsUpNobody() {
        Rig rig = new Rig("market: " + Configs.market("updatesPerSec: 300000"));
        Screen slow = rig.watch(3);
        VirtualHost paused = rig.customers;
        paused.pause();
        rig.customers = rig.world.machine("other").start();
        Screen quick = rig.watch(1);
        rig.run(3000);
        paused.resume();
        rig.run(100);

        assertThat(slow.closed).isNotNull();
        assertThat(quick.closed).isNull();
        assertThat(quick.caughtUpMicros).isGreaterThan(rig.world.wallMicros() - 5000);
    }
}
