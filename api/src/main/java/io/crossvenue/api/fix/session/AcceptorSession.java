package io.crossvenue.api.fix.session;

import io.crossvenue.core.Refusal;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixLink;
import io.crossvenue.fix.FixSettings;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.platform.Loop;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The acceptor's side of the FIX 4.4 session layer, for one connection. No router stores a session's messages. After a
 * Logon, the application says from which number the trader must send again, and reports what was missed under new numbers.
 */
public final class AcceptorSession extends FixLink implements MessageSink {
    public static final String COMP_ID = "CROSSVENUE";
    public static final FixSettings SETTINGS = new FixSettings("FIX.4.4", 3, 4_096, 256, 16 << 20, 5_000, 2);

    private static final int CROWDED_BYTES = 256 << 10;
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long ASK_WAIT_NS = TimeUnit.SECONDS.toNanos(1);
    /** QuickFIX/J waits 2 s for the answer to its Logout. */
    private static final long LOGOUT_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private final Loop loop;
    private final SessionClock clock;
    private final SessionApplication application;
    private final ResendRequests resendRequests;
    private final ClockProbe clockProbe;
    private final ReadProbe readProbe;
    private final TraderClock traderClock;
    private final SessionCharset charset = new SessionCharset(this);
    private SequenceNumbers sequenceNumbers = new SequenceNumbers();
    private InboundQueue inbound = new InboundQueue();
    private Resender resender = new Resender(this);
    private Stage stage = Stage.CONNECTED;
    private @Nullable Logon firstLogon;
    private long logonIn;
    private long logonOut;

    private boolean loggingOut;
    private boolean ending;

    private enum Stage {
        CONNECTED,
        /** The application has yet to accept the Logon. */
        OPENING,
        /** Our Logon has left a gap, and the trader's ResendRequest will show how far it has read. */
        ANSWERED,
        RUNNING
    }

    public AcceptorSession(Loop loop, SessionClock clock, SessionApplication application) {
        super(loop, SETTINGS, clock::micros);
        this.loop = loop;
        this.clock = clock;
        resendRequests = new ResendRequests(loop, this, () -> inbound);
        traderClock = new TraderClock(clock.micros() - clock.waitedMicros());
        clockProbe = new ClockProbe(loop, this, clock, traderClock);
        readProbe = new ReadProbe(loop, this);
        this.application = application;
    }

    @Override
    public void send(String type, Consumer<FixWriter> body) {
        if (ending) {
            return;
        }
        if (sequenceNumbers.needsTestRequest(nextOut())) {
            begin('1').text(Tag.TEST_REQ_ID, "numbering").send();
        }
        long sequence = nextOut();
        FixWriter message = begin(type);
        byte[] fields = message.record(body);
        message.send();
        if (!type.equals("1")) {
            resender.keep(new SentMessages.Sent(sequence, type, sendingMicros(), fields));
            application.reported(type, fields);
        }
    }

    @Override
    public boolean crowded() {
        return backlogBytes() > CROWDED_BYTES;
    }

    /** Whether the session is open and has not begun to end. */
    public boolean active() {
        return isOpen() && !ending;
    }

    /** The first of the trader's numbers whose message has not been handled. */
    public long nextIn() {
        return inbound.next();
    }

    /** Input that waits for its turn, and output that waits for the socket. */
    public long heldBytes() {
        return inbound.waitingBytes() + heldInputBytes() + backlogBytes();
    }

    public TraderClock traderClock() {
        return traderClock;
    }

    public ClockProbe clockProbe() {
        return clockProbe;
    }

    /** Runs the task once the engine shows that it has read all that has been sent so far. */
    public void onceAllRead(Runnable task) {
        readProbe.add(task);
    }

    public long nextSequence() {
        return nextOut();
    }

    /** The number of this connection's last report or reject, or 0. */
    public long lastReport() {
        return resender.last();
    }

    /** Sends a TestRequest. An engine takes messages in order, so its answer shows that it has taken all before it. */
    public void askIfRead() {
        resender.askIfRead();
    }

    @Override
    public void holdInput(boolean now) {
        resendRequests.readingPaused(now);
        super.holdInput(now);
    }

    @Override
    protected void heardWhileHeld() {
        if (active()) {
            application.alive();
        }
    }

