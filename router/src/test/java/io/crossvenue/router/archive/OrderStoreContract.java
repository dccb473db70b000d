package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.heldByT0;
import static io.crossvenue.router.archive.Finished.nth;
import static io.crossvenue.router.archive.Finished.order;
import static io.crossvenue.router.archive.Finished.packed;
import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Tables;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a store promises, whichever tables it stands on. */
abstract class OrderStoreContract {
    @TempDir
    Path folder;

    OrderStore store;

    abstract Tables tables(Path folder);

    @BeforeEach
    void open() {
        store = new OrderStore(tables(folder.resolve("archive")));
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void thoseWhoReadALongOrderShareOneCopyUntilItIsCorrected() {
        Amendment[] many = LongStream.rangeClosed(1, 5_000)
                .mapToObj(n -> new Amendment("amendment-" + n, Sizes.of(n), 4_000))
                .toArray(Amendment[]::new);
        Order first = order(1, version(1), new OrderKey("T0", "C0", "first"), Side.BUY, 1, many);
        Order second = order(2, version(2), new OrderKey("T0", "C0", "second"), Side.BUY, 1, many);
        store.append(packed(List.of(first, second)));

        Order held = store.byNumber(1);
        assertThat(first.equals(held) && second.equals(store.byNumber(2))).isTrue();
        assertThat(List.of(store.byNumber(1), store.byKey(first.key())))
                .extracting(System::identityHashCode)
                .containsOnly(System.identityHashCode(held));

        store.append(packed(List.of(Finished.corrected(held, version(3)))));
        assertThat(store.byNumber(1).version()).isEqualTo(version(3));
    }

    @Test
    void skippingByTimeMissesNoTradeWhateverTheClocksDid() {
        SplittableRandom random = new SplittableRandom(1);
        List<Order> orders = LongStream.rangeClosed(1, 200)
                .mapToObj(n -> Finished.filledAt(n, n * 4_096, 1_000_000 * (100 + n + random.nextInt(-90, 90))))
                .toList();
        orders.forEach(order -> store.append(packed(List.of(order))));
        close();
        open();

        for (int round = 0; round < 500; round++) {
            long after = 4_096L * random.nextInt(199) + random.nextInt(2);
            long since = tradedAt(orders.get(random.nextInt(200))) + random.nextInt(2);
            long skipped = store.skipTradedBefore(after, since);

            assertThat(skipped).isGreaterThanOrEqualTo(after);
            assertThat(orders)
                    .filteredOn(order -> tradedAt(order) >= since || order.number() == 200)
                    .noneMatch(order -> order.version() > after && order.version() <= skipped)
                    .as("it stops within a block of such a trade, or of the end")
                    .anyMatch(order -> Math.abs(order.version() - skipped) <= 16_384);
        }
    }

    @Test
    void ordersThatAnOlderReleaseStoredAreNeverSkippedByTime() {
        store.append(packed(List.of(Finished.filledAt(1, 100_000, 9_000_000))));
        close();
        try (Tables tables = tables(folder.resolve("archive"))) {
            tables.write(List.of(
                    new Tables.Change(Tables.Table.GENERAL, Rows.tradeTime(100_000 >> 14), null),
                    new Tables.Change(Tables.Table.GENERAL, Rows.TIMED_AFTER, null)));
        }
        open();
        store.append(
                packed(List.of(Finished.filledAt(2, 200_000, 1_000_000), Finished.filledAt(3, 300_000, 9_000_000))));

        assertThat(store.skipTradedBefore(0, 5_000_000)).isZero();
        assertThat(store.skipTradedBefore(100_000, 5_000_000)).isBetween(200_000L, 299_999L);
    }

    private static long tradedAt(Order order) {
        return order.fills().get(0).tradedAtMicros();
    }

    @Test
    void anOrderIsFoundByItsNumberAndByEachOfItsKeysAfterARestart() {
        Order amended = order(7, 9, new OrderKey("T1", "C0", "première ✓"), Side.BUY, 5, new Amendment("a1", 5_00, 0));
        store.append(packed(List.of(amended)));
        close();
        open();

        assertThat(store.through()).isEqualTo(9);
        assertThat(store.byNumber(7)).isEqualTo(amended);
        assertThat(amended.keys()).hasSize(2).allSatisfy(key -> {
            assertThat(store.byKey(key)).isEqualTo(amended);
            assertThat(store.mayHold(key)).isTrue();
        });
        assertThat(store.byNumber(8)).isNull();
        assertThat(store.byKey(new OrderKey("T1", "C1", "a1"))).isNull();
    }

    @Test
    void listsPageWithoutGapsOrRepeatsAndKeepTradersWithSimilarNamesApart() {
        Order slow = order(1, 30, new OrderKey("T1", "C0", "slow"), Side.BUY, 1);
        Order first = order(2, 10, new OrderKey("T1", "C0", "first"), Side.BUY, 1);
        Order other = order(3, 15, new OrderKey("T10", "C0", "other"), Side.BUY, 1);
        Order second = order(300, 20, new OrderKey("T1", "C1", "second"), Side.BUY, 1);
        store.append(packed(List.of(first, other, second, slow)));

        assertThat(store.ofTrader("T1", Long.MAX_VALUE, 2)).containsExactly(second, first);
        assertThat(store.ofTrader("T1", 2, 2)).containsExactly(slow);
        assertThat(store.ofTraderAfter("T1", 0, 2)).containsExactly(first, second);
        assertThat(store.ofTraderAfter("T1", 20, 2)).containsExactly(slow);
        assertThat(store.after(10, 2)).containsExactly(other, second);
        assertThat(store.ofTrader("T", Long.MAX_VALUE, 9)).isEmpty();
    }

    @Test
    void cursorsAtTheEndsOfTheRangeAreHarmless() {
        store.append(packed(range(1, 3)));

        assertThat(store.after(Long.MIN_VALUE, 9)).hasSize(3);
        assertThat(store.after(Long.MAX_VALUE, 9)).isEmpty();
        assertThat(store.after(0, 0)).isEmpty();
        assertThat(store.ofTrader("T1", Long.MIN_VALUE, 9)).isEmpty();
        assertThat(store.ofTraderAfter("T1", Long.MAX_VALUE, 9)).isEmpty();
        assertThat(store.ofTraderAfter("T1", -1, 9)).containsExactly(nth(1));
    }

    @Test
    void aReplayedOrderCountsOnceInItsHolding() {
        store.append(packed(range(1, 9)));
        store.append(packed(range(1, 12)));
        store.append(packed(List.of(order(13, 50, new OrderKey("T0", "C0", "sale"), Side.SELL, 4))));

        assertThat(store.holding("T0", "C0")).isEqualTo(new Holding(Sizes.of(heldByT0(12) - 4), 50));
        assertThat(store.holding("T0", "C1")).isEqualTo(new Holding(0, 50));
    }

    @Test
    void oldOrdersAreRemovedAndTheirHoldingsStay() {
        store.append(packed(range(1, 6)));
        Finished.age(store, 60, 100);
        store.append(packed(range(7, 9)));
        close();
        open();

        assertThat(Finished.age(store, 40, 100)).isZero();
        assertThat(Finished.age(store, 1, 100)).isEqualTo(6);
        assertThat(store.after(0, 99)).isEqualTo(range(7, 9));
        assertThat(store.byKey(nth(6).key())).isNull();
        assertThat(store.byNumber(6)).isNull();
        assertThat(store.ofTrader("T0", Long.MAX_VALUE, 99)).containsExactly(nth(9));
        assertThat(store.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(heldByT0(9)));
    }

    @Test
    void removingAnOrderSparesANewerOneWithTheSameKey() {
        Order again = order(2, 6, nth(1).key(), Side.BUY, 1);
        store.append(packed(range(1, 1)));
        Finished.age(store, 100, 100);
        store.append(packed(List.of(again)));
        Finished.age(store, 1, 100);

        assertThat(store.byKey(again.key())).isEqualTo(again);
    }

    @Test
    void aCopiedOrderKeepsItsAge() {
        store.append(packed(range(1, 3)));
        Finished.age(store, 90, 100);
        store.append(packed(range(4, 5)));
        try (OrderStore copy = new OrderStore(tables(folder.resolve("copy")))) {
            copy.accept(store.ordersPage(0, Long.MAX_VALUE));
            Finished.age(copy, 11, 100);

            assertThat(copy.through()).isEqualTo(version(5));
            assertThat(copy.after(0, 99)).isEqualTo(range(4, 5));
        }
    }

    @Test
    void aCopyTakesTheOrdersBeforeAGapThatIsNotMarkedAsALoss() {
        store.append(packed(range(1, 3)));
        store.write(store.newBatch(), store.position().skippedThrough(version(6), 6, 0, Removals.NONE));
        store.append(packed(range(7, 8)));
        try (OrderStore copy = new OrderStore(tables(folder.resolve("copy")))) {
            copy.accept(store.holdingsPage(Rows.HOLDINGS_START));
            copy.accept(store.ordersPage(0, Long.MAX_VALUE));

            assertThat(copy.after(0, 99)).hasSize(5).isEqualTo(store.after(0, 99));
            assertThat(copy.position().wholeAfter()).isEqualTo(version(6));
        }
    }

    @Test
    void aCopiedHoldingWhoseChangesCancelOutReplacesOneThatSawOnlyTheFirst() {
        List<Order> both = List.of(nth(3), order(4, 12, new OrderKey("T0", "C0", "sale"), Side.SELL, 3));
        store.append(packed(both));
        Finished.age(store, 101, 100);
        try (OrderStore copy = new OrderStore(tables(folder.resolve("copy")))) {
            copy.append(packed(both.subList(0, 1)));
            copy.accept(store.holdingsPage(Rows.HOLDINGS_START));
            copy.accept(store.ordersPage(copy.through(), Long.MAX_VALUE));

            assertThat(copy.holding("T0", "C0")).isEqualTo(new Holding(0, 12));
            assertThat(holdingsIn(copy, "C0")).containsEntry("T0", new Holding(0, 12));
        }
    }

    @Test
    void ordersThatACopiedHoldingCountsAreNotCountedAgainAfterARestart() {
        try (OrderStore peer = new OrderStore(tables(folder.resolve("peer")))) {
            peer.append(packed(range(1, 9)));
            peer.index();
            store.append(packed(range(1, 3)));
            store.accept(peer.holdingsPage(Rows.HOLDINGS_START));
        }
        close();
        open();
        store.append(packed(range(4, 12)));
        close();
        open();

        assertThat(store.holding("T0", "C0")).isEqualTo(new Holding(Sizes.of(heldByT0(12)), version(12)));
    }

    @Test
    void theRowsThatPointToRemovedOrdersAreSweptAway() {
        close();
        Tables tables = tables(folder.resolve("archive"));
        store = new OrderStore(tables);
        store.append(packed(range(1, 3_000)));
        store.append(packed(List.of(Finished.corrected(nth(1), version(3_001)))));
        for (int round = 0; round < 5; round++) {
            Finished.age(store, 101, 100);
        }

        List<byte[]> left = new ArrayList<>();
        tables.scan(Tables.Table.FILTERED, new byte[] {1}, new byte[] {-1}, (key, value) -> left.add(key));
        tables.scan(
                Tables.Table.GENERAL,
                new byte[] {1},
                new byte[] {-1},
                (key, value) -> key[0] == 'h' || key[0] == 'w' || key.length == 1 || left.add(key));
        assertThat(left).isEmpty();
        assertThat(holdingsIn(store, "C0")).containsOnlyKeys("T0", "T1", "T2");
    }

    /** Orders finish out of turn and are corrected, while the store is indexed, aged and restarted at random. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void everyAnswerIsWhatAPlainListGivesWhetherOrNotTheStoreBeganInFormatOne(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        PlainOrders plain = new PlainOrders(random);
        if (seed % 2 == 0) {
            close();
            folder = folder.resolve("upgraded");
            try (Tables old = tables(folder.resolve("archive"))) {
                FormatOne.write(old, plain.finish(300, 0));
            }
            open();
        }
        long clock = 0;
        for (int round = 0; round < 25; round++) {
            store.append(packed(plain.finish(random.nextInt(random.nextInt(5) == 0 ? 500 : 30), clock)));
            if (random.nextInt(3) == 0) {
                store.index();
            }
            if (random.nextInt(6) == 0) {
                close();
                open();
            }
            clock += 10;
            Finished.age(store, 10, 120);
            plain.removeStoredBefore(clock - 120);
            plain.assertSameAnswers(store);
        }
    }

    @Test
    void aStoreOfFormatOneThatWasHalfWayThroughACopyCountsNoOrderTwice() {
        try (Tables old = tables(folder.resolve("old"))) {
            FormatOne.write(old, range(1, 3));
            for (int n = 0; n < 3 * OrderStore.PAGE_ROWS; n++) {
                FormatOne.put(old, "A", "C" + n, new Holding(1_00, 1));
            }
            FormatOne.put(old, "T0", "C0", new Holding(Sizes.of(heldByT0(30)), version(30)));
        }
        try (OrderStore upgraded = new OrderStore(tables(folder.resolve("old")))) {
            range(4, 36).forEach(order -> upgraded.append(packed(List.of(order))));

            assertThat(upgraded.holding("T0", "C0").netYes()).isEqualTo(Sizes.of(heldByT0(36)));
            assertThat(holdingsIn(upgraded, "C" + 2 * OrderStore.PAGE_ROWS)).containsOnlyKeys("A");
        }
    }

    @Test
    void theWholeContractsThatFormatTwoCountedStayInAHoldingHereAndAtAPeer() {
        new OrderStore(tables(folder.resolve("old"))).close();
        try (Tables old = tables(folder.resolve("old"))) {
            old.write(List.of(
                    new Tables.Change(Tables.Table.GENERAL, Rows.FORMAT, new byte[] {2}),
                    Tables.Change.adding(Rows.above(Rows.holding("T0", "C0")), -7)));
        }
        try (OrderStore upgraded = new OrderStore(tables(folder.resolve("old")))) {
            upgraded.append(packed(range(1, 9)));
            upgraded.index();
            store.accept(upgraded.holdingsPage(Rows.HOLDINGS_START));

            Holding expected = new Holding(Sizes.of(heldByT0(9) - 7), version(9));
            assertThat(upgraded.holding("T0", "C0")).isEqualTo(expected);
            assertThat(store.holding("T0", "C0")).isEqualTo(expected);
        }
    }

    @Test
    void aStoreInAnotherFormatIsRefused() {
        try (Tables newer = tables(folder.resolve("newer"))) {
            newer.write(List.of(new Tables.Change(Tables.Table.GENERAL, Rows.FORMAT, new byte[] {99})));
        }

        assertThatThrownBy(() -> new OrderStore(tables(folder.resolve("newer"))))
                .hasMessageContaining("format 99");
    }

    /** By trader, from all the pages of holdings. */
    private static Map<String, Holding> holdingsIn(OrderStore store, String contract) {
        List<Holding.Named> all = new ArrayList<>();
        for (List<Holding.Named> page = store.holdingsAfter("", ""); all.addAll(page); ) {
            Holding.Named last = page.get(page.size() - 1);
            page = store.holdingsAfter(last.trader(), last.contract());
        }
        return all.stream()
                .filter(held -> held.contract().equals(contract))
                .collect(Collectors.toMap(Holding.Named::trader, Holding.Named::holding));
    }
}
