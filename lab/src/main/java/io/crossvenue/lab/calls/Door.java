package io.crossvenue.lab.calls;

import java.util.Map;

/** One trader's way to a router. Each call blocks until its answer, and throws if that is a refusal. */
interface Door {
    String CONTRACT = "C0";

    /** No market is near it, so the orders rest. */
    String LIMIT = "0.02";

    String name();

    /** Sends a resting buy of 20, and returns its order id. */
    String submit(String clientOrderId);

    /** Brings its size down to 10. */
    void amend(String clientOrderId, String orderId);

    void cancel(String clientOrderId, String orderId);

    /** The calls that change nothing, by name, of those that this door has. */
    Map<String, Runnable> reads();
}
