package io.crossvenue.core.ledger;

import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Order;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest version of each order that a ledger held at one moment. It is immutable, so any thread may read it. */
public final class OrderImage {
    public static final OrderImage EMPTY = new OrderImage(new Object[0][]);

    private static final byte[] NO_ORDER = {};

    private final @Nullable Object[][] pages;

    OrderImage(@Nullable Object[][] pages) {
        this.pages = pages;
    }

    /** Every slot's number is below this. */
    public int slots() {
        return pages.length * OrderSlots.PAGE;
    }

    /**
     * Gives the stored form of what is in each slot that may differ from an earlier image of the same ledger, or no bytes
     * for a slot that is now empty.
     */
    @SuppressWarnings("ReferenceEquality") // What has not changed is the same object.
    public void forEachChangeSince(OrderImage earlier, ObjIntConsumer<byte[]> change) {
        ByteWriter scratch = new ByteWriter(0);
        for (int page = 0; page < pages.length; page++) {
            @Nullable Object[] now = pages[page];
            @Nullable Object[] before = page < earlier.pages.length ? earlier.pages[page] : new Object[now.length];
            for (int place = 0; now != before && place < now.length; place++) {
                if (now[place] != before[place]) {
                    change.accept(bytesOf(now[place], scratch), page * OrderSlots.PAGE + place);
                }
            }
        }
    }

    /** In no particular order. */
    Stream<Order> open() {
        return Stream.of(pages)
                .flatMap(Arrays::stream)
                .filter(Order.class::isInstance)
                .map(Order.class::cast);
    }

    private static byte[] bytesOf(@Nullable Object held, ByteWriter scratch) {
        if (held instanceof Order open) {
            return OrderFormat.pack(open, scratch);
        }
        return held instanceof EndedOrder ended ? ended.bytes : NO_ORDER;
    }
}
