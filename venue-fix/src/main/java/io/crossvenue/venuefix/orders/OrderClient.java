package io.crossvenue.venuefix.orders;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixSettings;
import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Connects to a venue's FIX port and logs on. It never reconnects, and never sends anything twice. */
public final class OrderClient {
    private static final FixSettings SETTINGS = Dialect.settings(2000, 1);

    private final LongSupplier clockMicros;
    private final String senderCompId;
    private final String targetCompId;
    private final @Nullable String password;
    private final Listener listener;
    private final FixConnection fix;
    private final MassStatusCodec massStatus = new MassStatusCodec();
    private boolean loggedOn;
    private boolean givesLists;
    private boolean listsFills;
    private boolean reduces;
    private boolean tellsAccountsApart;
    private boolean expiresImmediate;
    private long expiryStepMicros;

    private OrderClient(
            Loop loop,
            LongSupplier clockMicros,
            String senderCompId,
            String targetCompId,
            @Nullable String password,
            Listener listener) {
        this.password = password;
        this.clockMicros = clockMicros;
        this.senderCompId = senderCompId;
        this.targetCompId = targetCompId;
        this.listener = listener;
        this.fix = new FixConnection(loop, SETTINGS, clockMicros, new Inbound());
    }

    /** The venue knows the session by {@code senderCompId}; {@code targetCompId} is the venue's name. */
    public static OrderClient connect(
            Network network,
            Loop loop,
            LongSupplier clockMicros,
            Address address,
            String senderCompId,
            String targetCompId,
            @Nullable String password,
            Listener listener) {
        OrderClient client = new OrderClient(loop, clockMicros, senderCompId, targetCompId, password, listener);
        network.connect(loop, address, client.fix);
        return client;
    }

    /** Never blocks. Once too much is waiting for the socket, it closes the connection instead. */
    public void send(Request request) {
        if (!loggedOn) {
            throw new IllegalStateException("a request for " + request.id() + " before the logon was answered");
        }
        RequestCodec.send(fix, request, clockMicros.getAsLong());
    }

    /** Whether the venue, at its logon, offered mass status and corrections. One that did not would hang up on them. */
    public boolean givesLists() {
        return givesLists;
    }

    /** Whether it offered to list the fills since a time. */
    public boolean listsFills() {
        return listsFills;
    }

    /** Whether it offered to make an order smaller where it stands. */
    public boolean reduces() {
        return reduces;
    }

    /** Whether it said that orders of different accounts trade with each other. */
    public boolean tellsAccountsApart() {
        return tellsAccountsApart;
    }

    /** The step of the expiries that the venue, at its logon, offered to keep. It is 0 if it takes none. */
    public long expiryStepMicros() {
        return expiryStepMicros;
    }

    /** Whether it offered to keep an immediate order's expiry too. */
    public boolean expiresImmediate() {
        return expiresImmediate;
    }

    /** Makes what was sent leave now, and not at the end of this turn of the loop. */
    public void flush() {
        fix.flush();
    }

    /** Closes, and first tells the venue why. */
    public void logOut(String why) {
        if (loggedOn) {
            fix.logout(why);
        } else {
            close();
        }
    }

    /** Also abandons a connection or logon that is still under way. */
    public void close() {
        fix.close("closed by this end");
    }

    private final class Inbound implements FixConnection.Listener {
        @Override
        public void opened() {
            Dialect.sendLogon(fix, senderCompId, targetCompId, password);
            fix.flush(); // A new leader's turns are long, and the answer can travel during this one.
        }

        @Override
        public void logon(FixFields logon) {
            long venueMicros = logon.micros(Tag.SENDING_TIME);
            givesLists = Dialect.givesLists(logon);
            listsFills = logon.flag(Tag.LIST_OF_FILLS);
            reduces = Dialect.reduces(logon);
            tellsAccountsApart = logon.flag(Tag.ACCOUNTS_APART);
            expiryStepMicros = Dialect.expiryStepMicros(logon);
            expiresImmediate = Dialect.expiresImmediate(logon);
            loggedOn = true;
            listener.loggedOn(venueMicros);
        }

        @Override
        public void message(FixFields message) {
            if (BalanceCodec.isBalance(message)) {
                BalanceCodec.read(message, listener);
            } else if (MassStatusCodec.isReply(message)) {
                massStatus.read(message, listener::received);
            } else {
                listener.received(ReplyReader.read(message));
            }
        }

        @Override
        public void readEnded() {
            listener.readEnded();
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

    /** What the desk hears, on its loop. */
    public interface Listener {
        /** The venue has answered the logon, at this time on its clock. */
        void loggedOn(long venueMicros);

        /** The venue's clock, from a heartbeat. */
        void heartbeat(long venueMicros);

        void received(Reply reply);

        /** The account's cash, and how much of it resting orders leave free. */
        default void balance(long cashMicros, long freeMicros) {}

        /** All the replies that arrived together have been heard. */
        default void readEnded() {}

        /** Called once: a failed connect, a refused logon, silence, an inbound gap, garbage, or either end's close. */
        void closed(String why);
    }
}
