package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Loop;
import io.crossvenue.wire.fix.FixFields;
import io.crossvenue.wire.fix.FixLink;
import io.crossvenue.wire.fix.FixSettings;
import io.crossvenue.wire.fix.FixWriter;
import io.crossvenue.wire.fix.Tag;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The acceptor's side of the FIX 4.4 session layer. Nothing is remembered from one connection to the next: a Logon may
 * carry any sequence number, and what a trader missed comes back from the orders themselves, not from a message store.
 */
public final class Session extends FixLink implements Outbox {
    public static final String COMP_ID = "CROSSVENUE";
    public static final FixSettings SETTINGS = new FixSettings("FIX.4.4", 3, 4_096, 256, 16 << 20, 5_000, 2);

    private static final int HEARTBEAT_SEC_MAX = 120;
    private static final int CROWDED_BYTES = 256 << 10;
    private static final int HELD_MAX = 50_000;
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long HOLD_NS = TimeUnit.SECONDS.toNanos(1);

    private final Loop loop;
    private final Application application;
    private final Numbering numbering = new Numbering();
    /** 0 until a Logon has been accepted. */
    private long nextIn;

    private boolean ending;
    private long logonIn;
    private long logonOut;
    /** The first number for which a gap fill would hide something from the trader. */
    private long firstReportOut = Long.MAX_VALUE;
    /** The number from which we last asked the trader to resend. */
    private long askedFrom;
    /** Messages that wait for the gap before our Logon to be filled, since some engines drop what comes beyond a gap. */
    private @Nullable List<Runnable> held;

    public Session(Loop loop, Application application) {
        super(loop, SETTINGS, loop::wallMicros);
        this.loop = loop;
        this.application = application;
    }

    @Override
    public void send(String type, Consumer<FixWriter> body) {
        if (ending) {
            return;
        }
        if (held != null && held.size() < HELD_MAX) {
            held.add(() -> send(type, body));
            return;
        }
        release();
        if (numbering.needsTestRequest(nextOut())) {
            begin('1').text(Tag.TEST_REQ_ID, "numbering").send();
        }
        if (!type.equals("1")) {
            firstReportOut = Math.min(firstReportOut, nextOut());
        }
        FixWriter message = begin(type);
        body.accept(message);
        message.send();
    }

    @Override
    public boolean crowded() {
        return held != null || backlogBytes() > CROWDED_BYTES;
    }

    @Override
    protected boolean heardLogon() {
        return nextIn > 0;
    }

    @Override
    protected void started() {}

    @Override
    protected void stopped(String why) {
        application.closed(why);
    }

    @Override
    protected void unreadable(String why) {
        end(why);
        close(why);
    }

    @Override
    protected void heard(FixFields fields) {
        if (ending) {
            return;
        }
        Inbound message = new Inbound(fields);
        try {
            if (heardLogon()) {
                sequence(message);
            } else {
                logon(message);
            }
        } catch (BadField e) {
            end(e.text());
        } catch (Refusal e) {
            end(e.detail());
        }
    }

    /** Whether the session is open and has not begun to end. */
    public boolean active() {
        return isOpen() && !ending;
    }

    /** Sends a Logout and takes nothing more. A trader who is behind gets a few seconds to read as far as the reason. */
    public void end(String why) {
        if (active()) {
            if (!heardLogon()) {
                application.logonRefused(why);
            }
            ending = true;
            begin('5').text(Tag.TEXT, why).send();
            closeOnceRead(why, loop.nowNs() + LINGER_NS);
        }
    }

    private void closeOnceRead(String why, long deadlineNs) {
        flush();
        if (backlogBytes() == 0 || loop.nowNs() - deadlineNs >= 0) {
            close(why);
        } else {
            loop.schedule(LINGER_NS / 100, () -> closeOnceRead(why, deadlineNs));
        }
    }

