package io.crossvenue.lab.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossvenue.platform.Connection;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands in one connection between a router and a venue that speaks Kalshi's protocol. */
final class KalshiFront {
    private static final Pattern HEAD = Pattern.compile("(?is).*?(?:content-length: (\\d+).*?)?\r\n\r\n");

    private final UnaryOperator<String> rule;
    private String held = "";
    private boolean upgraded;

    private KalshiFront(UnaryOperator<String> rule) {
        this.rule = rule;
    }

    /** It applies to connections that are made from now on. A body must keep its length. */
    static void rewriteAnswers(Routers routers, UnaryOperator<String> rule) {
        routers.nodes.forEach(node -> node.faults.dialsWith = handler -> new KalshiFront(rule).before(handler));
    }

    private Connection.Handler before(Connection.Handler handler) {
        return FaultyAdapter.proxy(Connection.Handler.class, (proxy, method, given) -> {
            if (method.getName().equals("received")) {
                held += ISO_8859_1.decode((ByteBuffer) given[0]);
                upgraded |= held.startsWith("HTTP/1.1 101");
                if (!upgraded && !isWhole()) {
                    return null;
                }
                given[0] = ISO_8859_1.encode(rule.apply(held));
                held = "";
            }
            return method.invoke(handler, given);
        });
    }

    private boolean isWhole() {
        Matcher head = HEAD.matcher(held);
        return head.lookingAt()
                && held.length() - head.end() >= (head.group(1) == null ? 0 : Integer.parseInt(head.group(1)));
    }
}
