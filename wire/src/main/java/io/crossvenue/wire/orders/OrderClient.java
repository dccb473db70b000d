package io.crossvenue.wire.orders;

import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import io.crossvenue.wire.fix.FixConnection;
import io.crossvenue.wire.fix.FixFields;
import io.crossvenue.wire.fix.FixSettings;
import io.crossvenue.wire.fix.Tag;

/** Connects to a venue's FIX port and logs on. */
public final class OrderClient implements OrderSession {
    private static final FixSettings SETTINGS = Dialect.settings(2000, 1);

    private final Loop loop;
    private final String senderCompId;
    private final String targetCompId;
    private final Listener listener;
    private final FixConnection fix;
    private final MassStatusCodec massStatus = new MassStatusCodec();
    private boolean loggedOn;
    private boolean givesLists;

    private OrderClient(Loop loop, String senderCompId, String targetCompId, Listener listener) {
        this.loop = loop;
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
        this.listener = listener;
        this.fix = new FixConnection(loop, SETTINGS, loop::wallMicros, new Inbound());
    }

    /** The venue knows the session by {@code senderCompId}; {@code targetCompId} is the venue's name. */
    public static OrderSession connect(
            Network network, Loop loop, Address address, String senderCompId, String targetCompId, Listener listener) {
        OrderClient client = new OrderClient(loop, senderCompId, targetCompId, listener);
        network.connect(loop, address, client.fix);
        return client;
    }

    @Override
    public void send(Request request) {
        if (!loggedOn) {
            throw new IllegalStateException("a request for " + request.id() + " before the logon was answered");
        }
        RequestCodec.send(fix, request, loop.wallMicros());
    }

    @Override
    public boolean givesLists() {
        return givesLists;
    }

    @Override
    public void flush() {
        fix.flush();
    }

    @Override
    public void logOut(String why) {
        if (loggedOn) {
            fix.logout(why);
        } else {
            close();
        }
    }

    @Override
    public void close() {
        fix.close("closed by this end");
    }

    private final class Inbound implements FixConnection.Listener {
        @Override
        public void opened() {
            Dialect.sendLogon(fix, senderCompId, targetCompId);
        }

        @Override
        public void logon(FixFields logon) {
            long venueMicros = logon.micros(Tag.SENDING_TIME);
            givesLists = Dialect.givesLists(logon);
            loggedOn = true;
            listener.loggedOn(venueMicros);
        }

        @Override
        public void message(FixFields message) {
            if (MassStatusCodec.isReply(message)) {
                massStatus.read(message, listener::received);
            } else {
                listener.received(ReplyReader.read(message));
            }
        }

        @Override
        public void heartbeat(FixFields heartbeat) {
            listener.heartbeat(heartbeat.micros(Tag.SENDING_TIME));
        }

        @Override
        public void closed(String why) {
            listener.closed(why);
        }
    }
}
