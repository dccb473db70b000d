package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** An HTTP call, with the action and subject under which it is recorded. */
record Request(
        Action action,
        String subject,
        String method,
        String path,
        @Nullable Object body,
        @Nullable String decided) {
    Request(Action action, String subject, String method, String path, @Nullable Object body) {
        this(action, subject, method, path, body, null);
    }

    static Request submit(Action action, Terms terms) {
        return new Request(action, terms.clientOrderId(), "POST", "/v1/orders", terms);
    }

    static Request on(OrderView order, Action action, String method, @Nullable Object body) {
        return new Request(action, order.clientOrderId(), method, "/v1/orders/" + order.orderId(), body);
    }

    static Request read(OrderView order) {
        return on(order, Action.READ, "GET", null);
    }

    static Request browse(String path) {
        return new Request(Action.BROWSE, "", "GET", path, null);
    }

    /** With this time in {@code Crossvenue-Decided}. */
    Request decidedAt(String time) {
        return new Request(action, subject, method, path, body, time);
    }

    boolean returnsOrder() {
        return action != Action.CANCEL_ALL && !subject.isEmpty() && path.startsWith("/v1/orders");
    }

    static String encode(String queryValue) {
        return URLEncoder.encode(queryValue, StandardCharsets.UTF_8);
    }
}
