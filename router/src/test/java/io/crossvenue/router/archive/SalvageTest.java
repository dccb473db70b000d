package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every replica has stored 30 orders, each in a row of its own, and one row of each archive then goes bad. */
class SalvageTest {
    private static final int ORDERS = 30;

    /** A row that names the bad one, so that the damage moves with the folder. */
    private static final byte[] BAD_ROW = {-1, -1};

    private final Archives cluster = new Archives(1, 3);
    private long evicted = ORDERS;

    @ParameterizedTest
    @CsvSource({"5, 15, 25", "25, 15, 5", "1, 2, 3", "10, 10, 20", "30, 1, 15"})
    void damageInEveryArchiveLosesNothingUnlessItIsAllInOnePlace(int first, int second, int third) {
        fillAndDamage(first, second, third);

        runAndRestartWhatHalts(() -> cluster.nodes.forEach(node -> node.run(Archive::acceptLoss)));

        assertThat(cluster.count(ArchiveEvent.DAMAGED_STORE_SET_ASIDE)).isEqualTo(3);
        assertThat(cluster.count(ArchiveEvent.LOSS_ACCEPTED)).isZero();
        cluster.nodes.forEach(node -> node.assertHas(1, ORDERS));
    }

    @Test
    void holdingsStillCountTheOrdersThatWereRemoved() {
        cluster.nodes.forEach(node -> node.retentionMillis = 600_000);
        cluster.nodes.forEach(Archives.Node::restart);
        fill(1, 10);
        cluster.runFor(800);
        fill(11, ORDERS);
        damage(15, 20, 25);
        evicted = 28;

        runAndRestartWhatHalts(() -> {});

        cluster.nodes.forEach(node -> node.assertHas(11, evicted));
    }

    @Test
    void whatNoneCanReadIsLeftToAnOperator() {
        fillAndDamage(20, 20, 20);

        runAndRestartWhatHalts(() -> {});

        for (Archives.Node node : cluster.nodes) {
            node.assertHas(1, 19);
            assertThat(node.archive.gap(version(ORDERS)).isLoss()).isTrue();
        }
    }

    @Test
    void aBadRowBeforeAnAcceptedGapIsNotTakenForThatGap() {
        fill(1, 10);
        cluster.nodes.forEach(node -> node.replayed(20, List.of()));
        cluster.nodes.get(0).run(Archive::acceptLoss);
        fill(21, ORDERS);
        damage(3, 5, 7);

        runAndRestartWhatHalts(() -> {});

        assertThat(cluster.nodes.get(0).<List<Order>>read(orders -> orders.after(0, 100)))
                .isEqualTo(Stream.concat(range(1, 10).stream(), range(21, ORDERS).stream())
                        .toList());
    }

    @Test
    void aDamagedArchiveThatLacksTheLedgersLastOrderIsOfAnotherHistory() {
        fillAndDamage(5, 15, 25);
        evicted = ORDERS + 1;

        runAndRestartWhatHalts(() -> {});

        assertThat(cluster.nodes)
                .allMatch(node -> node.archive.gap(version(evicted)).isLoss());
        assertThat(cluster.nodes).allMatch(node -> node.archive.storedThrough() < version(25));
    }

    @Test
    void whatFailedForOneLedgerIsTriedForTheNext() {
        fillAndDamage(5, 15, 25);
        evicted = ORDERS + 1;
        runAndRestartWhatHalts(() -> {});

        cluster.nodes.forEach(node -> node.run(archive -> {
            archive.restored(version(ORDERS + 1));
            archive.restored(version(ORDERS));
        }));
        cluster.runFor(10);

        cluster.nodes.forEach(node -> node.assertHas(1, ORDERS));
    }

