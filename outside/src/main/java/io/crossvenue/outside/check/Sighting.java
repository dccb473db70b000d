package io.crossvenue.outside.check;

import io.crossvenue.outside.record.OrderView;

/** A copy of an order, with when it was asked for and when it was heard. Nobody asks for a stream's copies. */
record Sighting(long asked, long heard, OrderView order) {
    static final long PUSHED = 0;

    @Override
    public String toString() {
        return "version %d, %s, filled %d, asked %d, heard %d"
                .formatted(order.version(), order.status(), order.filled(), asked, heard);
    }
}
