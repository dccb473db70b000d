package io.crossvenue.fix;

import io.crossvenue.platform.Loop;
import java.util.function.LongSupplier;

/**
 * The FIX session layer for one connection, at either end: logon, heartbeats and sequence numbers. Outgoing numbers
 * start from 1, and nothing is ever sent twice: a resend request gets a gap fill. A gap in what arrives closes the
 * connection, so that the owner asks for what it missed instead of trusting a replay.
 */
public final class FixConnection extends FixLink {
    private final Listener listener;
    /** 0 until the other end's Logon. */
    private long nextIn;

    /** Hand the new connection to {@code Network.connect} or return it from a listener's supplier. */
    public FixConnection(Loop loop, FixSettings settings, LongSupplier clockMicros, Listener listener) {
        super(loop, settings, clockMicros);
        this.listener = listener;
    }

    /** Starts a Logon that resets sequence numbers. The caller adds its own fields, and sends it. */
    public FixWriter beginLogon(String sender, String target, int heartbeatSec) {
        identify(sender, target);
        return beginLogon(heartbeatSec);
    }

    /** The same for an acceptor, whose CompIDs mirror those of the Logon that it heard. */
    public FixWriter beginLogon(int heartbeatSec) {
        return beginLogon(heartbeatSec, true);
    }

    /** Asks for the other end's latest messages again. */
    public void requestResend(int messages) {
        begin('2')
                .number(Tag.BEGIN_SEQ_NO, Math.max(1, nextIn - messages))
                .number(Tag.END_SEQ_NO, 0)
                .send();
    }

    @Override
    protected void started() {
        listener.opened();
    }

    @Override
    protected void stopped(String why) {
        listener.closed(why);
    }

    @Override
    protected void readEnded() {
        listener.readEnded();
    }

    @Override
    protected boolean heardLogon() {
        return nextIn > 0;
    }

    @Override
    protected void heard(FixFields message) {
        Defect defect = message.defect();
        if (defect != null) {
            throw new MalformedException(defect.text());
        }
        char type = message.type();
        long sequence = message.number(Tag.MSG_SEQ_NUM, 1, Long.MAX_VALUE / 2);
        if (type == '5') {
            String why = message.has(Tag.TEXT) ? message.excerpt(Tag.TEXT) : "no reason given";
            if (heardLogon()) {
                begin('5').send();
            }
            close((heardLogon() ? "logged out: " : "logon refused: ") + why);
        } else if (!heardLogon()) {
            logon(type, sequence, message);
        } else if (sequence == nextIn) {
            nextIn++;
            inSequence(type, message);
        } else {
            listener.outOfSequence(message);
            if (sequence > nextIn || !message.flag(Tag.POSS_DUP_FLAG)) {
                logout("expected MsgSeqNum " + nextIn + ", not " + sequence);
            } else if (type == '4') {
                refuseSkip(message);
            }
        }
    }

    private void logon(char type, long sequence, FixFields message) {
        if (type != 'A') {
            throw new MalformedException("the first message must be a Logon");
        }
        if (nextOut() == 1) {
            identify(message.text(Tag.TARGET_COMP_ID), message.text(Tag.SENDER_COMP_ID));
        } else if (!message.text(Tag.SENDER_COMP_ID).equals(targetCompId())) {
            logout("expected " + targetCompId() + ", not " + message.text(Tag.SENDER_COMP_ID));
            return;
        }
        nextIn = sequence + 1;
        listener.logon(message);
    }

    private void inSequence(char type, FixFields message) {
        switch (type) {
            case '0' -> listener.heartbeat(message);
            case '1' -> {
                String id = message.text(Tag.TEST_REQ_ID);
                begin('0').text(Tag.TEST_REQ_ID, id).send();
                listener.heartbeat(message);
            }
            case '2' -> fillGap(message.number(Tag.BEGIN_SEQ_NO, 1, Long.MAX_VALUE), message.number(Tag.END_SEQ_NO));
            case '4' -> refuseSkip(message);
            case 'A' -> logout("already logged on");
            default -> listener.message(message);
        }
    }

    private void refuseSkip(FixFields reset) {
        if (reset.number(Tag.NEW_SEQ_NO) > nextIn) {
            logout("a SequenceReset skips messages from " + nextIn);
        }
    }

    /** What the owner hears, on its loop. A {@link MalformedException} that it throws closes the connection. */
    public interface Listener {
        /** The socket is up. An initiator sends its Logon now. */
        void opened();

        /** The other end's Logon. An acceptor answers, now or later, with its own or with {@code logout}. */
        void logon(FixFields logon);

        /** An application message or a Reject, in sequence. It may come before an acceptor has answered the Logon. */
        void message(FixFields message);

        /** All the messages that arrived together have been heard. */
        default void readEnded() {}

        /** A Heartbeat or TestRequest. */
        default void heartbeat(FixFields heartbeat) {}

        /** A message that is dropped as a repeat, or for which the connection is about to close. */
        default void outOfSequence(FixFields message) {}

        /** Called once, and never during a call to the connection. */
        void closed(String why);
    }
}
