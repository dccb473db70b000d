package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Tables;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.virtual.Delay;
import io.crossvenue.virtual.DiskTables;
import io.crossvenue.virtual.Halt;
import io.crossvenue.virtual.Step;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ShardArchiveTest {
    /** Enough for three pages. */
    private static final int MANY = 5_000;

    private Archives cluster;
    private Archives.Node a;
    private Archives.Node b;
    private Archives.Node c;

    @BeforeEach
    void start() {
        start(1);
    }

    private void start(long seed) {
        cluster = new Archives(seed, 3);
        a = cluster.nodes.get(0);
        b = cluster.nodes.get(1);
        c = cluster.nodes.get(2);
    }

    @Test
    void wordThatAKeyIsMissingIsVoidOnceThePositionHasFallen() {
        a.add(range(1, 10));
        cluster.runFor(1);
        MissingKey word = a.archive.lookFor(range(11, 11).get(0).key());

        assertThat(a.archive.lookFor(range(10, 10).get(0).key())).isNull();
        assertThat(word.through()).isEqualTo(version(10));
        assertThat(a.archive.stillHolds(word)).isTrue();

        a.restored(0);
        cluster.runFor(1);
        assertThat(a.archive.stillHolds(word)).isFalse();
    }

    @Test
    void ordersAreSafeOnlyOnceAMajorityHasSyncedThem() {
        a.add(range(1, 10));
        cluster.runFor(2);
        assertThat(a.archive.safeThrough()).isZero();

        b.add(range(1, 6));
        cluster.world.runUntil(() -> b.archive.storedThrough() > 0, Duration.ofSeconds(1));
        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(a.archive.safeThrough()).as("written is not synced").isZero();

        cluster.world.runUntil(() -> a.archive.safeThrough() > 0, Duration.ofSeconds(2));
        assertThat(a.archive.safeThrough()).isEqualTo(version(6));
        b.machine.powerOff();
        b.restart();
        b.restored(6);
        cluster.runFor(1);
        assertThat(cluster.count(ArchiveEvent.ORDERS_COPIED)).isZero();
        b.assertHas(1, 6);
    }

    @Test
    void aReplicaThatLostItsDiskStopsCounting() {
        addToAAndB(range(1, 10));
        assertThat(a.archive.safeThrough()).isEqualTo(version(10));

        b.host.kill();
        cluster.runFor(1);
        assertThat(a.archive.safeThrough()).isZero();
        b.restartEmpty();
        cluster.runFor(1);
        assertThat(a.archive.safeThrough()).isZero();
    }

    @Test
    void newerOrdersWaitUntilTheGapBeforeThemIsFilled() {
        a.add(range(1, MANY));
        cluster.world.partition(a.machine, c.machine);
        c.add(range(1, 5));
        c.restored(MANY);
        c.add(range(MANY + 1, MANY + 5));
        cluster.runFor(3);
        assertThat(c.archive.storedThrough()).isLessThanOrEqualTo(version(5));
        assertThat(c.archive.gap(version(MANY))).isNotNull();

        cluster.world.healAll();
        cluster.runFor(5);
        assertThat(c.archive.gap(version(MANY))).isNull();
        c.assertHas(1, MANY + 5);
    }

    @Test
    void aCopyGoesOnFromAnotherPeerWhenItsSourceDies() {
        addToAAndB(range(1, MANY));
        c.restored(MANY);
        cluster.world.runUntil(() -> c.archive.storedThrough() > 0, Duration.ofSeconds(1));
        a.machine.powerOff();
        cluster.runFor(4);

        assertThat(cluster.count(ArchiveEvent.COPY_INTERRUPTED)).isOne();
        c.assertHas(1, MANY);
    }

    @Test
    void aCopyLeavesAPeerWhoseDiskIsStuck() {
        addToAAndB(range(1, 10));
        a.run(archive -> archive.read(Archive.Urgency.BACKGROUND, orders -> stall(a), stalled -> {}));
        cluster.runFor(1);
        c.restored(10);
        cluster.runFor(7);

        assertThat(cluster.count(ArchiveEvent.COPY_INTERRUPTED)).isOne();
        c.assertHas(1, 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void aPowerCutAtAnyWriteOfACopyLeavesNoHoleAndNoWrongHolding(int writes) {
        start(writes);
        c.add(range(1, 2));
        int holders = OrderStore.PAGE_ROWS + 100;
        List<Order> forgotten = new ArrayList<>(range(1, 2));
        for (int n = 3; n < holders; n++) {
            forgotten.add(Finished.order(n, version(n), new OrderKey("T1", "C" + n, "o"), Side.BUY, n));
        }
        forgetOnAAndB(forgotten);
        addToAAndB(range(holders, MANY));
        c.host.atStep((step, peer) -> step == Step.WRITE || step == Step.SYNC, writes, c.machine::powerOff);
        c.restored(MANY);
        cluster.runFor(2);
        c.restart();
        c.restored(MANY);
        cluster.runFor(2);

        List<Order> stored = c.read(orders -> orders.after(version(2), Integer.MAX_VALUE));
        assertThat(stored).isEqualTo(range(holders, MANY));
        assertThat(holdings(c, holders)).isEqualTo(holdings(a, holders));
        assertThat(cluster.count(ArchiveEvent.HOLDINGS_COPIED)).isPositive();
    }

    @Test
    void aCopyPrefersThePeerThatHasRemovedNothing() {
        a.retentionMillis = 1_000;
        a.restart();
        addToAAndB(range(1, 10));
        cluster.runFor(2);
        c.restored(10);
        cluster.runFor(1);

        a.assertHas(11, 10);
        c.assertHas(1, 10);
    }

    @Test
    void aWallClockThatJumpsAYearRemovesNothing() {
        a.add(range(1, 10));
        cluster.runFor(1);
        a.host.skewClock(Duration.ofDays(365).toMillis());
        cluster.runFor(130);

        a.assertHas(1, 10);
    }

    @Test
    void aStalledDiskTakesNothingOffTheRetention() {
        a.retentionMillis = 30_000;
        a.restart();
        a.machine.disk().setSyncDelay(Delay.micros(60_000_000, 60_000_000));
        a.add(range(1, 1));
        cluster.runFor(2);
        a.machine.disk().setSyncDelay(Delay.micros(0, 0));
        cluster.runFor(57);
        a.add(range(2, 2));

        cluster.runFor(29);
        assertThat(a.<Order>read(orders -> orders.byNumber(2))).isEqualTo(Finished.nth(2));
        cluster.runFor(20);
        a.assertHas(3, 2);
    }

    @Test
    void aSlowDiskLeavesItsBacklogToThePeersAndCatchesUpLater() {
        int orders = ArchiveOptions.DEFAULT.backlogMax() + 10;
        addToAAndB(range(1, 100));
        c.add(range(1, orders));
        cluster.runFor(3);

        assertThat(cluster.count(ArchiveEvent.BACKLOG_LEFT_TO_PEERS)).isOne();
        c.assertHas(1, orders);
    }

    @Test
    void readsPastTheBoundAreRefused() {
        List<Boolean> taken = new ArrayList<>();
        a.run(archive -> IntStream.rangeClosed(0, ArchiveOptions.DEFAULT.readsMax())
                .forEach(read -> taken.add(archive.read(Archive.Urgency.BACKGROUND, orders -> "", done -> {}))));
        cluster.runFor(5);

        assertThat(taken.indexOf(false)).isEqualTo(ArchiveOptions.DEFAULT.readsMax());
        assertThat(cluster.count(ArchiveEvent.READ_REFUSED)).isOne();
        a.assertHas(1, 0);
    }

    @Test
    void aSubmitsCheckWaitsBehindNoListAndIsNotRefusedForThem() {
        List<String> heard = new ArrayList<>();
        a.run(archive -> {
            archive.read(Archive.Urgency.BACKGROUND, orders -> stall(a), done -> heard.add("list"));
            IntStream.range(0, ArchiveOptions.DEFAULT.readsMax())
                    .forEach(read -> archive.read(Archive.Urgency.BACKGROUND, orders -> "list", heard::add));
            archive.read(Archive.Urgency.ORDER_PATH, orders -> "check", heard::add);
        });
        cluster.runFor(1);

        assertThat(heard).containsExactly("check");
    }

    @Test
    void aCopyTakesFortyPagesASecondAtMost() {
        addToAAndB(range(1, 8 * MANY));
        c.restored(8 * MANY);
        cluster.world.runFor(Duration.ofMillis(100));
        assertThat(cluster.count(ArchiveEvent.ORDERS_COPIED)).isBetween(1L, 5L);

        cluster.runFor(2);
        assertThat(cluster.count(ArchiveEvent.ORDERS_COPIED)).isGreaterThan(5);
        assertThat(c.archive.storedThrough()).isEqualTo(version(8 * MANY));
    }

    @Test
    void damageFoundWhileRunningStopsTheRouterAndItsNextStartCopiesFromAPeer() {
        List<Halt> halts = new ArrayList<>();
        cluster.world.onHalt(halts::add);
        addToAAndB(range(1, 10));
        b.run(archive -> archive.read(Archive.Urgency.BACKGROUND, orders -> damaged(), never -> {}));
        cluster.runFor(1);
        assertThat(halts).hasSize(1);

        b.restart();
        assertThat(b.archive.storedThrough()).isZero();
        assertThat(b.machine.disk().files()).contains(Path.of("/archive.damaged/journal"));
        b.restored(10);
        cluster.runFor(1);
        b.assertHas(1, 10);
    }

    @Test
    void theOnlyReplicaNeverGivesUpADamagedStore() {
        Archives.Node alone = new Archives(1, 1).nodes.get(0);
        alone.wrap = tables -> damaged();

        assertThatThrownBy(alone::restart).hasMessageContaining("restore a backup");
        assertThat(alone.machine.disk().files()).contains(Path.of("/archive/journal"));
    }

    @Test
    void aLossIsAcceptedOnlyOnceEveryPeerHasSaidThatItLacksTheOrdersToo() {
        addToAAndB(range(1, 10));
        a.host.kill();
        b.restartEmpty();
        b.restored(10);
        cluster.runFor(1);
        b.run(Archive::acceptLoss);
        cluster.runFor(1);
        assertThat(b.archive.gap(version(10))).isEqualTo(new Gap(false, List.of(0)));

        a.restartEmpty();
        a.restored(10);
        List.of(a, b).forEach(node -> node.add(range(11, 12)));
        cluster.runFor(2);
        assertThat(b.archive.gap(version(10)).waitingFor(1)).endsWith("vouch 1 --accept-loss");
        b.run(Archive::acceptLoss);
        cluster.runFor(2);

        for (Archives.Node node : List.of(a, b)) {
            assertThat(node.archive.gap(version(10))).isNull();
            assertThat(node.archive.lostThrough()).isEqualTo(version(10));
            assertThat(node.<List<Order>>read(orders -> orders.after(0, 99))).isEqualTo(range(11, 12));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theOrdersBeforeAnAcceptedGapOutliveEveryMachine(int afterTheGap) {
        int gapEnd = MANY + 10;
        List<Order> later = range(gapEnd + 1, gapEnd + afterTheGap);
        addToAAndB(range(1, MANY));
        List.of(a, b).forEach(node -> node.restored(gapEnd));
        cluster.runFor(1);
        a.run(Archive::acceptLoss);
        cluster.runFor(2);
        addToAAndB(later);
        List<Holding> held = holdings(a, 5);

        for (Archives.Node node : List.of(c, b, a)) {
            node.restartEmpty();
            node.restored(gapEnd + afterTheGap);
            cluster.runFor(3);
            node.restart();
            node.restored(gapEnd + afterTheGap);
            cluster.runFor(1);

            assertThat(node.archive.gap(version(gapEnd + afterTheGap))).isNull();
            assertThat(node.<List<Order>>read(orders -> orders.after(0, 10))).isEqualTo(range(1, 10));
            assertThat(node.<Order>read(
                            orders -> orders.byKey(range(1, 1).get(0).key())))
                    .isNotNull();
            assertThat(node.<List<Order>>read(orders -> orders.after(version(MANY), 10)))
                    .isEqualTo(later);
            assertThat(holdings(node, 5)).isEqualTo(held);
        }
        assertThat(a.archive.lostThrough()).isEqualTo(version(gapEnd));
    }

    @Test
    void soDoThoseBeforeAGapThatAnEarlierReleaseSkipped() {
        int gapEnd = MANY + 10;
        addToAAndB(range(1, MANY));
        cluster.runFor(2);
        for (Archives.Node node : List.of(a, b)) {
            node.host.kill();
            try (OrderStore store =
                    new OrderStore(new DiskTables(node.machine.start().disk(), Archives.FOLDER))) {
                store.accept(new ArchiveMessage.Orders(
                        version(gapEnd), version(gapEnd), List.of(), 0, 0, version(gapEnd), 0, Removals.NONE));
                store.sync();
            }
            node.restart();
            node.restored(gapEnd);
        }
        cluster.runFor(2);

        c.restartEmpty();
        c.restored(gapEnd);
        cluster.runFor(3);

        assertThat(c.<List<Order>>read(orders -> orders.after(0, 10))).isEqualTo(range(1, 10));
        assertThat(holdings(c, 5)).isEqualTo(holdings(a, 5));
    }

    private void addToAAndB(List<Order> orders) {
        a.add(orders);
        b.add(orders);
        cluster.runFor(2);
    }

    private void forgetOnAAndB(List<Order> orders) {
        addToAAndB(orders);
        for (long retentionMillis : List.of(500L, ArchiveOptions.DEFAULT.retentionMillis())) {
            for (Archives.Node node : List.of(a, b)) {
                node.retentionMillis = retentionMillis;
                node.restart();
                node.restored(orders.get(orders.size() - 1).number());
            }
            cluster.runFor(2);
        }
    }

    private static List<Holding> holdings(Archives.Node node, int contracts) {
        return node.read(orders -> IntStream.range(0, contracts)
                .mapToObj(n -> orders.holding("T1", "C" + n))
                .toList());
    }

    /** Keeps the calling worker busy for a minute. */
    private static String stall(Archives.Node node) {
        node.machine.disk().setSyncDelay(Delay.micros(60_000_000, 60_000_000));
        node.host.disk().open(Path.of("/stall")).sync();
        return "";
    }

    private static Tables damaged() {
        throw new Tables.Damaged("a block fails its checksum", null);
    }
}
