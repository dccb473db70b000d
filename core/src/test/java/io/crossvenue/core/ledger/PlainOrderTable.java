package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.crossvenue.core.ChangeDate;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.Arrival;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Timeline;
import io.crossvenue.core.order.Trimmed;
import java.util.Comparator;
import java.util.List;

/** The plain scans that an order table's indexes stand in for. */
public final class PlainOrderTable {
    private PlainOrderTable() {}

    /** With an account, it is a customer's. */
    static Order order(
            long number,
            long version,
            OrderKey key,
            Terms terms,
            List<Amendment> amendments,
            List<Child> children,
            Status status) {
        return new Order(
                "X" + number,
                number,
                key,
                terms,
                terms,
                amendments,
                null,
                null,
                false,
                9,
                status,
                children,
                List.of(),
                Arrival.UNSEEN,
                List.of(),
                0,
                0,
                version,
                List.of(),
                null,
                null,
                Timeline.NONE,
                List.of(),
                Trimmed.NONE,
                ChangeDate.NONE,
                0,
                false,
                null,
                !terms.options().account().isEmpty(),
                null);
    }

    public static void check(OrderTable table, String trader, String contract, long through) {
        Comparator<Order> byNumber = Comparator.comparingLong(Order::number);
        List<Order> theirs = table.all().stream()
                .filter(order -> order.key().trader().equals(trader))
                .sorted(byNumber)
                .toList();
        TraderOrders indexed = table.indexesOf(trader);
        assertThat(table.open().toList())
                .isEqualTo(
                        table.all().stream().filter(order -> !order.isFinal()).toList());
        assertThat(table.openBelow(Long.MAX_VALUE).toList())
                .isEqualTo(table.open().sorted(byNumber.reversed()).toList());
        assertThat(table.of(trader).toList()).isEqualTo(theirs);
        assertThat(indexed.below(Long.MAX_VALUE, false).toList())
                .isEqualTo(theirs.stream().sorted(byNumber.reversed()).toList());
        assertThat(indexed.below(Long.MAX_VALUE, true).toList())
                .isEqualTo(theirs.stream()
                        .filter(order -> !order.isFinal())
                        .sorted(byNumber.reversed())
                        .toList());
        assertThat(indexed.changedAfter(through).toList())
                .isEqualTo(theirs.stream()
                        .filter(order -> order.version() > through)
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
