package io.crossvenue.lab.load;

import io.crossvenue.lab.client.Probed;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Loop;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls to one router, on a pool of kept-alive connections that grows, up to its bound, before any call waits. */
final class HttpCalls {
    private static final String ORDERS = "/v1/orders";

    private final Loop loop;
    private final HttpClientAgent pool;
    private boolean closed;

    HttpCalls(Loop loop, HttpClientAgent pool) {
        this.loop = loop;
        this.pool = pool;
    }

    void submit(String key, PlannedOrder order, ReplyListener answer) {
        call(HttpMethod.POST, ORDERS, key, OrderMessage.submit(order), reply -> tell(reply, answer));
    }

    void cancel(String key, String orderId, ReplyListener answer) {
        call(HttpMethod.DELETE, ORDERS + "/" + orderId, key, null, reply -> tell(reply, answer));
    }

    void read(String key, String orderId, ReplyListener answer) {
        call(HttpMethod.GET, ORDERS + "/" + orderId, key, null, reply -> tell(reply, answer));
    }

    void listOpenOrders(String key, Consumer<Boolean> served) {
        call(HttpMethod.GET, ORDERS + "?open=true", key, null, reply -> served.accept(reply.status == 200));
    }

    void readBook(String key, String contract, Consumer<Boolean> served) {
        call(HttpMethod.GET, "/v1/books/" + contract, key, null, reply -> served.accept(reply.status == 200));
    }

    void probe(Consumer<Probed> answer) {
        call(
                HttpMethod.GET,
                "/v1/ready",
                null,
                null,
                reply -> answer.accept(
                        reply.status == 200 ? Probed.READY : reply.status > 0 ? Probed.UNREADY : Probed.DOWN));
    }

    /** Calls in progress are never answered. */
    void close() {
        closed = true;
        pool.close();
    }

    private void call(
            HttpMethod method, String path, @Nullable String key, @Nullable Buffer body, Consumer<Reply> then) {
        RequestOptions options = new RequestOptions().setMethod(method).setURI(path);
        if (key != null) {
            options.putHeader(HttpHeaders.AUTHORIZATION, "Bearer " + key);
        }
        if (body != null) {
            options.putHeader(HttpHeaders.CONTENT_TYPE, "application/json");
        }
        Future<Reply> replied = pool.request(options)
                .compose(request -> (body == null ? request.send() : request.send(body))
                        .compose(response ->
                                response.body().map(text -> new Reply(response.statusCode(), text.toString())))
                        .otherwise(failure -> new Reply(Reply.BROKEN, String.valueOf(failure.getMessage()))))
                .otherwise(failure -> new Reply(Reply.UNSENT, String.valueOf(failure.getMessage())));
        // Through the loop, so that no answer comes during a call, and a bug in handling one stops the load.
        replied.onSuccess(reply -> loop.execute(() -> {
            if (!closed) {
                then.accept(reply);
            }
        }));
    }

    private static void tell(Reply reply, ReplyListener answer) {
        OrderMessage body = reply.text.startsWith("{")
                ? OrderMessage.read(reply.text)
                : new OrderMessage(null, "", false, reply.text);
        if (body.order() != null) {
            answer.order(body.order());
            return;
        }
        String reason = reply.status <= 0 ? body.detail() : reply.status + " " + body.detail();
        if (reply.status == Reply.UNSENT) {
            answer.unsent(reason);
        } else if (reply.status == 410) {
            answer.neverEntered(reason);
        } else if (reply.status == 503) {
            answer.unavailable(reason);
        } else if (reply.status / 100 == 4) {
            answer.refused(reason);
        } else {
            answer.unknown(reason);
        }
    }

    private record Reply(int status, String text) {
        /** In place of a status: the connection failed once the request may have left. */
        static final int BROKEN = 0;

        /** In place of a status: no connection could be made. */
        static final int UNSENT = -1;
    }
}
