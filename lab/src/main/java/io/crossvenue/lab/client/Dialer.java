package io.crossvenue.lab.client;

import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.lab.traffic.PlannedOrder;
import java.util.function.Consumer;

/** How traders reach routers: over real sockets, or inside the simulator. No callback comes during a call. */
public interface Dialer {
    TraderLine open(int trader, int router, TraderLine.Resume resume, TraderLine.Listener listener);

    /** The record's name for the interface that this trader uses. */
    String interfaceOf(int trader);

    /** The options with which the order is really sent. */
    default OrderOptions optionsOf(PlannedOrder order) {
        return order.terms().options();
    }

    /** Submits to any router, apart from the trader's own line. */
    void submitAside(int router, PlannedOrder order, ReplyListener answer);

    /** Looks an order up on any router, apart from the trader's own line. */
    void readAside(int router, PlannedOrder order, String orderId, ReplyListener answer);

    /** Reads the first page of a trader's open orders, and says whether it was served. */
    void listOpenOrders(int router, int trader, Consumer<Boolean> answer);

    /** Reads a contract's merged book, and says whether it was served. */
    void readBook(int router, int trader, String contract, Consumer<Boolean> answer);

    /** Asks whether a router can take orders. A paused one may never answer. */
    void probe(int router, Consumer<Probed> answer);
}
