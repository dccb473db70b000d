package io.crossvenue.fix;

import io.crossvenue.platform.Loop;
import java.util.function.LongSupplier;

/**
 * What every FIX session has: headers and numbers on what it sends, heartbeats, and time limits on the Logon and on
 * silence. A subclass supplies the rules for what arrives.
 */
public abstract class FixLink extends FixStream {
    private final LongSupplier clockMicros;
    private final FixWriter writer;
    private final Pulse pulse;
    private String senderCompId = "?";
    private String targetCompId = "?";
    private long nextOut = 1;
    /** Of the last message begun. Engines log out if a gap fill's OrigSendingTime is any later. */
    private long sendingMicros;

    protected FixLink(Loop loop, FixSettings settings, LongSupplier clockMicros) {
        super(settings);
        this.clockMicros = clockMicros;
        this.pulse = new Pulse(loop, settings, this);
        this.writer = new FixWriter(settings, frame -> {
            pulse.sent();
            write(frame, settings.backlogBytesMax());
        });
    }

    /** Starts a message, which must be sent before the next is begun. */
    public final FixWriter begin(char type) {
        return header(writer.begin().character(Tag.MSG_TYPE, type), nextOut++);
    }

    /** The same for a type whose name may have several characters. */
    public final FixWriter begin(String type) {
        return header(writer.begin().text(Tag.MSG_TYPE, type), nextOut++);
    }

    /** From now on, text is written as ISO-8859-1 instead of UTF-8. Text that it cannot hold stays in UTF-8, so that no two ids become one. */
    public final void writeLatin1() {
        writer.useLatin1();
    }

    /** Says why, and closes. It also serves to refuse a Logon. */
    public final void logout(String why) {
        begin('5').text(Tag.TEXT, why).send();
        close(why);
    }

    /** For how long nothing has arrived. */
    public final long silentNs() {
        return pulse.silentNs();
    }

    /** Heartbeats still leave while reading is paused, and the silence is not held against the other end. */
    @Override
    public final void pauseReading(boolean paused) {
        pulse.deaf(paused);
        super.pauseReading(paused);
    }

    @Override
    public void holdInput(boolean now) {
        pulse.deaf(now);
        super.holdInput(now);
    }

    protected abstract void started();

    /** Any message, session-level or not. */
    protected abstract void heard(FixFields message);

    protected abstract boolean heardLogon();

    /** Called once, and never during a call to this link. */
    protected abstract void stopped(String why);

    protected final void identify(String sender, String target) {
        senderCompId = sender;
        targetCompId = target;
    }

    protected final String senderCompId() {
        return senderCompId;
    }

    protected final String targetCompId() {
        return targetCompId;
    }

    protected final long nextOut() {
        return nextOut;
    }

    protected final void continueFrom(long sequence) {
        nextOut = sequence;
    }

    /** Starts this end's Logon, and with it the heartbeats. */
    protected final FixWriter beginLogon(int heartbeatSec, boolean reset) {
        pulse.beatEvery(heartbeatSec);
        FixWriter logon = begin('A').number(Tag.ENCRYPT_METHOD, 0).number(Tag.HEART_BT_INT, heartbeatSec);
        return reset ? logon.character(Tag.RESET_SEQ_NUM_FLAG, 'Y') : logon;
    }

    /** Starts a message under a number that has been used. The caller adds its OrigSendingTime. */
    public final FixWriter beginAgain(String type, long sequence) {
        return header(writer.begin().text(Tag.MSG_TYPE, type), sequence).character(Tag.POSS_DUP_FLAG, 'Y');
    }

    /** The SendingTime of the last message begun. */
    public final long sendingMicros() {
        return sendingMicros;
    }

    /** Says that these messages will not come again. A {@code last} of 0 means all that have been sent. */
    public final void fillGap(long first, long last) {
        if (first < nextOut) {
            beginAgain("4", first)
                    .micros(Tag.ORIG_SENDING_TIME, sendingMicros)
                    .character(Tag.GAP_FILL_FLAG, 'Y')
                    .number(Tag.NEW_SEQ_NO, last >= first && last < nextOut ? last + 1 : nextOut)
                    .send();
        }
    }

    @Override
    protected final void connected() {
        pulse.start();
        started();
    }

    @Override
    protected final void ended(String why) {
        pulse.stop();
        stopped(why);
    }

    @Override
    final void message(FixFields message) {
        pulse.heard();
        heard(message);
    }

    private FixWriter header(FixWriter message, long sequence) {
        sendingMicros = clockMicros.getAsLong();
        return message.text(Tag.SENDER_COMP_ID, senderCompId)
                .text(Tag.TARGET_COMP_ID, targetCompId)
                .number(Tag.MSG_SEQ_NUM, sequence)
                .micros(Tag.SENDING_TIME, sendingMicros);
    }
}
