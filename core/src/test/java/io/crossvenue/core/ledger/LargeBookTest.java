package io.crossvenue.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A broker's whole book under one lease, or in one position. The bytes that a step allocates count its work. */
class LargeBookTest {
    private static final OrderOptions HOUSE = OrderOptions.NONE.withAccount("house");
    private static final PositionKey POSITION = new PositionKey("B/house", "C");
    private static final Intent RESTING = new Intent(new Listing("alder", "C", Outcome.YES), 4_000, 1_00, true, 0);
    private static final List<Child> ONE_CHILD =
            List.of(new Child("c", RESTING, ChildState.WORKING, 0, 0, 0, 0, 0, 0, ""));

    @Test
    void aNewLeadersFirstLapseVisitsNoOrder() {
        costsNoMoreInALargerBook(size -> {
            OrderTable table = new OrderTable(book(size, HOUSE.withLease("all"), List.of()));
            return bytesOf(
                    () -> assertThat(table.indexesOf("B").openAbove(0, "all")).isOne());
        });
    }

    @Test
    void aCloseEntersWithoutCopyingTheOtherCloses() {
        OrderOptions closes = HOUSE.withReduceOnly(true);
        costsNoMoreInALargerBook(size -> {
            OrderTable table = book(size, closes, List.of());
            return bytesOf(() -> table.put(order(size + 1, closes, List.of(), Status.WORKING)));
        });
    }

    @Test
    void aCloseDoesNotVisitItsAccountsOrdersThatHaveNoChild() {
        costsNoMoreInALargerBook(size -> {
            OrderTable table = book(size, HOUSE, List.of());
            return bytesOf(() -> assertThat(childrenOut(table)).isZero());
        });
    }

    /** If the orders of an account were kept under one hash, this would take 10^11 probes. */
    @Test
    void oneAccountMayHaveAllOfAShardsOrders() {
        int size = 400_000;
        OrderTable table = book(size, HOUSE, ONE_CHILD);
        OrderTable copy = new OrderTable(table);

        LongStream.rangeClosed(1, size)
                .filter(number -> number % 4 != 2)
                .forEach(number -> table.put(order(number, HOUSE, List.of(), Status.WORKING)));

        assertThat(childrenOut(table)).isEqualTo(size / 4);
        assertThat(childrenOut(copy)).isEqualTo(size);
    }

    @Test
    void aCopyAndItsOriginalEachKeepTheirOwnLeasedOrdersAndCloses() {
        OrderOptions options = HOUSE.withLease("all").withReduceOnly(true);
        OrderTable table = book(3, options, List.of());
        OrderTable copy = new OrderTable(table);

        table.put(order(1, options, List.of(), Status.CANCELLED));
        copy.put(order(2, options, List.of(), Status.CANCELLED));

        assertThat(table.closing(POSITION)).extracting(Order::number).containsExactly(2L, 3L);
        assertThat(copy.closing(POSITION)).extracting(Order::number).containsExactly(1L, 3L);
        assertThat(table.indexesOf("B").openAbove(0, "all")).isEqualTo(2);
        assertThat(copy.indexesOf("B").openAbove(1, "all")).isEqualTo(3);
    }

    private static void costsNoMoreInALargerBook(IntToLongFunction bytesAtSize) {
        long unused = bytesAtSize.applyAsLong(1_000); // Loads the classes.
        assertThat(bytesAtSize.applyAsLong(10_000)).isLessThan(bytesAtSize.applyAsLong(1_000) + 4_000);
    }

    private static long bytesOf(Runnable step) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        step.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private static int childrenOut(OrderTable table) {
        return table.indexesOf("B").unsettled(POSITION).byVenue(POSITION, Side.BUY).values().stream()
                .mapToInt(UnsettledChildren.Total::children)
                .sum();
    }

    private static OrderTable book(int size, OrderOptions options, List<Child> children) {
        return new OrderTable(LongStream.rangeClosed(1, size)
                .mapToObj(number -> order(number, options, children, Status.WORKING))
                .toList());
    }

    private static Order order(long number, OrderOptions options, List<Child> children, Status status) {
        Terms terms = new Terms(Side.BUY, Outcome.YES, 1_00, 4_000, TimeInForce.GTC, 0, options);
        return PlainOrderTable.order(
                number, number, new OrderKey("B", "C", "o" + number), terms, List.of(), children, status);
    }
}
