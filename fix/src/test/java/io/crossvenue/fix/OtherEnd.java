package io.crossvenue.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossvenue.platform.Connection;
import io.crossvenue.platform.Loop;
import io.crossvenue.virtual.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Plays "them" against a connection called "us", on virtual time. Fields end in bars. */
final class OtherEnd implements Connection, FixConnection.Listener {
    static final FixSettings SETTINGS = new FixSettings("FIX.4.4", 3, 20, 32, 1_000, 2_000, 2);

    final FixConnection fix;

    /** What the connection's owner has been told. */
    final List<String> told = new ArrayList<>();

    final List<FixFields> messages = new ArrayList<>();
    long backlogBytes;

    private final World world = new World(1);
    private final List<String> sent = new ArrayList<>();
    private boolean closing;
    private String whyClosed;

    OtherEnd() {
        Loop loop = world.machine("m").start().newLoop("fix");
        fix = new FixConnection(loop, SETTINGS, loop::wallMicros, this);
        fix.opened(this);
    }

    /** Each end has sent message 1, and heartbeats are due every second. */
    static OtherEnd loggedOn() {
        OtherEnd them = new OtherEnd();
        them.fix.beginLogon("us", "them", 1).send();
        them.say("35=A|49=them|56=us|34=1|");
        them.sent.clear();
        them.told.clear();
        return them;
    }

    static String framed(String body) {
        String text = "8=FIX.4.4|9=" + body.length() + "|" + body;
        return text + "10=%03d|".formatted(text.replace('|', '\u0001').chars().sum() % 256);
    }

    void say(String body) {
        write(framed(body), Integer.MAX_VALUE);
    }

    void write(String text, int sliceBytes) {
        byte[] bytes = text.replace('|', '\u0001').getBytes(ISO_8859_1);
        for (int at = 0; at < bytes.length; at += sliceBytes) {
            fix.received(ByteBuffer.wrap(bytes, at, Math.min(sliceBytes, bytes.length - at)));
        }
    }

    void waitMillis(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    /** The messages since the last call, less their frames and times. */
    List<String> heard() {
        List<String> bodies = sent.stream()
                .map(message -> message.replaceAll("(?<![^|])(8|9|10|52|122)=[^|]*\\|", ""))
                .toList();
        sent.clear();
        return bodies;
    }

    /** Null while the connection is open. */
    String whyClosed() {
        if (closing && whyClosed == null) {
            fix.closed("the socket has closed");
        }
        return whyClosed;
    }

    @Override
    public void send(ByteBuffer bytes) {
        sent.add(ISO_8859_1.decode(bytes).toString().replace('\u0001', '|'));
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void close() {
        closing = true;
    }

    @Override
    public void flush() {}

    @Override
    public void pauseReading(boolean paused) {}

    @Override
    public void moveTo(Loop loop, Handler handler) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void opened() {}

    @Override
    public void logon(FixFields logon) {
        told.add("logon");
    }

    @Override
    public void message(FixFields message) {
        told.add("message " + message.number(Tag.MSG_SEQ_NUM));
        messages.add(message.copy());
    }

    @Override
    public void outOfSequence(FixFields message) {
        told.add("out of sequence " + message.number(Tag.MSG_SEQ_NUM));
    }

    @Override
    public void closed(String why) {
        whyClosed = why;
    }
}
