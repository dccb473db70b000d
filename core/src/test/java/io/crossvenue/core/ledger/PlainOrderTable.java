package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import java.util.Comparator;
import java.util.List;

/** The plain scans that an order table's indexes stand in for. */
public final class PlainOrderTable {
    private PlainOrderTable() {}

    public static void check(Ledger ledger, String trader, String contract, long through) {
        OrderTable table = ledger.orders();
        Comparator<Order> byNumber = Comparator.comparingLong(Order::number);
        List<Order> theirs = table.all().stream()
                .filter(order -> order.key().trader().equals(trader))
                .sorted(byNumber)
                .toList();
        TraderOrders indexed = table.indexesOf(trader);
        assertThat(List.copyOf(table.openByNumber().values()))
                .isEqualTo(table.open().toList());
        assertThat(List.copyOf(indexed.byNumber().values())).isEqualTo(theirs);
        assertThat(List.copyOf(indexed.openByNumber().values()))
                .isEqualTo(theirs.stream().filter(order -> !order.isFinal()).toList());
        assertThat(List.copyOf(indexed.byVersion().values()))
                .isEqualTo(theirs.stream()
                        .sorted(Comparator.comparingLong(Order::version))
                        .toList());
        assertThat(table.pausedCount())
                .isEqualTo(table.open()
                        .filter(order -> order.status() == Status.PAUSED)
                        .count());
        for (Side side : Side.values()) {
            assertThat(indexed.exposure(contract, side, through))
                    .isEqualTo(theirs.stream()
                            .filter(order -> order.key().contract().equals(contract))
                            .mapToLong(order -> Exposure.most(order, side, through))
                            .sum());
        }
    }
}
