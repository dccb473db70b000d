package io.crossvenue.router.archive;

import static io.crossvenue.router.archive.Finished.heldByT0;
import static io.crossvenue.router.archive.Finished.nth;
import static io.crossvenue.router.archive.Finished.order;
import static io.crossvenue.router.archive.Finished.range;
import static io.crossvenue.router.archive.Finished.version;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.platform.Tables;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void anOrderIsFoundByItsNumberAndByEachOfItsKeysAfterARestart() {
        Order amended = order(7, 9, new OrderKey("T1", "C0", "première ✓"), Side.BUY, 5, new Amendment("a1", 5, 0));
        store.append(List.of(amended));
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
        store.append(List.of(first, other, second, slow));

        assertThat(store.ofTrader("T1", Long.MAX_VALUE, 2)).containsExactly(second, first);
        assertThat(store.ofTrader("T1", 2, 2)).containsExactly(slow);
        assertThat(store.ofTraderAfter("T1", 0, 2)).containsExactly(first, second);
        assertThat(store.ofTraderAfter("T1", 20, 2)).containsExactly(slow);
        assertThat(store.after(10, 2)).containsExactly(other, second);
        assertThat(store.ofTrader("T", Long.MAX_VALUE, 9)).isEmpty();
    }

    @Test
    void cursorsAtTheEndsOfTheRangeAreHarmless() {
        store.append(range(1, 3));

        assertThat(store.after(Long.MIN_VALUE, 9)).hasSize(3);
        assertThat(store.after(Long.MAX_VALUE, 9)).isEmpty();
        assertThat(store.after(0, 0)).isEmpty();
        assertThat(store.ofTrader("T1", Long.MIN_VALUE, 9)).isEmpty();
        assertThat(store.ofTraderAfter("T1", Long.MAX_VALUE, 9)).isEmpty();
        assertThat(store.ofTraderAfter("T1", -1, 9)).containsExactly(nth(1));
    }

    @Test
    void aReplayedOrderCountsOnceInItsHolding() {
        store.append(range(1, 9));
        store.append(range(1, 12));
        store.append(List.of(order(13, 50, new OrderKey("T0", "C0", "sale"), Side.SELL, 4)));

        assertThat(store.holding("T0", "C0")).isEqualTo(new Holding(heldByT0(12) - 4, 50));
        assertThat(store.holding("T0", "C1")).isEqualTo(Holding.NONE);
    }

    @Test
    void oldOrdersAreRemovedAndTheirHoldingsStay() {
        store.append(range(1, 6));
        store.age(60, 100);
        store.append(range(7, 9));
        close();
        open();

        assertThat(store.age(40, 100)).isZero();
        assertThat(store.age(1, 100)).isEqualTo(6);
        assertThat(store.after(0, 99)).isEqualTo(range(7, 9));
        assertThat(store.byKey(nth(6).key())).isNull();
        assertThat(store.byNumber(6)).isNull();
        assertThat(store.ofTrader("T0", Long.MAX_VALUE, 99)).containsExactly(nth(9));
        assertThat(store.holding("T0", "C0").netYes()).isEqualTo(heldByT0(9));
    }

    @Test
    void removingAnOrderSparesANewerOneWithTheSameKey() {
        Order again = order(2, 6, nth(1).key(), Side.BUY, 1);
        store.append(range(1, 1));
        store.age(100, 100);
        store.append(List.of(again));
        store.age(1, 100);

        assertThat(store.byKey(again.key())).isEqualTo(again);
    }

    @Test
    void aCopiedOrderKeepsItsAge() {
        store.append(range(1, 3));
        store.age(90, 100);
        store.append(range(4, 5));
        try (OrderStore copy = new OrderStore(tables(folder.resolve("copy")))) {
            copy.accept(store.ordersPage(0));
            copy.age(11, 100);

            assertThat(copy.through()).isEqualTo(version(5));
            assertThat(copy.after(0, 99)).isEqualTo(range(4, 5));
        }
    }

    @Test
    void aStoreInAnotherFormatIsRefused() {
        try (Tables newer = tables(folder.resolve("newer"))) {
            newer.write(List.of(new Tables.Change(Tables.Table.GENERAL, Rows.FORMAT, new byte[] {2})));
        }

        assertThatThrownBy(() -> new OrderStore(tables(folder.resolve("newer"))))
                .hasMessageContaining("format 2");
    }
}
