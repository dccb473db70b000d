package io.crossvenue.testkit;

import io.crossvenue.adapter.VenueAddress;
import io.crossvenue.core.order.Side;
import java.util.List;

/** A venue, or a mock of one, that an {@link AdapterContract} can steer. It has one symbol, whose book starts empty, and it counts whole contracts. */
public interface TestVenue extends AutoCloseable {

    VenueAddress address();

    String symbol();

    /** Another firm offers this size at 0.50. */
    void offer(long size);

    /** Closes every order connection, and takes new ones at once. Resting orders stay. */
    void dropConnections();

    /** While this is on, it takes new orders as usual and does not acknowledge them. */
    void loseAcknowledgements(boolean on);

    /** Every new-order message that it has read, in order, whatever became of it. */
    List<Order> ordersRead();

    /**
     * A new-order message, as the venue understood it.
     *
     * @param price in ten-thousandths of a dollar
     */
    record Order(String id, Side side, int price, long size, boolean immediate) {}

    @Override
    void close();
}
