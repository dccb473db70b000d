package io.crossvenue.lab.client;

import io.crossvenue.core.order.Status;

/**
 * An order's state, as a router told it.
 *
 * @param clientOrderId the id under which it was submitted
 */
public record Heard(String clientOrderId, String orderId, Status status, long filled) {}
