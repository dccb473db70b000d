package io.crossvenue.api.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** A trader whose messages are typed out in full. All that it hears must pass QuickFIX/J's FIX 4.4 dictionary. */
final class RawTrader implements Connection.Handler {
    private static final DataDictionary FIX_44 = dictionary();
    private static final String TRAILER = "\u000110=";

    /** Every message heard, session-level ones too. */
    final List<Map<Integer, String>> all = new ArrayList<>();

    long nextOut = 1;
    long clockOffsetSec;
    /** All that it writes takes this much longer to reach the router. */
    Duration linkDelay = Duration.ZERO;

    boolean wholeSeconds;
    /** The clock moves in steps of this size. */
    long tickMillis = 1;
    /** Hears each message after it has been noted. */
    Consumer<Map<Integer, String>> listener = message -> {};

    boolean closed;
    boolean answersTestRequests = true;
    String cursor = "";
    String senderCompId;

    private final Bench bench;
    private final Loop loop;
    private final StringBuilder unread = new StringBuilder();
    private Connection connection;
    private int taken;
    private List<String> heldUp;

    RawTrader(Bench bench, Loop loop, String name) {
        this.bench = bench;
        this.loop = loop;
        senderCompId = name;
    }

    /** One character for each byte. */
    static String frame(String body) {
        String head = "8=FIX.4.4\u00019=" + body.length() + "\u0001" + body;
        return head + "10=%03d\u0001".formatted(head.chars().sum() % 256);
    }

    /** So many seconds from now, as FIX writes it. */
    String time(long offsetSec) {
        return DateTimeFormatter.ofPattern(wholeSeconds ? "yyyyMMdd-HH:mm:ss" : "yyyyMMdd-HH:mm:ss.SSS")
                .format(Instant.ofEpochMilli(loop.wallMicros() / 1_000 / tickMillis * tickMillis + offsetSec * 1_000)
                        .atOffset(ZoneOffset.UTC));
    }

    /** The fields after BodyLength of the next message, one character for each byte. */
    String body(String type, String fields) {
        String text = "35=%s|49=%s|56=CROSSVENUE|34=%d|52=%s|%s"
                .formatted(type, senderCompId, nextOut++, time(clockOffsetSec), fields.isEmpty() ? "" : fields + "|");
        return new String(text.replace('|', '\u0001').getBytes(UTF_8), ISO_8859_1);
    }

    void send(String type, String fields) {
        queue(type, fields);
        bench.settle();
    }

    void queue(String type, String fields) {
        write(frame(body(type, fields)));
    }

    void write(String bytes) {
        if (heldUp != null) {
            heldUp.add(bytes);
        } else if (!linkDelay.isZero()) {
            loop.schedule(linkDelay.toNanos(), () -> connection.send(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))));
        } else if (connection != null) {
            loop.execute(() -> connection.send(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))));
        }
    }

    /** What is written from now on reaches the router only at {@link #letThrough}, as if the router were paused. */
    void holdUp() {
        heldUp = heldUp == null ? new ArrayList<>() : heldUp;
    }

    void letThrough() {
        List<String> late = heldUp == null ? List.of() : heldUp;
        heldUp = null;
        late.forEach(this::write);
    }

    void stopReading(boolean stopped) {
        loop.execute(() -> connection.pauseReading(stopped));
    }

    void hangUp() {
        if (connection != null) {
            loop.execute(connection::close);
        }
        bench.settle();
    }

    /** What has come since the last call, but for logons, heartbeats and test requests. */
    List<Map<Integer, String>> take() {
        bench.settle();
        List<Map<Integer, String>> fresh = all.subList(taken, all.size()).stream()
                .filter(message -> !List.of("A", "0", "1").contains(message.get(35)))
                .toList();
        taken = all.size();
        return fresh;
    }

    /** The same, as text with just these tags. */
    List<String> heard(int... tags) {
        return take().stream().map(message -> show(message, tags)).toList();
    }

    static String show(Map<Integer, String> message, int... tags) {
        return Arrays.stream(tags)
                .filter(message::containsKey)
                .mapToObj(tag -> tag + "=" + message.get(tag))
                .collect(Collectors.joining(" "));
    }

    @Override
    public void opened(Connection opened) {
        connection = opened;
    }

    @Override
    public void received(ByteBuffer bytes) {
        unread.append(ISO_8859_1.decode(bytes));
        int start = 0;
        for (int at = unread.indexOf(TRAILER);
                at >= 0 && at + 8 <= unread.length();
                at = unread.indexOf(TRAILER, start)) {
            hear(unread.substring(start, at + 8));
            start = at + 8;
        }
        unread.delete(0, start);
    }

    private void hear(String frame) {
        try {
            Message message = new Message(frame, FIX_44, true);
            if (message.getException() != null) {
                throw message.getException();
            }
            FIX_44.validate(message);
        } catch (Exception e) {
            throw new AssertionError("not valid FIX 4.4: " + frame.replace('\u0001', '|'), e);
        }
        Map<Integer, String> fields = new LinkedHashMap<>();
        for (String field : new String(frame.getBytes(ISO_8859_1), UTF_8).split("\u0001", 0)) {
            String[] parts = field.split("=", 2);
            fields.put(Integer.valueOf(parts[0]), parts[1]);
        }
        all.add(fields);
        cursor = fields.getOrDefault(527, cursor);
        if (fields.get(35).equals("1")) {
            cursor = fields.get(112).startsWith("live:") ? fields.get(112).substring(5) : cursor;
            if (answersTestRequests) {
                queue("0", "112=" + fields.get(112));
            }
        }
        listener.accept(fields);
    }

    @Override
    public void closed(String why) {
        closed = true;
    }

    private static DataDictionary dictionary() {
        try {
            return new DataDictionary("FIX44.xml");
        } catch (ConfigError e) {
            throw new IllegalStateException(e);
        }
    }
}
