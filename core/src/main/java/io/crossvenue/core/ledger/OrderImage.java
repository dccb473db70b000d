package io.crossvenue.core.ledger;

import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Order;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The orders that a ledger held at one moment. It is immutable, so any thread may read it. */
public final class OrderImage {
    public static final OrderImage EMPTY = new OrderImage(new Order[0][], new EndedOrders());

    private static final byte[] NO_ORDER = {};

    private final @Nullable Order[][] pages;
    private final EndedOrders ended;

    /** Hears an order's stored form, which it may not change. */
    public interface StoredForm {
        void accept(byte[] bytes, int start, int length);
    }

    OrderImage(@Nullable Order[][] pages, EndedOrders ended) {
        this.pages = pages;
        this.ended = ended;
    }

    /** Every slot's number is below this. */
    public int slots() {
        return pages.length * OrderSlots.PAGE;
    }

    /**
     * Gives the stored form of the open order in each slot that may differ from an earlier image of the same ledger, or no bytes
     * for a slot that is now empty.
     */
    @SuppressWarnings("ReferenceEquality") // What has not changed is the same object.
    public void forEachChangeSince(OrderImage earlier, ObjIntConsumer<byte[]> change) {
        ByteWriter scratch = new ByteWriter(0);
        for (int page = 0; page < pages.length; page++) {
            @Nullable Order[] now = pages[page];
            @Nullable Order[] before = page < earlier.pages.length ? earlier.pages[page] : new Order[now.length];
            for (int place = 0; now != before && place < now.length; place++) {
                Order order = now[place];
                if (order != before[place]) {
                    change.accept(
                            order == null
                                    ? NO_ORDER
                                    : OrderFormat.pack(order, scratch).toBytes(),
                            page * OrderSlots.PAGE + place);
                }
            }
        }
    }

    /** Every final version, oldest first. */
    public void forEachEnded(StoredForm visitor) {
        ended.forEach(visitor);
    }

    public FrozenOrders orders() {
        return new FrozenOrders(
                Stream.of(pages)
                        .flatMap(Arrays::stream)
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparingLong(Order::number))
                        .toList(),
                ended);
    }
}
