package io.crossvenue.lab.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossvenue.platform.Connection;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;

/** Stands between the routers and a venue that speaks Kalshi's protocol. */
final class KalshiFront {
    private KalshiFront() {}

    /** It applies to connections that are made from now on. A body must keep its length. */
    static void rewriteAnswers(Routers routers, UnaryOperator<String> rule) {
        routers.nodes.forEach(node -> node.faults.dialsWith = handler ->
                FaultyAdapter.proxy(Connection.Handler.class, (proxy, method, given) -> {
                    if (method.getName().equals("received")) {
                        given[0] = ISO_8859_1.encode(rule.apply(
                                ISO_8859_1.decode((ByteBuffer) given[0]).toString()));
                    }
                    return method.invoke(handler, given);
                }));
    }
}