    private void logon(Inbound message) {
        identify(message.text(Tag.TARGET_COMP_ID), message.text(Tag.SENDER_COMP_ID));
        long sequence = message.number(Tag.MSG_SEQ_NUM, 1, Numbering.SEQUENCE_MAX);
        boolean reset = message.flag(Tag.RESET_SEQ_NUM_FLAG);
        boolean told = message.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM);
        if (!reset) {
            continueFrom(
                    told
                            ? message.number(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, 1, Numbering.SEQUENCE_MAX)
                            : Numbering.firstAnswering(sequence));
        }
        message.requireWellFormed();
        Refusal.require(message.type().equals("A"), "the first message must be a Logon");
        Refusal.require(message.text(Tag.TARGET_COMP_ID).equals(COMP_ID), "TargetCompID(56) must be " + COMP_ID);
        Refusal.require(
                reset || sequence <= Numbering.LOGON_SEQUENCE_MAX,
                "MsgSeqNum(34) is above " + Numbering.LOGON_SEQUENCE_MAX + "; log on with ResetSeqNumFlag(141)=Y");
        Refusal.require(message.number(Tag.ENCRYPT_METHOD) == 0, "EncryptMethod(98) must be 0; use TLS");
        int heartbeatSec = (int) message.number(Tag.HEART_BT_INT, 1, HEARTBEAT_SEC_MAX);

        held = new ArrayList<>();
        application.logon(Logon.read(message));
        logonIn = sequence;
        logonOut = nextOut();
        nextIn = sequence + 1;
        numbering.heard(sequence);
        FixWriter answer = beginLogon(heartbeatSec, reset);
        if (told) {
            answer.number(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, nextIn);
        }
        answer.send();
        if (told || logonOut == 1) {
            release();
        } else {
            loop.schedule(HOLD_NS, this::release);
        }
    }

    private void sequence(Inbound message) {
        String type = message.type();
        long sequence = message.number(Tag.MSG_SEQ_NUM, 1, Numbering.SEQUENCE_MAX);
        Refusal.require(
                message.text(Tag.SENDER_COMP_ID).equals(targetCompId())
                        && message.text(Tag.TARGET_COMP_ID).equals(senderCompId()),
                "SenderCompID(49) and TargetCompID(56) must be those of the Logon");
        numbering.heard(sequence);
        if (type.equals("5")) {
            end("logged out");
        } else if (type.equals("A")) {
            end("already logged on; to reset sequence numbers, connect again");
        } else if (type.equals("4") && !message.flag(Tag.GAP_FILL_FLAG)) {
            handle(message);
        } else if (sequence == nextIn) {
            nextIn++;
            handle(message);
        } else if (sequence > nextIn) {
            // Were both ends to wait for their own gap first, neither would be filled.
            if (type.equals("2")) {
                handle(message);
            }
            askForResend();
        } else {
            Refusal.require(
                    message.flag(Tag.POSS_DUP_FLAG),
                    "MsgSeqNum too low, expecting " + nextIn + " but received " + sequence);
            // What came before this connection may never have reached a router, and repeating it does no harm.
            if (sequence < logonIn && !type.equals("4")) {
                handle(message);
            }
        }
    }

    private void askForResend() {
        if (askedFrom != nextIn) {
            askedFrom = nextIn;
            release();
            begin('2')
                    .number(Tag.BEGIN_SEQ_NO, nextIn)
                    .number(Tag.END_SEQ_NO, 0)
                    .send();
        }
    }

    private void handle(Inbound message) {
        String type = message.type();
        try {
            message.requireWellFormed();
            switch (type) {
                case "0", "3" -> {}
                case "1" -> {
                    String id = message.text(Tag.TEST_REQ_ID);
                    begin('0').text(Tag.TEST_REQ_ID, id).send();
                }
                case "2" -> resend(message.number(Tag.BEGIN_SEQ_NO, 1, nextOut() - 1));
                case "4" -> nextIn = message.number(Tag.NEW_SEQ_NO, nextIn, Numbering.SEQUENCE_MAX);
                default -> application.message(message);
            }
        } catch (BadField e) {
            long sequence = message.sequence();
            send(
                    "3",
                    reject -> e.writeTo(reject.number(Tag.REF_SEQ_NUM, sequence).text(Tag.REF_MSG_TYPE, type)));
        }
    }

    private void resend(long first) {
        Refusal.require(
                first <= logonOut || firstReportOut == Long.MAX_VALUE,
                "reports are not resent by number; log on again, with the last cursor in RawData(96)");
        fillGap(first, Math.min(firstReportOut, nextOut()) - 1);
        release();
    }

    private void release() {
        List<Runnable> waiting = held;
        held = null;
        if (waiting != null) {
            waiting.forEach(Runnable::run);
        }
    }

    /** What lies above the session layer. */
    public interface Application {
        /** Returns to accept the Logon, or throws a {@link Refusal}. What it sends follows our own Logon. */
        void logon(Logon logon);

        void logonRefused(String why);

        /** An application message. It may throw {@link BadField}, before it has acted. */
        void message(Inbound message);

        void closed(String why);
    }
}