    /** Answers the Logon that the application was given. */
    public void accept(Logon logon) {
        orEnd(() -> {
            pauseReading(false);
            if (logon.restarts() || logon.nextExpected() != 0) {
                inbound.expect(application.resume(logon.nextExpected()));
                continueFrom(logon.reset() ? 1 : Math.max(1, logon.nextExpected()));
                answer(logon.heartbeatSec(), logon.reset(), logon.nextExpected() != 0);
                stage = Stage.RUNNING;
                // An engine that sends NextExpectedMsgSeqNum reads ours as a ResendRequest.
                if (inbound.next() < logonIn && inbound.takeGap()) {
                    resendRequests.sendUnlessAnsweredIn(ASK_WAIT_NS);
                }
                drain();
            } else {
                answer(logon.heartbeatSec(), false, false);
                stage = Stage.ANSWERED;
                loop.schedule(ASK_WAIT_NS, () -> orEnd(() -> resume(0)));
            }
        });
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

    @Override
    protected boolean heardLogon() {
        return stage == Stage.ANSWERED || stage == Stage.RUNNING;
    }

    @Override
    protected void started() {}

    @Override
    protected void stopped(String why) {
        resendRequests.stop();
        application.closed(why);
    }

    @Override
    protected void unreadable(String why) {
        end(why);
        close(why);
    }

    /** After the Logon it is ignored, as the standard says. The next message shows a gap, and the gap is asked for. */
    @Override
    protected void garbled(String why) {
        if (stage == Stage.CONNECTED) {
            super.garbled(why);
        }
    }

    @Override
    protected void heard(FixFields fields) {
        Inbound message = new Inbound(fields, charset);
        orEnd(() -> {
            if (stage == Stage.CONNECTED) {
                logon(message);
            } else if (!Header.garbled(message)) {
                application.heard(message);
                if (!wasHeld()) {
                    application.alive();
                }
                arrived(message);
            }
        });
    }

    private void orEnd(Runnable step) {
        try {
            if (active()) {
                step.run();
            }
        } catch (BadField e) {
            end(e.text());
        } catch (Refusal e) {
            end(e.detail());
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
        charset.declaredBy(message);
        identify(message.text(Tag.TARGET_COMP_ID), message.text(Tag.SENDER_COMP_ID));
        logonIn = message.number(Tag.MSG_SEQ_NUM, 1, SequenceNumbers.SEQUENCE_MAX);
        // A refusal is numbered beyond a gap, so that it does not move the number that shows what the trader has read.
        continueFrom(message.flag(Tag.RESET_SEQ_NUM_FLAG) ? 1 : SequenceNumbers.firstAnswering(logonIn));
        Refusal.require(message.type().equals("A"), "the first message must be a Logon");
        Refusal.require(senderCompId().equals(COMP_ID), "TargetCompID(56) must be " + COMP_ID);
        Header.checkForm(message);
        checkSender(message);
        Logon logon = Logon.read(message);
        firstLogon = logon;
        sequenceNumbers.heard(logonIn);
        inbound.handled(logonIn);
        stage = Stage.OPENING;
        pauseReading(true);
        application.logon(logon);
    }

    private void answer(int heartbeatSec, boolean reset, boolean withNextExpected) {
        logonOut = nextOut();
        FixWriter answer = beginLogon(heartbeatSec, reset);
        if (withNextExpected) {
            answer.number(Tag.NEXT_EXPECTED_MSG_SEQ_NUM, inbound.next() == logonIn ? logonIn + 1 : inbound.next());
        }
        answer.send();
    }

    private void resume(long nextExpected) {
        if (stage == Stage.ANSWERED) {
            inbound.expect(application.resume(nextExpected));
            stage = Stage.RUNNING;
            if (nextExpected != 0) {
                fillGap(nextExpected, 0);
            }
            drain();
        }
    }

    private void arrived(Inbound message) {
        String type = message.type();
        boolean unnumbered = type.equals("4") && !message.flag(Tag.GAP_FILL_FLAG);
        long sequence = message.number(Tag.MSG_SEQ_NUM, unnumbered ? 0 : 1, SequenceNumbers.SEQUENCE_MAX);
        if (!fromTheTrader(message, sequence)) {
            return;
        }
        // QuickFIX/J can end a replay with a gap fill of nothing, and then uses its number again.
        if (type.equals("4")
                && !unnumbered
                && message.has(Tag.NEW_SEQ_NO)
                && message.number(Tag.NEW_SEQ_NO) == sequence) {
            return;
        }
        sequenceNumbers.heard(sequence);
        if (stage == Stage.ANSWERED && type.equals("2")) {
            inbound.handled(sequence);
            resume(message.number(Tag.BEGIN_SEQ_NO, 1, nextOut() - 1));
        } else if (stage != Stage.RUNNING) {
            inbound.hold(sequence, message);
        } else {
            sequence(message, sequence, unnumbered);
            drain();
        }
    }

    private boolean fromTheTrader(Inbound message, long sequence) {
        try {
            checkSender(message);
            return true;
        } catch (BadField e) {
            if (stage == Stage.RUNNING) {
                passIfNext(sequence);
                reject(message, e);
            }
            end(e.text());
            return false;
        }
    }

    private void checkSender(Inbound message) {
        Header.checkSender(message, targetCompId(), COMP_ID, clock, clockProbe);
    }

    private boolean passIfNext(long sequence) {
        boolean next = sequence == inbound.next();
        if (next) {
            inbound.expect(sequence + 1);
        }
        return next;
    }

    private void sequence(Inbound message, long sequence, boolean unnumbered) {
        String type = message.type();
        if (unnumbered || type.equals("A") || passIfNext(sequence) || (type.equals("5") && sequence < inbound.next())) {
            handle(message);
        } else if (sequence < inbound.next()) {
            Refusal.require(
                    message.flag(Tag.POSS_DUP_FLAG),
                    "MsgSeqNum too low, expecting " + inbound.next() + " but received " + sequence);
            orReject(message, message::firstSentMicros);
        } else if (type.equals("2")) {
            // Were both ends to wait for their own gap first, neither would be filled.
            inbound.handled(sequence);
            handle(message);
        } else {
            inbound.hold(sequence, message);
        }
    }

    private void drain() {
        while (active()) {
            Inbound message = inbound.poll();
            if (message == null) {
                break;
            }
            handle(message);
        }
        if (active() && inbound.takeGap()) {
            resendRequests.send();
        }
        if (active()) {
            clockProbe.askIfDue();
        }
    }

    private void handle(Inbound message) {
        orReject(message, () -> {
            Header.checkForm(message);
            switch (message.type()) {
                case "0" -> {
                    clockProbe.heard(message);
                    readProbe.heard(message);
                    if (resender.showsRead(message)) {
                        application.read();
                    }
                }
                case "1" -> {
                    String id = message.text(Tag.TEST_REQ_ID);
                    begin('0').text(Tag.TEST_REQ_ID, id).send();
                }
                case "2" -> {
                    long first = message.number(Tag.BEGIN_SEQ_NO, 1, nextOut() - 1);
                    long last = message.number(Tag.END_SEQ_NO);
                    resender.resend(
                            first, last < first ? nextOut() - 1 : Math.max(logonOut, Math.min(last, nextOut() - 1)));
                }
                case "3" -> {}
                case "4" -> skipTo(message);
                case "5" -> logout();
                case "A" -> reset(message);
                default -> application.message(message);
            }
        });
    }

    /** A Logout waits behind a gap like any message, and its answer then waits a little for those to earlier requests. */
    private void logout() {
        if (!loggingOut) {
            loggingOut = true;
            loop.schedule(LOGOUT_WAIT_NS, () -> end("logged out"));
            application.finish(() -> end("logged out"));
        }
    }

    private void orReject(Inbound message, Runnable step) {
        try {
            step.run();
        } catch (BadField e) {
            reject(message, e);
            application.rejected(message);
        }
    }

    private void reject(Inbound message, BadField why) {
        long sequence = message.sequence();
        String type = message.type();
        ReturnAddress address = ReturnAddress.orNone(message);
        send(
                "3",
                out -> why.writeTo(
                        address.writeTo(out).number(Tag.REF_SEQ_NUM, sequence).text(Tag.REF_MSG_TYPE, type)));
    }

    private void skipTo(Inbound reset) {
        long least = reset.flag(Tag.GAP_FILL_FLAG) ? reset.sequence() + 1 : inbound.next();
        inbound.expect(Math.max(inbound.next(), reset.number(Tag.NEW_SEQ_NO, least, SequenceNumbers.SEQUENCE_MAX)));
    }

    /** A Logon during the session. Reports that crossed it are lost to the trader, so all that may have are repeated. */
    private void reset(Inbound logon) {
        Refusal.require(
                logon.flag(Tag.RESET_SEQ_NUM_FLAG) && logon.sequence() == 1,
                "already logged on; a second Logon must have ResetSeqNumFlag(141)=Y and MsgSeqNum(34) 1");
        Objects.requireNonNull(firstLogon).requireSameTerms(logon);
        resender.requireUnreadKept();
        int heartbeatSec = Logon.heartbeatSec(logon);
        Resender before = resender;
        resender = new Resender(this);
        sequenceNumbers = new SequenceNumbers();
        inbound = new InboundQueue();
        logonIn = 1;
        sequenceNumbers.heard(1);
        inbound.expect(2);
        continueFrom(1);
        answer(heartbeatSec, true, false);
        application.renumbered();
        before.repeatUnread();
    }
}
