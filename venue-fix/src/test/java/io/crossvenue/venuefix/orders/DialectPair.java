package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.venuefix.FakeSocket;
import io.crossvenue.virtual.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** An {@link OrderClient} and a venue's end that speaks the dialect, with the test carrying the bytes between them. */
final class DialectPair implements OrderClient.Listener {
    final World world = new World(1);
    final FakeSocket desk = new FakeSocket();
    final FakeSocket venue = new FakeSocket();
    final List<Reply> replies = new ArrayList<>();
    final List<Request> requests = new ArrayList<>();
    final OrderClient session;
    final FixConnection venueEnd;
    long venueMicros;
    String closed;
    boolean offersLists;

    DialectPair() {
        Loop loop = world.machine("m").start().newLoop("fix");
        session = OrderClient.connect(desk, loop, loop::wallMicros, new Address("m", 1), "S0", "alder", null, this);
        venueEnd = new FixConnection(loop, Dialect.settings(10_000, 60), loop::wallMicros, new VenueEnd());
        venue.handler = venueEnd;
        venueEnd.opened(venue);
        desk.handler.opened(desk);
    }

    static DialectPair loggedOn() {
        DialectPair line = new DialectPair();
        line.carry(1000);
        return line;
    }

    /** A whole message around a body whose fields end in bars. */
    static byte[] frame(String body) {
        String text = ("8=FIXT.1.1|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return (text + "10=%03d\u0001".formatted(text.chars().sum() % 256)).getBytes(StandardCharsets.ISO_8859_1);
    }

    static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1).replace('\u0001', '|');
    }

    void carry(int sliceBytes) {
        venue.deliver(desk.drain(), sliceBytes);
        desk.deliver(venue.drain(), sliceBytes);
    }

    void reply(Reply reply) {
        ReplyWriter.send(venueEnd, reply, new ReplyWriter.Terms("C0", true, 100));
    }

    @Override
    public void loggedOn(long micros) {
        venueMicros = micros;
    }

    @Override
    public void heartbeat(long micros) {
        venueMicros = micros;
    }

    @Override
    public void received(Reply reply) {
        replies.add(reply);
    }

    @Override
    public void closed(String why) {
        closed = why;
    }

    private final class VenueEnd implements FixConnection.Listener {
        @Override
        public void opened() {}

        @Override
        public void logon(FixFields logon) {
            if (offersLists) {
                Dialect.answerLogon(venueEnd, "alder", "S0", 0, false, false, false);
            } else {
                Dialect.sendLogon(venueEnd, "alder", "S0", null);
            }
        }

        @Override
        public void message(FixFields message) {
            requests.add(RequestCodec.read(message));
        }

        @Override
        public void closed(String why) {}
    }
}
