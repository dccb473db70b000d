package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.router.ArchiveOptions;
import io.crossvenue.virtual.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive holds orders that its log does not. The first ten orders are common to both histories. */
class OtherHistoryTest {
    private static final OrderKey FORGOTTEN = new OrderKey("T0", "C0", "forgotten11");

    private final Archives cluster = new Archives(1, 3);
    private final Archives.Node a = cluster.nodes.get(0);
    private final Archives.Node b = cluster.nodes.get(1);
    private final Archives.Node c = cluster.nodes.get(2);

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 10})
    void anArchiveThatWasCopiedAfterItsLogGoesBackToIt(int evicted) {
        forgetOn(a, 20);

        a.replayed(evicted, range(evicted + 1, 10));

        assertOnlyTheLogsOrders(a, 1, 10);
        a.add(range(11, 30));
        cluster.runFor(1);
        assertOnlyTheLogsOrders(a, 1, 30);
        assertThat(cluster.count(ArchiveEvent.ORDERS_COPIED)).isZero();
    }

    @Test
    void itTakesNoReadAndCountsTowardsNoMajorityUntilItsLogHasShownItsOrders() {
        forgetOn(a, 20);
        forgetOn(b, 20);
        List.of(a, b).forEach(node -> node.restored(4));
        cluster.runFor(2);

        assertThat(a.archive.safeThrough()).isEqualTo(version(4));
        assertThat(a.archive.read(Archive.Urgency.ORDER_PATH, orders -> "", never -> {}))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFollowerFindsOutWhenItsLedgerGoesPastThem(boolean byAnOrder) {
        forgetOn(a, 20);
        a.restored(0);
        a.add(range(1, 10));
        cluster.runFor(1);

        if (byAnOrder) {
            a.add(range(11, 11));
        } else {
            a.run(archive -> archive.addedThrough(version(21)));
        }
        cluster.runFor(1);

        assertOnlyTheLogsOrders(a, 1, byAnOrder ? 11 : 10);
    }

    @Test
    void anotherOrderWithTheSameVersionIsNotTakenForIt() {
        a.add(range(1, 10));
        a.add(List.of(Finished.order(99, version(11), FORGOTTEN, Side.BUY, 5)));
        cluster.runFor(1);
        a.restart();

        a.replayed(4, range(5, 11));

        assertOnlyTheLogsOrders(a, 1, 11);
    }

    /** A ledger that had gone wrong stored it, and the router restarted before that was noticed. */
    @ParameterizedTest
    @ValueSource(ints = {5, 7, 10})
    void anOrderWithTheSameNumberAndTimeAndOtherFillsIsReplaced(int wrong) {
        a.add(withAWrongOne(wrong));
        cluster.runFor(1);
        a.restart();

        a.replayed(4, range(5, 10));

        a.assertHas(1, 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4, 10})
    void anArchiveThatAgreesWithItsLogIsKept(int evicted) {
        a.add(range(1, 10));
        cluster.runFor(1);
        a.restart();

        a.replayed(evicted, range(evicted + 1, 12));

        a.assertHas(1, 12);
        assertThat(cluster.count(ArchiveEvent.STORE_REWOUND)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"20, 15", "20, 30"})
    void anOldDisksArchiveIsCopiedAfreshWhetherItIsAheadOrBehind(int forgottenThrough, int evicted) {
        forgetOn(c, forgottenThrough);
        List.of(a, b).forEach(node -> node.add(range(1, 30)));
        cluster.runFor(2);

        c.replayed(evicted, range(evicted + 1, 30));

        assertOnlyTheLogsOrders(c, 1, 30);
    }

    @Test
    void aReplicaDoesNotCopyFromAnOldDiskWhileAnotherPeerHasTheOrders() {
        forgetOn(a, 40);
        b.add(range(1, 30));
        cluster.runFor(2);

        c.replayed(30, List.of());

        assertOnlyTheLogsOrders(c, 1, 30);
    }

    @Test
    void aCopyStopsWhereTheLedgerBegins() {
        a.add(range(1, 30));
        cluster.runFor(2);

        c.restored(10);
        cluster.runFor(1);

        c.assertHas(1, 10);
    }

    @Test
    void ordersThatWereRemovedStayInTheHoldingsHereAndAtAPeerThatCopiesThemFirst() {
        a.retentionMillis = 500;
        a.restart();
        a.add(range(1, 6));
        cluster.runFor(2);
        a.retentionMillis = ArchiveOptions.DEFAULT.retentionMillis();
        a.restart();
        a.restored(6);
        forgetOn(a, 20);
        a.restored(10);
        cluster.runFor(1);

        b.replayed(10, List.of());
        a.replayed(10, List.of());

        assertOnlyTheLogsOrders(b, 7, 10);
        assertOnlyTheLogsOrders(a, 7, 10);
        assertThat(a.archive.removedDeadlineMicros()).isPositive();
    }

    @Test
    void aPowerCutAtAnyStepOfGoingBackLosesNothing() {
        for (int steps = 0; ; steps++) {
            Archives alone = new Archives(steps, 1);
            Archives.Node node = alone.nodes.get(0);
            node.add(history(20));
            alone.runFor(1);
            node.restart();
            node.host.atStep(
                    (step, peer) -> step == Step.WRITE || step == Step.SYNC || step == Step.RESHAPE,
                    steps,
                    node.machine::powerOff);
            node.replayed(4, range(5, 10));
            if (node.host.alive()) {
                assertThat(steps).isGreaterThan(5);
                return;
            }
            node.restart();
            node.replayed(4, range(5, 10));
            assertOnlyTheLogsOrders(node, 1, 10);
        }
    }

    private void forgetOn(Archives.Node node, int through) {
        node.add(history(through));
        cluster.world.runFor(Duration.ofSeconds(1));
        node.restart();
    }

    private static List<Order> withAWrongOne(int n) {
        List<Order> orders = new ArrayList<>(range(1, 10));
        orders.set(n - 1, Finished.order(n, version(n), Finished.nth(n).key(), Side.BUY, 100));
        return orders;
    }

    private static List<Order> history(int through) {
        Stream<Order> forgotten = LongStream.rangeClosed(11, through)
                .mapToObj(n -> Finished.order(
                        1_000 + n, version(n) - 1, new OrderKey("T0", "C0", "forgotten" + n), Side.BUY, 7));
        return Stream.concat(range(1, 10).stream(), forgotten).toList();
    }

    private static void assertOnlyTheLogsOrders(Archives.Node node, long first, long last) {
        node.assertHas(first, last);
        assertThat(node.<Order>read(orders -> orders.byKey(FORGOTTEN))).isNull();
        assertThat(node.<Order>read(orders -> orders.byNumber(1_011))).isNull();
        assertThat(node.<Order>read(orders -> orders.byKey(Finished.nth(last).key())))
                .isEqualTo(Finished.nth(last));
    }
}