    @Test
    void nothingIsSalvagedOnTopOfAnotherHistorysOrders() {
        fillAndDamage(5, 15, 25);
        evicted = 0;
        runAndRestartWhatHalts(() -> {});
        Order foreign = Finished.corrected(Finished.nth(1), version(1) + 1);
        cluster.nodes.forEach(node -> node.replayed(0, List.of(Finished.nth(1), foreign)));

        cluster.nodes.forEach(node -> node.restored(ORDERS));
        cluster.runFor(10);

        assertThat(cluster.nodes).allMatch(node -> node.archive.storedThrough() < version(2));
    }

    @Test
    void aDamagedArchiveIsLeftShutWhileAPeerHasItsOrders() {
        fillAndDamage(15);
        cluster.nodes.subList(1, 3).forEach(node -> node.replayed(ORDERS, List.of()));
        Archives.Node sick = cluster.nodes.get(0);
        List<Boolean> openedDamaged = new ArrayList<>();
        sick.wrap = tables -> {
            openedDamaged.add(tables.get(Tables.Table.FILTERED, BAD_ROW) != null);
            return tables;
        };

        runAndRestartWhatHalts(() -> {});

        assertThat(openedDamaged).containsExactly(false);
        sick.assertHas(1, ORDERS);
    }

    @Test
    void noLossIsAcceptedWhileTheOnlyDamagedArchiveHasMoreToGive() {
        fillAndDamage(25);
        cluster.runFor(30);
        for (Archives.Node emptied : cluster.nodes.subList(1, 3)) {
            emptied.restartEmpty();
            emptied.restored(ORDERS);
        }
        evicted = 0;
        runAndRestartWhatHalts(() -> {});

        cluster.nodes.get(0).run(archive -> {
            archive.restored(version(ORDERS));
            archive.acceptLoss();
        });
        cluster.runFor(10);

        assertThat(cluster.count(ArchiveEvent.LOSS_ACCEPTED)).isZero();
        cluster.nodes.forEach(node -> node.assertHas(1, 24));
    }

    private void fillAndDamage(int... orders) {
        fill(1, ORDERS);
        damage(orders);
    }

    private void fill(int first, int last) {
        for (Order order : range(first, last)) {
            cluster.nodes.forEach(node -> node.add(List.of(order)));
            cluster.runFor(1); // Every tenth sync indexes them. Opening reads those that are not indexed.
        }
    }

    private void damage(int... orders) {
        cluster.world.onHalt(halt -> {});
        for (int replica = 0; replica < orders.length; replica++) {
            Archives.Node node = cluster.nodes.get(replica);
            byte[] bad = Rows.version(version(orders[replica]));
            node.wrap = tables -> {
                tables.write(List.of(new Tables.Change(Tables.Table.FILTERED, BAD_ROW, bad)));
                node.wrap = SalvageTest::failingAtItsBadRow;
                return failingAtItsBadRow(tables);
            };
            node.restart();
            node.restored(ORDERS);
        }
    }

    private void runAndRestartWhatHalts(Runnable atEachStep) {
        for (int step = 0; step < 6_000; step++) {
            cluster.world.runFor(Duration.ofMillis(10));
            for (Archives.Node node : cluster.nodes) {
                if (!node.host.alive()) {
                    node.restart();
                    node.restored(evicted);
                }
            }
            atEachStep.run();
        }
    }

    private static Tables failingAtItsBadRow(Tables tables) {
        byte[] bad = tables.get(Tables.Table.FILTERED, BAD_ROW);
        if (bad == null) {
            return tables;
        }
        return (Tables) Proxy.newProxyInstance(
                Tables.class.getClassLoader(), new Class<?>[] {Tables.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("verifyNextFile")) {
                        throw new Tables.Damaged("a flipped bit", null);
                    } else if (method.getName().equals("scan") && arguments[0] == Tables.Table.SERIES) {
                        Tables.Visitor visitor = (Tables.Visitor) arguments[3];
                        arguments[3] = (Tables.Visitor) (key, row) -> {
                            if (Arrays.equals(key, bad)) {
                                throw new Tables.Damaged("a flipped bit", null);
                            }
                            return visitor.visit(key, row);
                        };
                    }
                    try {
                        return method.invoke(tables, arguments);
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                });
    }
}
