package io.crossvenue.testkit;

import io.crossvenue.adapter.VenueAddress;
import java.util.List;

/** A venue, or a mock of one, that an {@link AdapterContract} can steer. It has one symbol, whose book starts empty. */
public interface TestVenue extends AutoCloseable {

    VenueAddress address();

    String symbol();

    /** Another firm offers this size at 0.50. */
    void offer(long size);

    /** Closes every order connection, and takes new ones at once. Resting orders stay. */
    void dropConnections();

    /** The id in every new-order message that it has read, in order, whatever became of it. */
    List<String> ordersRead();

    @Override
    void close();
}
