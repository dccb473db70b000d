package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import java.io.IOException;
import java.util.List;

/** Chooses an export's rows from the orders that it meets. Calls may block, and come one at a time. */
interface ExportRows {
    default String fileName() {
        return "fills.csv";
    }

    default String header() {
        return FillRows.HEADER;
    }

    /** The rows that can be sent at once. An order may come again, in a later version. */
    String add(List<Order> orders) throws IOException;

    /** After the last order: some of the rows that were held back, or "" once none is left. */
    default String takeHeld() throws IOException {
        return "";
    }

    default void close() throws IOException {}
}
