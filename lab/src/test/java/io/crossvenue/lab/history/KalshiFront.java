package io.crossvenue.lab.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Network;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands in one connection between a router and a venue that speaks Kalshi's protocol. */
final class KalshiFront {
    private static final Pattern HEAD = Pattern.compile("(?is).*?(?:content-length: (\\d+).*?)?\r\n\r\n");

    private static final char LONG_FRAME = 126;

    private final UnaryOperator<String> rule;
    private String held = "";
    private boolean upgraded;

    private KalshiFront(UnaryOperator<String> rule) {
        this.rule = rule;
    }

    /** It applies to connections that are made from now on. It gets each whole HTTP answer, and each frame's text. */
    static void rewriteAnswers(Routers routers, UnaryOperator<String> rule) {
        routers.nodes.forEach(node -> node.faults.dialsWith = handler -> new KalshiFront(rule).before(handler));
    }

    /** The same for one connection, which is left alone unless its first bytes are HTTP. */
    static Connection.Handler ifHttp(Connection.Handler handler, UnaryOperator<String> rule) {
        List<Connection.Handler> chosen = new ArrayList<>();
        return FaultyAdapter.proxy(Connection.Handler.class, (proxy, method, given) -> {
            if (chosen.isEmpty() && method.getName().equals("received")) {
                String first =
                        ISO_8859_1.decode(((ByteBuffer) given[0]).duplicate()).toString();
                chosen.add(first.startsWith("HTTP") ? new KalshiFront(rule).before(handler) : handler);
            }
            return method.invoke(chosen.isEmpty() ? handler : chosen.get(0), given);
        });
    }

    static Network rewritingAnswers(Network network, UnaryOperator<String> rule) {
        return FaultyAdapter.proxy(Network.class, (proxy, method, given) -> {
            given[2] = new KalshiFront(rule).before((Connection.Handler) given[2]);
            return method.invoke(network, given);
        });
    }

    /** The reader gets all that is sent on new connections. */
    static Network readingRequests(Network network, Consumer<String> reader) {
        return FaultyAdapter.proxy(Network.class, (proxy, connect, dialled) -> {
            Object handler = dialled[2];
            dialled[2] = FaultyAdapter.proxy(Connection.Handler.class, (same, method, given) -> {
                if (method.getName().equals("opened")) {
                    given[0] = readingSends((Connection) given[0], reader);
                }
                return method.invoke(handler, given);
            });
            return connect.invoke(network, dialled);
        });
    }

    private static Connection readingSends(Connection connection, Consumer<String> reader) {
        return FaultyAdapter.proxy(Connection.class, (proxy, method, given) -> {
            if (method.getName().equals("send")) {
                reader.accept(
                        ISO_8859_1.decode(((ByteBuffer) given[0]).duplicate()).toString());
            }
            return method.invoke(connection, given);
        });
    }

    /** On new connections, the answer to a cancel waits for the message that follows the stream's word of that cancel. */
    static void answerCancelsAfterTheStream(Routers routers) {
        List<Runnable> held = new ArrayList<>();
        routers.nodes.forEach(node -> node.faults.dialsWith = handler -> {
            AtomicBoolean toldOfACancel = new AtomicBoolean();
            return FaultyAdapter.proxy(Connection.Handler.class, (proxy, method, given) -> {
                if (!method.getName().equals("received")) {
                    return method.invoke(handler, given);
                }
                String text = ISO_8859_1.decode((ByteBuffer) given[0]).toString();
                if (toldOfACancel.getAndSet(text.contains("user_order") && text.contains("canceled"))) {
                    held.forEach(Runnable::run);
                    held.clear();
                }
                Runnable deliver = () -> handler.received(ISO_8859_1.encode(text));
                if (text.contains("reduced_by")) {
                    held.add(deliver);
                } else {
                    deliver.run();
                }
                return null;
            });
        });
    }

    private Connection.Handler before(Connection.Handler handler) {
        return FaultyAdapter.proxy(Connection.Handler.class, (proxy, method, given) -> {
            if (method.getName().equals("received")) {
                held += ISO_8859_1.decode((ByteBuffer) given[0]);
                given[0] = ISO_8859_1.encode(takeAnswer() + takeFrames());
            }
            return method.invoke(handler, given);
        });
    }

    private String takeAnswer() {
        Matcher head = HEAD.matcher(held);
        if (upgraded || !head.lookingAt()) {
            return "";
        }
        int end = head.end() + (head.group(1) == null ? 0 : Integer.parseInt(head.group(1)));
        upgraded = held.startsWith("HTTP/1.1 101");
        return held.length() < end ? "" : withItsLength(rule.apply(take(end)));
    }

    /** A server's frames are not masked, and none here has 65,536 bytes. */
    private String takeFrames() {
        StringBuilder frames = new StringBuilder();
        while (upgraded && held.length() >= 4) {
            int start = held.charAt(1) == LONG_FRAME ? 4 : 2;
            int end = start + (start == 4 ? held.charAt(2) * 256 + held.charAt(3) : held.charAt(1));
            if (held.length() < end) {
                break;
            }
            frames.append(held.charAt(0));
            String text = rule.apply(take(end).substring(start));
            if (text.length() >= LONG_FRAME) {
                frames.append(LONG_FRAME).append((char) (text.length() / 256));
            }
            frames.append((char) (text.length() % 256)).append(text);
        }
        return frames.toString();
    }

    private String take(int length) {
        String taken = held.substring(0, length);
        held = held.substring(length);
        return taken;
    }

    private static String withItsLength(String answer) {
        int length = answer.length() - answer.indexOf("\r\n\r\n") - 4;
        return answer.replaceFirst("(?i)content-length: \\d+", "content-length: " + length);
    }
}
