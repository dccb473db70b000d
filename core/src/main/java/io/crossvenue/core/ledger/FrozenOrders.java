package io.crossvenue.core.ledger;

import io.crossvenue.core.format.ByteWriter;
import io.crossvenue.core.format.OrderFormat;
import io.crossvenue.core.order.Order;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/** A snapshot's orders: the open ones by number, and then the finished ones by version, which stay as bytes. */
public final class FrozenOrders extends AbstractList<Order> {
    private final List<Order> open;
    private final EndedOrders ended;

    FrozenOrders(List<Order> open, EndedOrders ended) {
        this.open = open;
        this.ended = ended;
    }

    @Override
    public Order get(int index) {
        int past = Objects.checkIndex(index, size()) - open.size();
        return past < 0 ? open.get(index) : ended.unpack(ended.first() + past);
    }

    @Override
    public int size() {
        return open.size() + ended.size();
    }

    /** The same bytes as {@link ByteWriter#list} gives with {@link OrderFormat#write}, with no order unpacked. */
    public void write(ByteWriter out) {
        out.number(size());
        open.forEach(order -> OrderFormat.write(out, order));
        ended.forEach((bytes, start, length) -> out.raw(bytes, start + 1, length - 1)); // All but the format's version.
    }
}
