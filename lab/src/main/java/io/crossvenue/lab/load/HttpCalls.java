package io.crossvenue.lab.load;

import io.crossvenue.lab.client.Probed;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.load.HttpPool.Response;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** The API's calls to one router, on a pool of connections of their own. */
final class HttpCalls {
    private static final String ORDERS = "/v1/orders";

    /** The words by which the runbook tells a flooded shard from other causes of a 429. */
    private static final String FLOODED = "more new orders than it can take";

    private final HttpSockets sockets;
    private final HttpPool pool;

    HttpCalls(HttpSockets sockets, int connectionsMax) {
        this.sockets = sockets;
        pool = new HttpPool(sockets, connectionsMax);
    }

    void submit(String key, PlannedOrder order, ReplyListener answer) {
        pool.send(out -> writeSubmit(out, key, order), answer, response -> tell(response, answer));
    }

    void cancel(String key, String orderId, ReplyListener answer) {
        call("DELETE", ORDERS + "/" + orderId, key, response -> tell(response, answer));
    }

    void read(String key, String orderId, ReplyListener answer) {
        call("GET", ORDERS + "/" + orderId, key, response -> tell(response, answer));
    }

    void listOpenOrders(String key, Consumer<Boolean> served) {
        call("GET", ORDERS + "?open=true", key, response -> served.accept(response.status() == 200));
    }

    void readBook(String key, String contract, Consumer<Boolean> served) {
        call("GET", "/v1/books/" + contract, key, response -> served.accept(response.status() == 200));
    }

    void probe(Consumer<Probed> answer) {
        pool.send(
                out -> out.writeBytes(ascii(sockets.head("GET", "/v1/ready") + "\r\n")),
                null,
                response -> answer.accept(
                        response.status() == 200
                                ? Probed.READY
                                : response.status() > 0 ? Probed.UNREADY : Probed.DOWN));
    }

    /** Calls in progress are never answered. */
    void close() {
        pool.close();
    }

    private void call(String method, String path, String key, Consumer<Response> then) {
        pool.send(out -> out.writeBytes(ascii(signed(method, path, key) + "\r\n")), null, then);
    }

    private void writeSubmit(ByteBuf out, String key, PlannedOrder order) {
        byte[] body = OrderMessage.submit(order);
        String head = signed("POST", ORDERS, key) + "content-type: application/json\r\ncontent-length: " + body.length
                + "\r\n\r\n";
        out.writeBytes(ascii(head)).writeBytes(body);
    }

    private String signed(String method, String path, String key) {
        return sockets.head(method, path) + "authorization: Bearer " + key + "\r\n";
    }

    private static byte[] ascii(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }

    private static void tell(Response response, ReplyListener answer) {
        OrderMessage body = response.body().length > 0 && response.body()[0] == '{'
                ? OrderMessage.read(response.body())
                : new OrderMessage(null, "", false, response.text());
        if (body.order() != null) {
            answer.order(body.order());
            return;
        }
        int status = response.status();
        String reason = status <= 0 ? body.detail() : status + " " + body.detail();
        if (status == Response.UNSENT) {
            answer.unsent(reason);
        } else if (status == 410) {
            answer.neverEntered(reason);
        } else if (status == 503) {
            answer.unavailable(reason);
        } else if (status == 429 && reason.contains(FLOODED)) {
            answer.flooded(reason);
        } else if (status == 429) {
            answer.tooFast(reason);
        } else if (status / 100 == 4) {
            answer.refused(reason);
        } else {
            answer.unknown(reason);
        }
    }
}
